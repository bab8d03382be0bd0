package trusttest

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Hold returns a signer's hold that revokes a machine, on the nth of its unspent tickets.
func (n *Network) Hold(signer trust.SignerID, nth int, m *Machine) *trust.Hold {
	return n.SignHold(trust.Hold{Signer: signer, Ticket: n.State.Summary.Tickets(signer).Unspent[nth], Machine: n.Credential(m).Target().Ref()})
}

// Suspension is Hold for a suspension.
func (n *Network) Suspension(signer trust.SignerID, nth int, m *Machine) *trust.Hold {
	h := *n.Hold(signer, nth, m)
	h.Suspend = true
	return n.SignHold(h)
}

// SignHold signs any hold with its signer's key.
func (n *Network) SignHold(h trust.Hold) *trust.Hold {
	h.Signature = n.Signers[h.Signer].Signing.Sign(h.Statement(n.ID))
	return &h
}

// Approved returns the update of an action that is a proposal by itself, with just enough approvals.
func (n *Network) Approved(action trust.Action) trust.Update {
	w := Must(trust.NewWarrants(n.State.Opened(), 0, action))[0]
	return trust.NewApproved(w, action, n.Approve(w.Statement(n.ID)))
}

// Denial returns an approved update as nodes take it before its seal.
func (n *Network) Denial(u trust.Update) trust.Denial { return u.AsDenial(n.State.Authority()) }

func (n *Network) targets(machines []*Machine) (targets []trust.Target) {
	for _, m := range machines {
		targets = append(targets, n.Credential(m).Target())
	}
	slices.SortFunc(targets, func(a, b trust.Target) int { return cmp.Compare(a.Slot, b.Slot) })
	return targets
}

// Order returns an approved revocation of machines.
func (n *Network) Order(machines ...*Machine) trust.Update {
	return n.Approved(trust.NewRevocation(n.targets(machines)))
}

// OrderSuspension returns an approved suspension of machines.
func (n *Network) OrderSuspension(machines ...*Machine) trust.Update {
	return n.Approved(n.State.NewSuspension(n.targets(machines)))
}

// Resumption returns what ends the machines' present suspensions.
func (n *Network) Resumption(machines ...*Machine) *trust.Resumption {
	return n.State.NewResumption(n.targets(machines))
}

// Resume returns one signer's resumption of machines.
func (n *Network) Resume(signer trust.SignerID, machines ...*Machine) trust.Update {
	return n.Sign(signer, trust.NewResume(n.Resumption(machines...), nil))
}

// Reinstate returns the approved reinstatement of the machines of some revoked credentials, on a signer's vouch.
func (n *Network) Reinstate(voucher trust.SignerID, revoked ...*trust.Credential) trust.Update {
	action := new(trust.Reinstatement)
	for _, k := range revoked {
		action.Machines = append(action.Machines, trust.NewReturning(k, n.lastTags[k.Identity], voucher, n.Signers[voucher].Signing.Sign(k.Subject.VouchStatement(n.ID))))
	}
	return n.Approved(action)
}

// End has a quorum end machines, which must be in the order of their slots.
func (n *Network) End(cause trust.Cause, machines ...*Machine) trust.Update {
	var slots []uint32
	for _, m := range machines {
		slots = append(slots, n.Credential(m).Slot)
	}
	ending, ballots := n.State.NewEnding(cause, slots), []trust.Ballot(nil)
	all := ending.NewBallot(0, func(int) bool { return true })
	for _, vote := range n.Quorum(ending.Statement(n.ID, &n.State.Summary, &all)) {
		ballots = append(ballots, trust.Ballot{Ends: all.Ends, Vote: vote})
	}
	return trust.NewEnd(ending, ballots)
}

// AdmitFor is Admit for machines that have a term.
func (n *Network) AdmitFor(signer trust.SignerID, term roster.Term, machines ...*Machine) trust.Update {
	u := n.Admit(signer, machines...)
	for i := range u.Admissions {
		u.Admissions[i].Term = term
	}
	return n.Sign(signer, u)
}

// Return returns the update that gives a signer one ticket back.
func (n *Network) Return(signer trust.SignerID) trust.Update {
	next, _ := n.State.Summary.NextReturn(signer)
	return trust.NewReturn(next, n.Quorum(next.Statement(n.ID)))
}

// Burn returns the approved change that burns a signer's tickets.
func (n *Network) Burn(signer trust.SignerID) trust.Update {
	return n.Change(func(c *trust.Change) { c.Burn = []trust.SignerID{signer} })
}
