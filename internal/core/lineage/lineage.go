// Package lineage says which branch of the log a checkpoint is on, so that two
// checkpoints alone show whether one descends from the other.
package lineage

import "meshlock/internal/core/codec"

// MaxRuns bounds each list of a Lineage.
const MaxRuns = 64

// A Run is a stretch of the log that signers sealed without all starting again in between.
type Run struct {
	ID [16]byte
	// First is the height of the run's first block.
	First uint64
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Coder) {
	c.Fixed(r.ID[:])
	codec.Uint(c, &r.First)
}

// A Lineage is part of every checkpoint. It is never changed in place.
type Lineage struct {
	// Runs are the log's latest runs, the oldest first.
	Runs []Run
	// Superseded are the runs of other branches that this one replaces.
	Superseded []Run
}

// Code implements codec.Value.
func (l *Lineage) Code(c *codec.Coder) {
	codec.List(c, &l.Runs, MaxRuns)
	codec.List(c, &l.Superseded, MaxRuns)
}
