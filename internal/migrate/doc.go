// Package migrate reads what releases 0.5.0 to 0.8.0 stored, and turns it into today's forms.
//
// Every reader of an old format belongs here, so that the other packages know only the present one. The roles call
// this package when they open their stores, and it imports none of them. A reader must also work in memory, since a
// node with a full or read-only disk still has to start.
package migrate
