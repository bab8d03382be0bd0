package agent

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/role/agent/store"
)

const removalsFile = "removals"

// removals holds the newest sealed removals that kept machines. A peer that is behind one
// needs it to tell those machines from the thief's, and this machine may be all that it can reach.
type removals struct {
	held []trust.OldDenial
	file *store.File
}

func (r *removals) Code(c *codec.Coder) { codec.List(c, &r.held, feed.MaxRemovals) }

// restore follows a start.
func (r *removals) restore(denials *denial.Set) {
	for _, d := range r.held {
		if d.Kind == trust.DenyRemoval {
			denials.NoteSealed(&d)
		}
	}
}

// review follows each whole head of a new epoch, and each removal that is learnt later.
func (r *removals) review(head *trust.State, denials *denial.Set) {
	var known []trust.OldDenial
	for _, opening := range head.KeepingRemovals(0) {
		if d := denials.SealedRemoval(opening.Summary.Authority.Epoch); d != nil {
			known = append(known, *d)
		}
	}
	if len(known)+len(r.held) > 0 {
		r.held = known[max(0, len(known)-feed.MaxRemovals):]
		r.file.Save()
	}
}
