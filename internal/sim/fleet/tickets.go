package fleet

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// A purse is the judge's own count of one signer's tickets.
type purse struct {
	unspent []trust.Ticket
	next    trust.Ticket
	// used is the part of the budget that the signer has used, and burnt says that it gets no more until a refill.
	used  int
	burnt bool
}

// ended reports whether a ticket has been spent or burnt.
func (p purse) ended(ticket trust.Ticket) bool {
	return ticket < p.next && !slices.Contains(p.unspent, ticket)
}

// grantTickets gives each current signer what is left of its budget.
func (t *truth) grantTickets() {
	t.purses = maps.Clone(t.purses)
	for _, id := range t.signers {
		p := t.purses[id]
		for p.unspent = slices.Clip(p.unspent); !p.burnt && len(p.unspent) < int(t.authority.Policy.Budget)-p.used; p.next++ {
			p.unspent = append(p.unspent, p.next)
		}
		t.purses[id] = p
	}
}

func (t *truth) editPurse(id trust.SignerID, edit func(*purse)) {
	p := t.purses[id]
	edit(&p)
	t.purses = maps.Clone(t.purses)
	t.purses[id] = p
}

// countTickets holds the log to VR2: one signature on one unspent ticket blocks one machine.
func (f *fleet) countTickets(t *truth, u *trust.Update) {
	switch u.Kind {
	case trust.KindHold:
		t.editPurse(u.Hold.Signer, func(p *purse) {
			at := slices.Index(p.unspent, u.Hold.Ticket)
			if at < 0 {
				f.fail("VR2: at height %d the log takes a hold on ticket %d, which signer %d lacks", t.height, u.Hold.Ticket, u.Hold.Signer)
				return
			}
			p.unspent, p.used = slices.Delete(slices.Clone(p.unspent), at, at+1), p.used+1
		})
	case trust.KindReturn:
		t.editPurse(u.Return.Signer, func(p *purse) { p.used = min(p.used, int(t.authority.Policy.Budget)) - 1 })
		t.grantTickets()
	case trust.KindChange:
		for _, id := range u.Change.Burn {
			t.editPurse(id, func(p *purse) { p.unspent, p.burnt = nil, true })
		}
		for _, id := range u.Change.Refill {
			t.editPurse(id, func(p *purse) { p.used, p.burnt = 0, false })
		}
		t.grantTickets()
	default:
	}
}

// hold signs a revocation on the newest ticket of its signer that no script has used.
func (f *fleet) hold(by trust.SignerID, target trust.Target) *trust.Hold {
	unspent := f.newest().purses[by].unspent
	f.scripted[by]++
	return f.holdOn(unspent[len(unspent)-f.scripted[by]], by, target.Ref())
}

func (f *fleet) holdOn(ticket trust.Ticket, by trust.SignerID, machine trust.Ref) *trust.Hold {
	return f.network.SignHold(trust.Hold{Signer: by, Ticket: ticket, Machine: machine})
}
