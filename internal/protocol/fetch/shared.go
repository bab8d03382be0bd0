package fetch

import (
	"slices"
	"time"

	"meshlock/internal/protocol/wire"
)

// The machines of a depot tell each other which chunks they hold of an object that is crossing the uplink. Nobody is sent
// a chunk unasked. A machine asks one holder for each chunk that it lacks, so a slow machine gets no more bytes than a quick one.

// A holder is a machine of the depot that has some chunks of a Shared offer.
type holder[S comparable] struct {
	source S
	// wanted lists those of its chunks that this node lacks, and has not asked it for.
	wanted []uint32
}

// SharedOffer returns the Shared offer of an object, or nil.
func (s *Scheduler[S]) SharedOffer(name wire.ObjectName) *Offer[S] {
	for _, o := range s.offers {
		if o.Way == Shared && o.name == name {
			return o
		}
	}
	return nil
}

// HeldBy takes a machine's word on which chunks of a Shared offer it has.
func (o *Offer[S]) HeldBy(source S, m *wire.HaveChunks) {
	h := holder[S]{source: source}
	for i, chunk := range o.Chunks {
		// Before version 3 of the rules, a chunk may be a whole body of any size.
		if m.Has(i) && o.lacks(i) && chunk.Size <= wire.MaxPiece {
			h.wanted = append(h.wanted, uint32(i))
		}
	}
	o.dropHolder(source)
	o.holders = append(o.holders, h)
}

func (o *Offer[S]) dropHolder(source S) {
	o.holders = slices.DeleteFunc(o.holders, func(h holder[S]) bool { return h.source == source })
}

// ComesFrom reports whether the offer's source, or any holder, passes a test.
func (o *Offer[S]) ComesFrom(test func(S) bool) bool {
	return test(o.Source) || slices.ContainsFunc(o.holders, func(h holder[S]) bool { return test(h.source) })
}

// HaveChunks says which chunks have come, and counts them.
func (o *Offer[S]) HaveChunks() (m *wire.HaveChunks, count int) {
	m = &wire.HaveChunks{Object: o.name}
	for i := range o.Chunks {
		if o.Chunk(i) != nil {
			m.Add(i)
			count++
		}
	}
	return m, count
}

// Partial returns an object that serves the offer's chunks as they come.
func (o *Offer[S]) Partial() *Object {
	parts := o.parts // the object outlives the offer, and must not keep its sources in memory
	return &Object{Manifest: o.Manifest, chunk: func(index uint32) []byte { return parts[index].verified() }, weight: o.cost, partial: true}
}

// askHolders fills each holder's window. A chunk that one of them has owed for long is asked of the next.
// Of a Detached offer it asks for just one chunk now and then, as proof.
func (s *Scheduler[S]) askHolders(now time.Duration, o *Offer[S]) {
	for i := range o.holders {
		h := &o.holders[i]
		st, later := s.streamOf(now, h.source, o), h.wanted[:0]
		for _, index := range h.wanted {
			p := o.parts[index]
			if !o.lacks(int(index)) {
				continue
			}
			owed := p.dueAt > 0 && now < p.dueAt+s.Slack || st.awaits(p)
			if owed || !st.hasRoom(now) || o.Detached() && now < s.proofDue {
				later = append(later, index)
				continue
			}
			p.dueAt, s.proofDue = now+Patience, now+s.patience()/3
			if !o.Detached() {
				s.goals[o.goal()].nearUntil = now + Hedge + s.Slack
			}
			s.unsent = append(s.unsent, Request[S]{h.source, s.request(now, st, &job[S]{offer: o, index: index})})
		}
		h.wanted = later
	}
}
