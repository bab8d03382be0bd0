package approve

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/shelf"
)

// sparedRows is the prefix of the rows, by digest.
const sparedRows = "SG"

// A sparing is the machines that a complete removal shuts out, and that the removal which overtook it has kept.
// They have a new vouch, so no denial covers them any more. The signer votes to suspend them, once, and until the next change at most.
type sparing struct {
	digest   trust.Hash
	epoch    uint32
	machines []trust.Target
}

// Code implements codec.Value.
func (s *sparing) Code(c *codec.Coder) {
	s.digest.Code(c)
	codec.Uint(c, &s.epoch)
	codec.List(c, &s.machines, trust.MaxItems)
}

// noteSpared follows a proposal that this signer had complete as its epoch ended.
func (a *Approver) noteSpared(h *shelf.Held) {
	if h.Missing() > 0 || h.Change() == nil || !h.Change().RemovesStolen(h.Authority()) || !h.Authority().HasTickets() || a.spares(h) {
		return
	}
	s, rival := &sparing{digest: h.Hash, epoch: h.Epoch() + 1}, a.view.Head().OpeningOf(h.Epoch()+1)
	for _, k := range bySlot(a.cfg.Doubts.StaysIn(h.Change())) {
		if k.Vouched == rival.Header.Height {
			s.machines = append(s.machines, k.Target())
		}
	}
	if len(s.machines) > 0 {
		a.late.sparings = append(a.late.sparings, s)
		rows.Put(a.view.Disk, rows.Key(sparedRows, s.digest), s)
	}
}

// spares reports whether the log has yet to shut out the machines that were kept against a proposal.
func (a *Approver) spares(h *shelf.Held) bool {
	return slices.ContainsFunc(a.late.sparings, func(s *sparing) bool { return s.digest == h.Hash })
}

// reviewSparings passes what the log lacks of each to vote, and forgets those that are over.
func (a *Approver) reviewSparings(vote func(subject trust.Hash, ends []trust.HealEnd)) {
	a.late.sparings = slices.DeleteFunc(a.late.sparings, func(s *sparing) bool {
		var ends []trust.HealEnd
		for _, machine := range a.view.Present(s.machines) {
			if a.view.Standing(machine).Holder != roster.Approvers {
				ends = append(ends, a.view.Head().Settings().Suspension(machine.Ref()))
			}
		}
		if len(ends) == 0 || a.view.Head().Authority().Epoch > s.epoch {
			rows.Delete(a.view.Disk, rows.Key(sparedRows, s.digest))
			return true
		}
		vote(s.digest, ends)
		return false
	})
}
