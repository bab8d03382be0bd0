package approve

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/shelf"
)

// ErrNothingLost means that a recovery is not called for.
var ErrNothingLost = errors.New("this signer is voting and knows of no lost block, so there is nothing to recover here; a signer whose status says that it waits can propose it")

// ErrBlocksLost refuses to only end the wait.
var ErrBlocksLost = errors.New("this signer knows of sealed blocks that it lacks, so ending the wait is not enough; run `meshlock recover` on this signer")

// verifyRecovery checks a recovery by its own proof, since the signer's log may lack even its epoch.
func (a *Approver) verifyRecovery(p *proposal.Proposal) error {
	if err := p.Verify(a.view.Verifier, a.view.Head().Network); err != nil {
		return err
	}
	known := a.view.Furthest()
	for i := range p.Proof[:len(p.Proof)-1] {
		if k := &p.Proof[i]; known.OpeningOf(min(k.EpochAfter(), known.Authority().Epoch)).EpochAfter() == k.EpochAfter() && !known.Opens(k) {
			return fmt.Errorf("the proposal's history: %w", trust.ErrBrokenChain)
		}
	}
	return nil
}

// recoveryProblem keeps a signer that has the log from approving its loss. It may end
// another's wait at the same head, for those that vote may be too few to do so by themselves.
func (a *Approver) recoveryProblem(h *shelf.Held) error {
	sealer, own := a.cfg.Sealer, a.view.Head().Height()
	from := own
	if h.Recovers() {
		from = h.Change().Recovery.From
	} else if sealer.LacksBlocks() {
		return ErrBlocksLost
	}
	if h.Missing() > 0 && sealer.Sound() && (own > from || own == from && !slices.ContainsFunc(sealer.Startup().Starters(), h.ApprovedBy)) {
		return ErrNothingLost
	}
	return nil
}

// Backed returns the order to stop waiting that has this run's operator behind it, once it has all its approvals.
func (a *Approver) Backed() *trust.Update {
	if h := a.shelf.Get(a.backed); h != nil && h.Missing() == 0 && !h.Discarded {
		return &h.Updates()[0]
	}
	return nil
}
