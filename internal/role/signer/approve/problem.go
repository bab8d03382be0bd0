package approve

import (
	"cmp"
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/shelf"
)

// problem applies the rules that need the log to an unsettled proposal.
func (a *Approver) problem(h *shelf.Held) error {
	if h.EndsWait() {
		return a.recoveryProblem(h)
	}
	if later := a.view.Furthest(); later.Authority().Epoch > h.Epoch() {
		return fmt.Errorf("%w: machines have seen a later change, at height %d or below, and would refuse these approvals", retry.ErrBehind, later.Height())
	}
	if err := a.keptOut(h); err != nil {
		return err
	}
	for _, part := range h.Parts {
		if action, is := part.Action.(*trust.Reinstatement); is {
			for i := range action.Machines {
				if err := a.returningProblem(&action.Machines[i]); err != nil {
					return err
				}
			}
		}
	}
	for _, id := range h.Removed() {
		if err := a.handOverProblem(&h.Change().Authority, id); err != nil {
			return err
		}
	}
	return a.amendmentProblem(h)
}

// keptOut refuses a proposal that is older than a request to leave one of its machines as it is. It also refuses one that claims to follow a request yet to come.
func (a *Approver) keptOut(h *shelf.Held) error {
	switch height, err := a.view.KeptOut(&h.Proposal); {
	case err != nil:
		return err
	case h.Nonce < ledger.NonceAfter(height):
		return fmt.Errorf("%w: the request at height %d for one of its machines came later, as `meshlock log` shows; if it is still wanted, ask for it again", ErrOvertaken, height)
	case h.Nonce >= ledger.NonceAfter(a.view.Furthest().Height()+1):
		return retry.ErrBehind
	}
	return nil
}

// returningProblem holds a machine to the record of its revocation. The log cannot, since its state does not keep that.
func (a *Approver) returningProblem(m *trust.Returning) error {
	if a.isBack(m) {
		return nil
	}
	was, err := a.view.Revoked(m.Identity)
	if err != nil {
		return err
	}
	if was.Subject != m.Subject || was.Admitted != m.Ended || was.Host() != m.Host || a.view.TagsAtEnd(was) != m.Tagging {
		return fmt.Errorf("%w: the proposal does not give %q as it was last revoked", trust.ErrMalformed, was.Name)
	}
	if err := cmp.Or(a.view.Ledger.Directory().CheckReturning(m), a.view.Head().CheckReturning(m)); err != nil {
		return fmt.Errorf("%q cannot be reinstated: %w", m.Name, err)
	}
	return nil
}

func (a *Approver) handOverProblem(next *trust.Authority, id trust.SignerID) error {
	head, handOver := a.view.Head(), next.HandOver(id)
	if !a.view.Verifier.Verify(next.Signers[handOver.Successor].SigningKey, handOver.Statement(head.Network, next.Signers[id].SigningKey), handOver.Signature) {
		return fmt.Errorf("the heir's hand-over: %w", trust.ErrBadSignature)
	}
	if handOver.CutOff.Height > head.Height() {
		return retry.ErrBehind
	}
	if own, err := a.view.CutOffAt(handOver.CutOff.Height); err != nil {
		return err
	} else if own != handOver.CutOff && own.Height >= head.Summary.Recovered() {
		return trust.ErrUnknownCutOff
	}
	if err := head.Summary.CheckRetirement(next, id); err != nil {
		return fmt.Errorf("%w, so propose its retirement again", err)
	}
	return nil
}
