package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/stampbook"
)

// ErrUntimed means that a cut-off cannot be found from a time.
var ErrUntimed = errors.New("too few signers besides the stolen one agree on the height at that time")

var errHeadUnconfirmed = fmt.Errorf("%w: no quorum confirms that this signer has the latest block", ErrUntimed)

// cutOffPatience is how long a quorum has to confirm the head, for a cut-off by time.
const cutOffPatience = 2 * time.Second

// Stamps returns the signer's store of stamps, to read.
func (b *base) Stamps() *stampbook.Book { return b.stamps }

// whenDraftable calls draft at once, unless the stamps at hand give no cut-off for a time. A quorum is then given a moment
// to confirm the head, which is the answer only if it is the latest. Their stamps arrive ahead of their replies. A theft cannot
// wait for the coordinator, so the question also goes through the machines.
func (s *Signer) whenDraftable(d Draft, draft func()) {
	untimed := func(r proposal.Removal) bool {
		id, err := proposal.FindSigner(s.state().Authority(), r.Signer)
		if err == nil && !r.Before.IsZero() {
			_, err = s.cutOffBy(r.Before, id)
		}
		return errors.Is(err, ErrUntimed)
	}
	if !slices.ContainsFunc(d.Edit.Remove, untimed) {
		draft()
		return
	}
	attested := s.sealer.AskThroughMachines()
	s.ConfirmHead(cutOffPatience, func(err error) {
		s.atLatestHead = attested() || err == nil
		draft()
		s.atLatestHead = false
	})
}

// cutOffBy finds a stolen signer's cut-off from a time. It covers no block that was sealed later,
// and every block that was sealed over stampbook.Precision earlier.
func (s *Signer) cutOffBy(t time.Time, stolen trust.SignerID) (uint64, error) {
	earlier, err := s.earlierCutOffs(stolen)
	if err != nil {
		return 0, err
	}
	span, tight := s.stamps.At(t, stolen)
	height, head := min(span.Low, earlier.binding), s.state().Height()
	switch {
	case earlier.binding <= span.Low, tight: // "36h ago" is later each time that it is said
	case s.amongMissing(head + 1):
		return 0, s.errAmongMissing()
	case span.Low < head:
		return 0, fmt.Errorf("%w: %s; give a height, and --cut-off %d is safe", ErrUntimed, span, height)
	case !s.atLatestHead:
		return 0, fmt.Errorf("%w; use another signer, or give --cut-off %d, which shuts out every machine that the stolen signer admitted later", errHeadUnconfirmed, head)
	}
	if earlier.proposed < height {
		return 0, fmt.Errorf("%w: the stamps give --cut-off %d, but a removal of this key that was never approved gave height %d; give the height that is from before the theft",
			ErrUntimed, height, earlier.proposed)
	}
	return height, nil
}
