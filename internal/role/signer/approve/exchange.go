package approve

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/shelf"
)

// mailable returns nil for a proposal so large that it must travel as a file.
func mailable(h *shelf.Held) *wire.Proposed {
	if m := (&wire.Proposed{Proposal: *h.Brief()}); len(codec.Encode(m)) <= wire.MaxProposed {
		return m
	}
	return nil
}

func (a *Approver) broadcast(h *shelf.Held) {
	if m := mailable(h); m != nil {
		a.cfg.Mail.Broadcast(m)
	}
}

// Receive takes the approvals in another signer's copy. It lets no mail complete a proposal on a signer
// that is behind, since that may count approvals which were cancelled. The mail is repeated.
func (a *Approver) Receive(p *proposal.Proposal, behind bool) {
	if len(p.Approvals) == 0 {
		return
	}
	merged, known, err := a.verify(p)
	if err != nil || len(merged.Approvals) == 0 {
		return
	}
	complete := merged.Missing() == 0
	if a.settled(merged) {
		if complete {
			a.cfg.Doubts.NoteSpared(merged.Change())
			a.takeOvertaken(merged)
		}
		return
	}
	if behind && complete && !merged.EndsWait() {
		return
	}
	if hasNews(merged, known) {
		h := a.hold(merged, known)
		a.save(h)
		a.standBy(h)
		a.cfg.Ordered()
	}
	if len(merged.Removed()) > 0 {
		a.promiseToStop()
	}
}

// Holdings lists the signer's proposals for the others, with a nonce for them to answer.
func (a *Approver) Holdings(nonce trust.Hash) *wire.Holdings {
	m, all := wire.Holdings{Nonce: nonce}, a.shelf.All()
	for _, h := range all[:min(len(all), wire.MaxHoldings)] {
		m.Held = append(m.Held, wire.Holding{ID: h.Hash, Approvers: h.Approvers()})
	}
	return &m
}

// SendMissing sends another signer the proposals of which it lacks an approval, and the overtaken ones that this signer enforces.
func (a *Approver) SendMissing(via node.Link, sender trust.SignerID, m *wire.Holdings) {
	theirs := map[trust.Hash][]trust.SignerID{}
	a.stop.arrivals[sender] = nil
	for _, holding := range m.Held {
		theirs[holding.ID], a.stop.arrivals[sender] = holding.Approvers, append(a.stop.arrivals[sender], holding.ID)
	}
	overtaken := slices.DeleteFunc(a.shelf.Concluded(), func(h *shelf.Held) bool { return a.late.timer == nil || h.Missing() > 0 || !a.enforced(h) })
	for _, h := range slices.Concat(a.shelf.Listed(), overtaken) {
		lacking := slices.ContainsFunc(h.Approvers(), func(id trust.SignerID) bool { return !slices.Contains(theirs[h.Hash], id) })
		if !lacking || mail.Congested(via) {
			continue
		}
		if m := mailable(h); m != nil {
			a.cfg.Mail.Send(via, a.view.Furthest().Authority().Signers[sender].SealingKey, m)
		}
	}
}

// NameGuests tells replicas whom the open proposals would add, so that those can copy the log before they count.
func (a *Approver) NameGuests(links ...node.Link) {
	var m wire.Guests
	add := func(key trust.PublicKey) {
		if len(m.Keys) < wire.MaxGuests && !a.view.Head().Authority().Lists(key) && !slices.Contains(m.Keys, key) {
			m.Keys = append(m.Keys, key)
		}
	}
	for _, h := range a.shelf.Listed() {
		if h.Change() == nil {
			continue
		}
		next := &h.Change().Authority
		for _, id := range next.ActiveIDs() {
			add(next.Signers[id].SealingKey)
		}
		for _, replica := range next.Coordinators {
			add(replica.Key)
		}
	}
	for _, link := range links {
		node.Send(link, &m)
	}
}
