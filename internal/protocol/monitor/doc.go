// Package monitor watches a node's sync without steering it. It has two independent parts.
//
// Freshness knows when the signers were last heard from, by a new head or by a signed beacon. A Witness
// compares the heads that peers show with the node's own chain, and spreads the evidence of a fork.
//
// Package feed owns the links and the head, and hands each part its messages.
package monitor
