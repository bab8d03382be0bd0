package approve

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/shelf"
)

// settled reports whether nothing is left to do about a proposal.
func (a *Approver) settled(h *shelf.Held) bool {
	if a.view.Head().Authority().Epoch > h.Epoch() {
		return true
	}
	for i := range slices.Backward(h.Parts) {
		if !a.done(h, i) {
			return false
		}
	}
	return true
}

// done reports whether sealing one part of a proposal could change nothing more. That is never so of a change in its own epoch.
func (a *Approver) done(h *shelf.Held, part int) bool {
	head := a.view.Head()
	switch action := h.Parts[part].Action.(type) {
	case *trust.Revocation:
		for item := range action.Machines {
			if !head.Fulfils(action, item) {
				return false
			}
		}
		return true
	case *trust.Resumption:
		for item, listed := range action.Machines {
			standing := head.Roster.Entry(listed.Slot).Standing
			if passed := int16(standing.Times - listed.Count); !head.Ended(action.Ref(item)) && (passed < 0 || passed == 0 && standing.Suspended()) {
				return false
			}
		}
		return true
	case *trust.Reinstatement:
		return !slices.ContainsFunc(action.Machines, func(m trust.Returning) bool { return !a.isBack(&m) }) || a.receiptOf(h, part).Head.Height > 0
	case *trust.Amendment:
		return !slices.ContainsFunc(action.Machines, func(m trust.Amend) bool { return !a.overtakes(m) }) || a.receiptOf(h, part).Head.Height > 0
	default:
		return false
	}
}

// isBack reports whether a machine has been reinstated since the admission that a proposal names.
func (a *Approver) isBack(m *trust.Returning) bool {
	directory := a.view.Ledger.Directory()
	if k := directory.ByIdentity(m.Identity); k != nil {
		return k.Admitted > m.Ended
	}
	return errors.Is(directory.CheckReturning(m), trust.ErrNothingToDo)
}

// receiptOf returns that of one part, or zero if the log does not have it.
func (a *Approver) receiptOf(h *shelf.Held, part int) ledger.Receipt {
	receipt, err := a.view.Ledger.Receipt(h.Updates()[part].Hash())
	if !errors.Is(err, ledger.ErrNotFound) {
		_ = a.view.Fatal(err)
	}
	return receipt
}

// outcome returns the receipt of a settled proposal, or why it failed. It goes by the state of the machines, since the log takes a part whatever it names.
func (a *Approver) outcome(h *shelf.Held) (receipt ledger.Receipt, err error) {
	if h.Change() != nil {
		return a.changeOutcome(h)
	}
	for i := range h.Parts {
		if !a.done(h, i) {
			return receipt, a.errVoid(h)
		}
	}
	if err := a.amendmentResult(h); err != nil {
		return receipt, err
	}
	act := h.Parts[0].Act()
	machines, err := a.checkResults(act, h.Machines(act))
	if err != nil {
		return receipt, err
	}
	if act == proposal.Revoke {
		return a.view.EndOf(machines, func(u *trust.Update) bool {
			if u.Heal != nil {
				return h.Missing() == 0 && slices.ContainsFunc(h.Denials(), func(d trust.Denial) bool { return d.ID() == u.Heal.Rival.Hash })
			}
			return u.Warrant != nil && u.Warrant.Hash() == h.Hash
		})
	}
	if act == proposal.Resume && len(a.view.Present(machines)) == 0 {
		return receipt, fmt.Errorf("%w: every machine that it names has been revoked or has left", ErrOvertaken)
	}
	for i := range h.Parts {
		if sealed := a.receiptOf(h, i); sealed.Head.Height > receipt.Head.Height {
			receipt = sealed
		}
	}
	receipt.Head, receipt.Outcomes = cmp.Or(receipt.Head, a.view.Head().Head()), nil
	if act != proposal.Reinstate {
		receipt.Outcomes = a.view.Absences(machines)
	}
	return receipt, nil
}

