package trusttest

import (
	"slices"

	"meshlock/internal/core/trust"
)

// Deny returns one signer's unsealed revocation of a machine, in the form that the rules in force have. It is the same
// when asked for again, and Revoke seals it. A hold takes the newest ticket that no earlier one from Deny has.
func (n *Network) Deny(signer trust.SignerID, machine trust.Target) trust.Denial {
	if !n.State.Authority().HasTickets() {
		return trust.NewDenialIn(n.State.Authority().Epoch, n.ID, signer, n.Signers[signer].Signing, machine, 1)
	}
	if h := n.openHold(signer, machine); h != nil {
		return h
	}
	for _, ticket := range slices.Backward(n.State.Summary.Tickets(signer).Unspent) {
		if !slices.ContainsFunc(n.holds, func(h *trust.Hold) bool { return h.Signer == signer && h.Ticket == ticket }) {
			n.holds = append(n.holds, n.SignHold(trust.Hold{Signer: signer, Ticket: ticket, Machine: machine.Ref()}))
			return n.holds[len(n.holds)-1]
		}
	}
	panic("the signer has no free ticket")
}

func (n *Network) openHold(signer trust.SignerID, machine trust.Target) *trust.Hold {
	for _, h := range n.holds {
		if h.Signer == signer && h.Machine == machine.Ref() && n.State.Summary.Tickets(signer).Has(h.Ticket) {
			return h
		}
	}
	return nil
}
