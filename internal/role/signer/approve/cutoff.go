package approve

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
)

// ErrUntimed means that a cut-off cannot be found from a time.
var ErrUntimed = errors.New("too few signers besides the stolen one agree on the height at that time")

// CutOffBy finds a stolen signer's cut-off from a time. It covers no block that was sealed later,
// and every block that was sealed over stampbook.Precision earlier.
func (ap *Approver) CutOffBy(t time.Time, stolen trust.SignerID) (uint64, error) {
	earlier, err := ap.earlierCutOff(stolen)
	if err != nil {
		return 0, err
	}
	span, tight := ap.cfg.Stamps.At(t, stolen)
	head := ap.view.Head().Height()
	switch {
	case earlier <= span.Low:
		return earlier, nil // "36h ago" is later each time that it is said
	case tight:
		return span.Low, nil
	case ap.cfg.Standing.AmongMissing(head + 1):
		return 0, ap.errAmongMissing()
	case span.Low == head:
		return head, nil
	}
	return 0, fmt.Errorf("%w: %s; give a height, and --cut-off %d is safe", ErrUntimed, span, span.Low)
}
