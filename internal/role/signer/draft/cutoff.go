package draft

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// ErrUntimed means that a cut-off cannot be found from a time.
var ErrUntimed = errors.New("too few signers besides the stolen one agree on the height at that time")

var errHeadUnconfirmed = fmt.Errorf("%w: no quorum confirms that this signer has the latest block", ErrUntimed)

// cutOffPatience is how long a quorum has to confirm the head, for a cut-off by time.
const cutOffPatience = 2 * time.Second

// untimed reports whether the stamps at hand give no cut-off for a removal's time.
func (dr *Drafter) untimed(r proposal.Removal) bool {
	id, err := proposal.FindSigner(dr.View.Head().Authority(), r.Signer)
	if err == nil && !r.Before.IsZero() {
		_, err = dr.cutOffBy(r.Before, id, false)
	}
	return errors.Is(err, ErrUntimed)
}

// cutOffFor picks a retiring signer's last vouch rather than the head, so that
// the proposal stays the same while the log grows.
func (dr *Drafter) cutOffFor(id trust.SignerID, r *proposal.Removal, confirmed bool) (trust.Head, error) {
	var height uint64
	switch given := r.CutOff != nil || !r.Before.IsZero(); {
	case !r.Stolen && given:
		return trust.Head{}, errors.New("only a stolen signer takes a cut-off: a retired one hands over all its vouches")
	case !r.Stolen:
		height = dr.View.Head().Summary.Tallies[id].LastVouch
	case !given || r.CutOff != nil && !r.Before.IsZero():
		return trust.Head{}, errors.New("a stolen signer needs one cut-off from before the theft: a height or a time")
	case r.CutOff == nil:
		var err error
		if height, err = dr.cutOffBy(r.Before, id, confirmed); err != nil {
			return trust.Head{}, err
		}
	case dr.amongMissing(*r.CutOff):
		return trust.Head{}, dr.errAmongMissing()
	case *r.CutOff > dr.View.Head().Height():
		return trust.Head{}, fmt.Errorf("%w: %d is above the head, %d", trust.ErrUnknownCutOff, *r.CutOff, dr.View.Head().Height())
	default:
		height = *r.CutOff
	}
	head, err := dr.View.CutOffAt(height)
	if errors.Is(err, ledger.ErrNotFound) && dr.View.Ledger.Directory().AwaitsRecovery() {
		err = fmt.Errorf("%w: the cut-off, block %d, is among the lost blocks, so repeat the command once the recovery is sealed", retry.ErrBehind, height)
	}
	return head, err
}

// amongMissing reports whether a height lies above the signer's head, and is known to be sealed or the signer's store is a backup's.
func (dr *Drafter) amongMissing(height uint64) bool {
	restored := dr.Sealer.Past().Restored && !dr.Sealer.Abreast()
	return dr.View.Head().Height() < height && (restored || height <= max(dr.Sealer.Startup().HighestSealed(), dr.Sealer.Startup().MostHeld()))
}

func (dr *Drafter) errAmongMissing() error {
	return fmt.Errorf("%w: the cut-off may be among blocks above %d, which it lacks; repeat the command once it has caught up or a recovery is sealed, "+
		"or give that height, which shuts out every machine that the stolen signer admitted later", retry.ErrBehind, dr.View.Head().Height())
}

// cutOffBy finds a stolen signer's cut-off from a time. It covers no block that was sealed later,
// and every block that was sealed over stampbook.Precision earlier.
func (dr *Drafter) cutOffBy(t time.Time, stolen trust.SignerID, confirmed bool) (uint64, error) {
	earlier, err := dr.Shelf.EarlierCutOffs(stolen)
	if err != nil {
		return 0, err
	}
	span, tight := dr.Stamps.At(t, stolen)
	height, head := min(span.Low, earlier.Binding), dr.View.Head().Height()
	switch {
	case earlier.Binding <= span.Low, tight: // "36h ago" is later each time that it is said
	case dr.amongMissing(head + 1):
		return 0, dr.errAmongMissing()
	case span.Low < head:
		return 0, fmt.Errorf("%w: %s; give a height, and --cut-off %d is safe", ErrUntimed, span, height)
	case !confirmed:
		return 0, fmt.Errorf("%w; use another signer, or give --cut-off %d, which shuts out every machine that the stolen signer admitted later", errHeadUnconfirmed, head)
	}
	if earlier.Proposed < height {
		return 0, fmt.Errorf("%w: the stamps give --cut-off %d, but a removal of this key that was never approved gave height %d; give the height that is from before the theft",
			ErrUntimed, height, earlier.Proposed)
	}
	return height, nil
}
