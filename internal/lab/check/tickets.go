package check

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A purse is one signer's tickets. No number is given out twice.
type purse struct {
	unspent map[trust.Ticket]bool
	next    trust.Ticket
	// spent is how much of its budget is used, and returns counts the tickets that came back.
	spent   uint32
	returns uint64
	// halted is set from a burn until a refill.
	halted bool
}

func (m *model) purse(id trust.SignerID) *purse {
	if m.purses[id] == nil {
		m.purses[id] = &purse{unspent: map[trust.Ticket]bool{}}
	}
	return m.purses[id]
}

// grantTickets gives each current signer as many tickets as are left of its budget.
func (m *model) grantTickets() {
	a := m.authorityAt(m.height())
	for id := range trust.SignerID(len(a.signers)) {
		for p := m.purse(id); a.isActive(id) && !p.halted && len(p.unspent)+int(p.spent) < int(a.policy.Budget); p.next++ {
			p.unspent[p.next] = true
		}
	}
}

// spendTicket checks that a hold is a current signer's, on an unspent ticket.
func (m *model) spendTicket(h *trust.Hold) {
	a, p := m.authorityAt(m.height()), m.purse(h.Signer)
	switch {
	case !a.isActive(h.Signer):
		m.unsignedf("a hold by signer %d, who is not trusted", h.Signer)
	case !p.unspent[h.Ticket]:
		m.unsignedf("a hold by signer %d on ticket %d, which it does not have", h.Signer, h.Ticket)
	case m.inRun():
		m.pending = append(m.pending, m.signed("hold", a.signers[h.Signer].SigningKey, h.Signature, withoutSignature(h)))
	}
	delete(p.unspent, h.Ticket)
	p.spent++
}

// changeTickets burns and then refills, under the new authority.
func (m *model) changeTickets(change *trust.Change) {
	for _, id := range change.Burn {
		p := m.purse(id)
		clear(p.unspent)
		p.halted = true
	}
	for _, id := range change.Refill {
		p := m.purse(id)
		p.spent, p.halted = 0, false
	}
	m.grantTickets()
}

// returnTicket checks that a quorum gave back a ticket that was owed. When it was due is for the voters' clocks to say.
func (m *model) returnTicket(u *trust.Update) {
	a, id := m.authorityAt(m.height()), u.Return.Signer
	p := m.purse(id)
	owed := trust.TicketReturn{Signer: id, Epoch: uint32(len(m.authorities) - 1), Returns: p.returns}
	if !a.isActive(id) || p.halted || p.spent == 0 || *u.Return != owed {
		m.unsignedf("signer %d gets back a ticket that it is not owed", id)
		return
	}
	if !m.isVoted(a, u.Votes, "return a ticket", codec.Encode(&owed)) {
		m.unsignedf("the return of a ticket has no quorum")
	}
	p.spent, p.returns = min(p.spent, a.policy.Budget)-1, p.returns+1
	m.grantTickets()
}
