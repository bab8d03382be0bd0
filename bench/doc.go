// Package bench times meshlock beside the systems that it could be replaced by.
// It is a module of its own, so they stay out of meshlock's dependencies.
package bench