// checkResults returns the machines if all are as an act would leave them. The log acts on the others even if some are not.
func (a *Approver) checkResults(act proposal.Act, all []trust.Credential) (done []trust.Target, first error) {
	for _, k := range all {
		err := a.checkResult(act, &k)
		if first = cmp.Or(first, err); err == nil {
			done = append(done, k.Target())
		}
	}
	if first != nil && len(done) > 0 {
		return nil, fmt.Errorf("it is IN FORCE for %d of its %d machines, but for the rest %w", len(done), len(all), first)
	}
	return done, first
}

// checkResult says why a machine is not as an act would leave it, although nothing is left to seal.
func (a *Approver) checkResult(act proposal.Act, k *trust.Credential) error {
	var what string
	machine := k.Target()
	switch standing := a.view.Standing(machine); {
	case act == proposal.Reinstate:
		m := trust.NewReturning(k, trust.Tagging{}, k.Voucher, k.Vouch)
		if now := a.view.Ledger.Directory().ByIdentity(k.Identity); now != nil && now.Admitted > k.Admitted {
			return nil
		} else if !a.isBack(&m) {
			return fmt.Errorf("%q was not reinstated: %w", k.Name, cmp.Or(a.view.Ledger.Directory().CheckReturning(&m), error(trust.ErrMalformed)))
		}
		what = "revoked again"
	case a.view.Latest(machine) != machine:
		what = "reinstated"
	case act == proposal.Resume && standing.Suspended():
		what = "suspended again"
	case act == proposal.Suspend && a.view.StillIn(a.view.AsLogged(machine)) && !standing.Suspended():
		what = "resumed"
	default:
		return nil
	}
	return fmt.Errorf("%w: %q has been %s since this was proposed; if it is still wanted, %v it again", ErrOvertaken, k.Name, what, act)
}

// ErrOvertaken reports a proposal whose machine has since been acted on in another way.
var ErrOvertaken = errors.New("the proposal is out of date")

// errVoid is the outcome of a proposal whose epoch ended first.
func (a *Approver) errVoid(h *shelf.Held) error {
	switch {
	case h.Recovers():
		return fmt.Errorf("%w: another change came first; `meshlock recover` says whether a recovery is still needed", trust.ErrWrongEpoch)
	case a.enforced(h):
		return fmt.Errorf("%w: another change came first, so propose this one again; the nodes that it has reached enforce it, and the log shuts its machines out if those include a quorum of signers", trust.ErrWrongEpoch)
	default:
		return fmt.Errorf("%w: another change came first, so propose this one again", trust.ErrWrongEpoch)
	}
}

func (a *Approver) changeOutcome(h *shelf.Held) (ledger.Receipt, error) {
	change, head := h.Change(), a.view.Head()
	if err := a.cfg.Doubts.Unfinished(change); err != nil {
		return ledger.Receipt{}, err
	}
	opening := head.OpeningOf(change.Authority.Epoch)
	receipt, err := a.view.Ledger.Find(opening.Header.Height, func(e *trust.Entry) bool { return e.Update.Change != nil && SameAction(e.Update.Change, change) })
	switch {
	case errors.Is(err, ledger.ErrLost) && opening.Fulfils(change):
		receipt = ledger.Receipt{Head: head.Head()}
	case errors.Is(err, ledger.ErrNotFound):
		return ledger.Receipt{}, a.errVoid(h)
	case a.view.Fatal(err) != nil:
		return ledger.Receipt{}, err
	}
	receipt.Outcomes = nil
	for i := range len(h.Parts) - 1 {
		if !a.done(h, i) {
			return receipt, fmt.Errorf("%w: the change was sealed without all its revocations and suspensions; make those again if they are still wanted", trust.ErrWrongEpoch)
		}
	}
	return receipt, nil
}

// SameAction reports whether two actions are signed alike.
func SameAction(a, b trust.Action) bool {
	encode := func(action trust.Action) []byte {
		return codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeAction(c, &action) }))
	}
	return bytes.Equal(encode(a), encode(b))
}
