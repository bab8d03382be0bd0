package approve

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/shelf"
)

// A Review is a verified proposal, and what this signer's log adds to it.
type Review struct {
	// Proposal has every approval that this signer knows.
	Proposal *proposal.Proposal
	// Missing is how many more signers must approve.
	Missing int
	// Done says that all that the proposal asks for is in force.
	Done bool
	// Denied says that this signer enforces it, though it is not sealed.
	Denied bool
	// Retracted lists the signers that have taken their approvals back, and OwnRetracted says that this is one.
	Retracted    []trust.SignerID
	OwnRetracted bool
	// Problem is why it cannot take effect, however many approve.
	Problem error
	// Adopted counts the machines that a removal hands over, and ShutOut lists those that it cuts off.
	Adopted int
	ShutOut []*trust.Credential
	// StaysIn lists those that it would cut off, had an earlier removal not kept them.
	StaysIn []*trust.Credential
	// Unknown counts those that may be either or neither, since the signer has never had their credentials.
	Unknown int
	// Released lists the machines that this signer blocks, and that a release or a dismissal lets back in.
	Released []*trust.Credential
	// LeftOver lists the machines that stay blocked and unsealed after a removal.
	LeftOver []*trust.Credential
	// Voids has the IDs of the other open proposals, which a change ends.
	Voids []string
}

// Review verifies a proposal and does nothing with it.
func (a *Approver) Review(p *proposal.Proposal) (Review, error) {
	h, _, err := a.verify(p)
	if err != nil {
		return Review{}, err
	}
	return a.review(h), nil
}

// Proposals lists those that must be made again, and then those that the log has yet to settle, the oldest first.
func (a *Approver) Proposals() (reviews []Review) {
	for _, h := range a.shelf.Outdated() {
		reviews = append(reviews, Review{Proposal: h.Copy(), Missing: h.Missing(), Problem: proposal.ErrOutdated})
	}
	for _, h := range slices.Concat(a.overtaken(), a.shelf.Listed()) {
		reviews = append(reviews, a.review(h))
	}
	return reviews
}

// overtaken returns the changes that had all their approvals, and that the latest change has voided.
// It leaves out denials and recoveries, which raise alarms of their own.
func (a *Approver) overtaken() []*shelf.Held {
	return slices.DeleteFunc(a.shelf.Concluded(), func(h *shelf.Held) bool {
		if h.Change() == nil || h.Missing() > 0 || h.Epoch()+1 != a.view.Head().Authority().Epoch || h.EndsWait() || h.Change().Denies(h.Authority()) {
			return true
		}
		_, err := a.outcome(h)
		return !errors.Is(err, trust.ErrWrongEpoch)
	})
}

func (a *Approver) review(h *shelf.Held) Review {
	r := Review{Proposal: h.Copy(), Missing: h.Missing(), Denied: a.enforced(h)}
	a.followAmendments(r.Proposal)
	if a.settled(h) {
		_, r.Problem = a.outcome(h)
		r.Done = r.Problem == nil
		return r
	}
	r.Retracted = slices.DeleteFunc(a.retractors(h), h.ApprovedBy)
	r.OwnRetracted, r.Problem = slices.ContainsFunc(r.Retracted, a.view.IsOwn), a.problem(h)
	change := h.Change()
	if change == nil || h.Recovers() {
		return r
	}
	if r.Problem == nil && r.Missing == 0 {
		r.Problem = a.heldBack(change)
	}
	for _, other := range a.shelf.Listed() {
		if other.Hash != h.Hash {
			r.Voids = append(r.Voids, other.ID())
		}
	}
	r.Released, r.LeftOver = a.foretellDenials(h)
	if len(h.Removed()) > 0 {
		r.StaysIn = a.cfg.Doubts.StaysIn(change)
		a.foretellHandOvers(&r, h)
	}
	return r
}

// foretellDenials says what a change does to the machines that are blocked here.
func (a *Approver) foretellDenials(h *shelf.Held) (released, leftOver []*trust.Credential) {
	change, removed := h.Change(), h.Removed()
	sealedToo, staysBlocked := map[uint32]bool{}, map[uint32]bool{}
	for _, k := range slices.Concat(h.Machines(proposal.Revoke), h.Machines(proposal.Suspend)) {
		sealedToo[k.Slot] = true
	}
	for _, c := range a.view.Denials().Cases() {
		k := a.view.Ledger.Directory().Ref(c.Machine)
		switch {
		case k == nil || c.Fate == blocklist.Lapsed || sealedToo[k.Slot]:
		case c.Hold && slices.Contains(change.Burn, c.Signers[0]), !c.Hold && change.Dismiss && c.Fate == blocklist.Stale:
			released = append(released, k)
		default:
			if staysBlocked[k.Slot] = true; c.Hold && slices.Contains(removed, c.Signers[0]) {
				leftOver = append(leftOver, k)
			}
		}
	}
	if now := a.view.Denials(); change.Dismiss && now.HasRemovals() {
		after := now.Dismissed()
		for k := range a.view.Ledger.Credentials() {
			if now.Refuses(k) != nil && after.Refuses(k) == nil && !a.view.IsCutOff(k.Target()) && !a.view.Standing(k.Target()).Suspended() {
				released = append(released, k)
			}
		}
	}
	released = slices.DeleteFunc(released, func(k *trust.Credential) bool { return staysBlocked[k.Slot] })
	return bySlot(released), bySlot(leftOver)
}

func bySlot(machines []*trust.Credential) []*trust.Credential {
	slices.SortFunc(machines, func(a, b *trust.Credential) int { return cmp.Compare(a.Slot, b.Slot) })
	return slices.Compact(machines)
}

// foretellHandOvers says what becomes of the machines of the signers that a change removes.
func (a *Approver) foretellHandOvers(r *Review, h *shelf.Held) {
	change, removed, kept := h.Change(), h.Removed(), map[trust.Target]bool{}
	for _, item := range change.Revouches {
		kept[item.Machine] = true
	}
	for held := range a.view.Ledger.Credentials() {
		switch k := a.view.Ledger.Known(held.Slot); {
		case k == nil:
			r.Unknown++
		case slices.ContainsFunc(removed, func(id trust.SignerID) bool { return change.Authority.CutsOffFor(id, k) }):
			if !kept[k.Target()] {
				r.ShutOut = append(r.ShutOut, k)
			}
		case slices.Contains(removed, k.Voucher), slices.Contains(removed, successorOf(a.view.Head().Authority(), k)):
			r.Adopted++
		}
	}
}

// successorOf returns the current signer that has adopted a machine, or else its voucher.
func successorOf(authority *trust.Authority, k *trust.Credential) trust.SignerID {
	id := k.Voucher
	for authority.Honours(k) == nil && authority.Signers[id].HandOver != nil {
		id = authority.Signers[id].HandOver.Successor
	}
	return id
}
