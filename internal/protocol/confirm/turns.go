package confirm

import "time"

// A turn is how far the asking of one machine has got.
type turn uint8

const (
	// undialled: it has not been dialled since the listening began.
	undialled turn = iota
	// silent: it has been dialled, and nothing has come of that.
	silent
	// refused: the host at its address runs no agent.
	refused
	// shed: it runs, and had too many callers to answer.
	shed
	// answered: it has said what head it holds. Only a restart takes that back.
	answered
	turnKinds
)

// A machine is what a canvass knows of one slot.
type machine struct {
	turn    turn
	sampled bool
	// height is the least that it has claimed, or 0 if it holds no head.
	height uint64
	// dialledAt is when its turn came.
	dialledAt time.Duration
}

// turns has every machine's turn. It keeps counts, because a signer asks many times a second whether it may vote.
type turns struct {
	bySlot []machine
	// count is the number of sampled machines at each turn.
	count [turnKinds]int
	// dialled lists the machines in the order in which their turns came. lastSilent drops those at its end that are no longer silent.
	dialled []uint32
}

func (t *turns) of(slot uint32) *machine {
	if missing := int(slot) + 1 - len(t.bySlot); missing > 0 {
		t.bySlot = append(t.bySlot, make([]machine, missing)...)
	}
	return &t.bySlot[slot]
}

func (t *turns) move(slot uint32, to turn) {
	m := t.of(slot)
	if m.sampled {
		t.count[m.turn]--
		t.count[to]++
	}
	m.turn = to
}

// sample says which machines count.
func (t *turns) sample(slots []uint32) {
	for i := range t.bySlot {
		t.bySlot[i].sampled = false
	}
	t.count = [turnKinds]int{}
	for _, slot := range slots {
		m := t.of(slot)
		m.sampled = true
		t.count[m.turn]++
	}
}

// dial notes a machine's first dial, and reports whether this was it.
func (t *turns) dial(slot uint32, uptime time.Duration) bool {
	if t.of(slot).turn != undialled {
		return false
	}
	t.move(slot, silent)
	t.of(slot).dialledAt = uptime
	t.dialled = append(t.dialled, slot)
	return true
}

// forgetDials gives every machine that has not answered another turn.
func (t *turns) forgetDials() {
	for slot := range t.bySlot {
		if t.bySlot[slot].turn != answered {
			t.move(uint32(slot), undialled)
		}
	}
	t.dialled = nil
}

// lastSilent returns the silent machine of the sample whose turn came last, or nil.
func (t *turns) lastSilent() *machine {
	for i := len(t.dialled) - 1; i >= 0; i-- {
		switch m := t.of(t.dialled[i]); {
		case m.turn == silent && m.sampled:
			return m
		case m.turn != silent && i == len(t.dialled)-1:
			t.dialled = t.dialled[:i]
		}
	}
	return nil
}
