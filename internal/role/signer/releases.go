package signer

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// ErrNothingToRelease means that a release came too late.
var ErrNothingToRelease = errors.New("no revocations are left to release")

// releaseSearch is the most blocks that are read to find out what ended a signer's denials.
const releaseSearch = 4096

// whyUnreleased is for a release whose denials the log has ended. It returns nil if a release did that, and not a spent budget.
func (b *base) whyUnreleased(release *trust.Release) error {
	id, proof := release.Signer, b.state().Proof()
	at := slices.IndexFunc(proof, func(k trust.Checkpoint) bool { return k.Summary.DenialsFrom(id) >= release.Before })
	if at <= 0 || proof[at-1].Summary.Authority.Active(id) == nil {
		return nil
	}
	opening, closing := &proof[at-1].Summary, &proof[at].Summary
	name, budget := opening.Authority.Signers[id].Name, opening.Authority.Policy.Budget
	overtaken := fmt.Errorf("%w: the log sealed the whole budget of %s first, so those machines are revoked for good and must join again", ErrNothingToRelease, name)
	switch spent := closing.Tallies[id].Spent; {
	case release.Before > opening.Authority.Epoch+1, opening.Tallies[id].Spent >= budget:
		return nil
	case spent >= budget:
		return overtaken
	case spent > 0, closing.Authority.Epoch == opening.Authority.Epoch:
		return nil
	}
	// The change that closed the epoch may have refilled the budget. Whichever ended the denials came last.
	last := proof[at].Header.Height
	for height := last; height > proof[at-1].Header.Height && last-height < releaseSearch; height-- {
		block, err := b.ledger.Decoded(height)
		if errors.Is(err, ledger.ErrLost) {
			break
		} else if err != nil {
			return b.view.Fatal(err)
		}
		for _, e := range slices.Backward(block.Entries) {
			if u := &e.Update; u.Release != nil && u.Release.Signer == id {
				return nil
			} else if u.Kind == trust.KindDenial && u.Signer == id {
				return overtaken
			}
		}
	}
	return fmt.Errorf("%w: those of %s ended long ago, and `meshlock log` shows whether they were released or sealed", ErrNothingToRelease, name)
}
