package worker

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/role/agent"
)

// provedPages has, for each page of the roster, the newest height at which evidence has proved it.
// It forgets nothing that the agent does, until a whole head covers it all.
type provedPages struct {
	newest  uint64
	heights []uint64
}

func (p *provedPages) at(slot uint32) uint64 {
	if page := int(slot / roster.PageSlots); page < len(p.heights) {
		return p.heights[page]
	}
	return 0
}

func (p *provedPages) add(sight *trust.Sight) {
	p.newest = max(p.newest, sight.Height())
	pages := int(roster.PagesFor(sight.Summary.Slots))
	p.heights = append(p.heights, make([]uint64, max(0, pages-len(p.heights)))...)
	for page := range pages {
		p.heights[page] = max(p.heights[page], sight.At(uint32(page)*roster.PageSlots).Height())
	}
}

func (p *provedPages) cover(whole uint64) {
	if whole >= p.newest {
		*p = provedPages{}
	}
}

// A peerProofs is the heights that the record has for one slot in this life.
type peerProofs struct{ enforced, stored uint64 }

// noteEvidence records the newest checkpoint. Of the pages it records only the slots that
// have had a peer in this life, since no other can pass a payload.
func (l *life) noteEvidence(sight *trust.Sight, stored bool) {
	l.news++
	pages, flags := &l.provedPages, record.Flags(0)
	if stored {
		pages, flags = &l.storedPages, record.Stored
	}
	if own := l.credential.Load(); own != nil && sight.At(own.Slot) == sight {
		flags |= record.OwnPage
	}
	l.worker.record.Sight(l.ID, l.worker.clock.Now(), record.HeadOf(sight), flags)
	pages.add(sight)
	for slot := range l.peerSlots {
		l.noteProofs(slot, 0)
	}
}

// notePeer also covers a peer that is let in before its head or its evidence is told.
func (l *life) notePeer(peer agent.Peer, at *trust.Sight) {
	if l.peerSlots == nil {
		l.peerSlots = map[uint32]peerProofs{}
	}
	l.noteProofs(peer.Credential.Slot, at.Height())
}

func (l *life) noteProofs(slot uint32, shown uint64) {
	last := l.peerSlots[slot]
	next := peerProofs{max(last.enforced, l.provedPages.at(slot), shown), max(last.stored, l.storedPages.at(slot))}
	l.peerSlots[slot] = next
	if next.enforced > max(last.enforced, l.enforced.Load()) {
		l.worker.record.Add(record.Proof{Machine: l.ID, At: l.worker.clock.Now(), Slot: slot, Height: next.enforced})
	}
	if next.stored > max(last.stored, l.stored.Load()) {
		l.worker.record.Add(record.Proof{Machine: l.ID, At: l.worker.clock.Now(), Slot: slot, Height: next.stored, Stored: true})
	}
}
