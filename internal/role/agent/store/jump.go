package store

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/record"
)

// A jump that changes more than one slot in jumpShare is stored as a new snapshot.
const jumpShare = 8

// leastChange is less than any changed slot takes in a jump.
const leastChange = 20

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
		return h.add(record.Jump, next, j)
	}
	return h.rewrite(next)
}

// jumpTo returns nil if it takes a snapshot to store next.
func (h *Heads) jumpTo(next *trust.State) *jump {
	if h.unsound {
		return nil
	}
	return shortJump(h.state, next)
}

func shortJump(last, next *trust.State) *jump {
	return jumpBetween(last, next, int(last.Roster.Slots()/jumpShare))
}

// jumpBetween returns nil if more slots than the limit have changed, or if next is on a branch that has superseded the last.
func jumpBetween(last, next *trust.State, limit int) *jump {
	if next.Height() <= last.Height() || !last.Precedes(&next.Trail) || next.Summary.Slots < last.Summary.Slots {
		return nil
	}
	checkpoints := slices.DeleteFunc(next.Proof(), func(k trust.Checkpoint) bool { return k.Header.Height <= last.Height() })
	changes, few := next.Roster.Since(last.Roster, limit)
	if !few {
		return nil
	}
	return &jump{checkpoints, changes}
}

func (j *jump) height() uint64 {
	if j == nil || len(j.checkpoints) == 0 {
		return 0
	}
	return j.checkpoints[len(j.checkpoints)-1].Header.Height
}

// from verifies the head that the jump leads to. It may start from any head on the way.
func (j *jump) from(v *trust.Verifier, last *trust.State) (*trust.State, error) {
	trail, err := last.Follow(v, trust.Above(j.checkpoints, last.Height()))
	if err != nil {
		return nil, err
	}
	draft := last.Roster.Edit()
	if err := draft.Apply(j.changes, trail.Summary.Slots); err != nil {
		return nil, err
	}
	return trail.Complete(draft)
}

func (h *Heads) loadJump(v *trust.Verifier, body []byte) error {
	var j jump
	if err := codec.Decode(body, &j); err != nil {
		return err
	}
	state, err := j.from(v, h.state)
	if err == nil {
		h.state, h.loaded = state, window{}
	}
	return err
}
