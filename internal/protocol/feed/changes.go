package feed

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Each node remembers which slots have changed at which heights. So it answers the pull of a machine that is too far behind for
// blocks with the checkpoints and all the entries that the machine lacks, and that one request is the whole jump.
// The sealed root decides whether the entries were all. If not, they still spare the machine most of the pages.

const (
	// leastRemembered changes are kept even for a small roster. A large one has one for each of its slots, which is about four days.
	leastRemembered = 1 << 14
	// sharedChangeBytes is the most that crosses a depot's uplink in one answer. More comes in chunks, which the depot can share.
	sharedChangeBytes = 32 << 10
)

// A changeLog lists the slots that the heads of this run have changed, oldest first.
type changeLog struct {
	changed []slotChange
	// answer is the last that was made, for a crowd that asks the same.
	answer struct {
		from  int
		frame wire.Frame
	}
}

// A slotChange has the low half of a height, which lasts for a century at ten times a firm's rate.
type slotChange struct{ height, slot uint32 }

// note follows each new head. Applied is nil after a jump.
func (l *changeLog) note(last, next *trust.State, applied []trust.Applied) {
	if applied == nil && (last.Height() == 0 || next.Height() < last.Height()) {
		*l = changeLog{}
		return
	}
	if applied == nil {
		for change := range next.Roster.Differing(last.Roster) {
			l.add(next.Height(), change.Slot)
		}
	}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if k := cmp.Or(effect.New, effect.Old); k != nil {
				l.add(applied[i].Header.Height, k.Slot)
			}
			l.add(applied[i].Header.Height, effect.Bound...)
		}
	}
	if keep := max(leastRemembered, int(next.Roster.Slots())); len(l.changed) > keep+keep/4 {
		l.changed = slices.Clone(l.changed[len(l.changed)-keep:])
	}
	l.answer.frame = nil
}

func (l *changeLog) add(height uint64, slots ...uint32) {
	for _, slot := range slots {
		l.changed = append(l.changed, slotChange{uint32(height), slot})
	}
}

// since returns the frame of the entries that are known to have changed above a height, or nil if those are none or over a number of bytes.
func (l *changeLog) since(height uint64, table roster.Roster, maxBytes int) wire.Frame {
	from, _ := slices.BinarySearchFunc(l.changed, height+1, func(c slotChange, h uint64) int { return cmp.Compare(uint64(c.height), h) })
	if l.answer.frame == nil || l.answer.from != from {
		slots := make([]uint32, 0, len(l.changed)-from)
		for _, c := range l.changed[from:] {
			slots = append(slots, c.slot)
		}
		slices.Sort(slots)
		if slots = slices.Compact(slots); len(slots) == 0 || len(slots) > min(wire.MaxChanged, maxBytes/wire.LeastChangeBytes) {
			return nil
		}
		m := wire.Changed{Changes: make([]roster.Change, len(slots))}
		for i, slot := range slots {
			m.Changes[i] = roster.Change{Slot: slot, Entry: table.Entry(slot)}
		}
		l.answer.from, l.answer.frame = from, wire.Encode(&m)
	}
	if len(l.answer.frame) > maxBytes {
		return nil
	}
	return l.answer.frame
}

// changesFor returns the entries that go with the checkpoints in the answer to a pull, or nil.
func (sv *server) changesFor(m *wire.Pull) wire.Frame {
	switch {
	case m.After == 0:
		return nil
	case m.Mode == wire.PullEither:
		return sv.changes.since(m.After, sv.State().Roster, wire.MaxBody)
	case m.Mode == wire.PullChunks:
		return sv.changes.since(m.After, sv.State().Roster, sharedChangeBytes)
	}
	return nil
}

func (pl *puller) onChanged(p *peer, m *wire.Changed) {
	if p.asked && (p.jump == nil || p.jump.blocks == 0) {
		p.changed = m.Changes
	}
}

// takeChanges ends a jump with the entries that came with its checkpoints, and reports whether they were enough.
func (pl *puller) takeChanges(p *peer) bool {
	changes, j := p.changed, p.jump
	if p.changed = nil; changes == nil || j.trail.Height() <= pl.State().Height() {
		return false
	}
	draft := j.table.Edit()
	_ = draft.Apply(changes, j.trail.Summary.Slots) // it stops at a slot that the source's memory does not lead up to
	if j.table = draft.Finish(); j.table.Root() != j.trail.Summary.Roster || j.table.Slots() != j.trail.Summary.Slots {
		pl.guess = j.table
		return false
	}
	pl.endJump(p, false)
	return true
}
