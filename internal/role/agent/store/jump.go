package store

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A jump that changes more than one slot in jumpShare is stored as a new snapshot.
const jumpShare = 8

// A jump is the way from one head to a later one, without the blocks between.
type jump struct {
	checkpoints []trust.Checkpoint
	changes     []roster.Change
}

func (j *jump) Code(c *codec.Coder) {
	codec.List(c, &j.checkpoints, 1<<20)
	codec.List(c, &j.changes, roster.MaxSlots)
}

// Jump makes a head that was fetched without its blocks the durable one.
func (h *Heads) Jump(next *trust.State) error {
	if j := h.jumpTo(next); j != nil {
		return h.add(kindJump, next, j)
	}
	return h.rewrite(next)
}

// jumpTo returns nil if it takes a snapshot to store next.
func (h *Heads) jumpTo(next *trust.State) *jump {
	if h.unsound || next.Height() <= h.state.Height() || !next.Reaches(h.state.Pin()) {
		return nil
	}
	checkpoints := slices.DeleteFunc(next.Proof(), func(k trust.Checkpoint) bool { return k.Header.Height <= h.state.Height() })
	changes, few := next.Roster.Since(h.state.Roster, int(h.state.Roster.Slots()/jumpShare))
	// Rival seals can put next on another branch than the stored head.
	if first := &checkpoints[0].Header; !few || first.Epoch != h.state.Authority().Epoch || trust.Conflict(&h.state.Header, first) {
		return nil
	}
	return &jump{checkpoints, changes}
}

func (h *Heads) loadJump(v *trust.Verifier, body []byte) error {
	var j jump
	if err := codec.Decode(body, &j); err != nil {
		return err
	}
	trail, err := h.state.Follow(v, j.checkpoints)
	if err != nil {
		return err
	}
	draft := h.state.Roster.Edit()
	if err := draft.Apply(j.changes, trail.Summary.Slots); err != nil {
		return err
	}
	state, err := trail.Complete(draft)
	if err == nil {
		h.state, h.loaded = state, window{}
	}
	return err
}
