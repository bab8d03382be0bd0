package blocklist

import (
	"encoding/binary"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// An index is derived from the entries. With it, taking a hold and judging a machine cost the same however many holds are open.
type index struct {
	byID map[trust.Hash]*entry
	// tickets has the hold on each ticket that is not spent.
	tickets map[ticket]*entry
	// Of those in force, bySlot has the ones that name one machine, and lists the others, which are searched where they lie.
	bySlot   map[uint32][]*entry
	lists    []*entry
	removals []removal

	inForce, secrets int
	// sum adds up the names of the Pending ones.
	sum [4]uint64
}

type ticket struct {
	signer trust.SignerID
	number trust.Ticket
}

func (l *List) reindex() {
	l.index = index{}
	for _, e := range l.entries {
		l.place(e)
	}
}

func (x *index) place(e *entry) {
	if x.byID == nil {
		x.byID, x.tickets, x.bySlot = map[trust.Hash]*entry{}, map[ticket]*entry{}, map[uint32][]*entry{}
	}
	x.byID[e.id], x.byID[e.name] = e, e
	if h, is := e.rule.(hold); is {
		x.tickets[ticket{h.Signer, h.Ticket}] = e
	}
	if !e.inForce() {
		return
	}
	x.inForce++
	switch r := e.rule.(type) {
	case secret:
		x.secrets++
	case removal:
		x.removals = append(x.removals, r)
	default:
		if e.count() == 1 {
			x.bySlot[e.ref(0).Slot] = append(x.bySlot[e.ref(0).Slot], e)
		} else {
			x.lists = append(x.lists, e)
		}
	}
	if e.now == Pending {
		for i := range x.sum {
			x.sum[i] += binary.BigEndian.Uint64(e.name[8*i:])
		}
	}
}

// Len counts the denials that are in force, with any disablement secrets.
func (l *List) Len() int { return l.inForce }

// InForce counts the revocations, suspensions and removals that are in force.
func (l *List) InForce() int { return l.inForce - l.secrets }

// Digest is the same on two nodes that pass on the same denials, and zero if there are none.
func (l *List) Digest() (digest [8]byte) {
	if l.sum != [4]uint64{} {
		hash := trust.HashOf("denials", codec.Func(func(c *codec.Coder) {
			for i := range l.sum {
				codec.Uint(c, &l.sum[i])
			}
		}))
		copy(digest[:], hash[:])
	}
	return digest
}
