package signer

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
)

// ErrUntimed means that a cut-off cannot be found from a time.
var ErrUntimed = errors.New("too few signers besides the stolen one agree on the height at that time")

// Stamps returns the signer's store of stamps, to read.
func (b *base) Stamps() *stampbook.Book { return b.stamps }

// observeHead tells the stamper where the signer stands. A lock is taken with the vote that could seal the next block.
func (b *base) observeHead() {
	b.stamper.Observe(b.state().Head(), b.voter.Ready() && b.voter.Standing().Lock == nil)
}

func (b *base) publishStamps(stamps []stamp.Stamp) {
	id, err := b.id()
	if err != nil || b.state().Authority().Weight(id) == 0 {
		return // its stamps would not count
	}
	for i := range stamps {
		stamps[i].Signer = id
		stamps[i].Signature = b.cfg.Sealing.Sign(stamps[i].Statement(b.state().Network))
	}
	b.stamps.Add(stamps)
	for _, link := range b.client.Links() {
		if link.Backlog() < mailBacklog {
			node.Send(link, &wire.Stamps{List: stamps})
		}
	}
}

// cutOffBy finds a stolen signer's cut-off from a time. It covers no block that was sealed later,
// and every block that was sealed over stampbook.Precision earlier.
func (s *Signer) cutOffBy(t time.Time, stolen trust.SignerID) (uint64, error) {
	earlier, err := s.earlierCutOff(stolen)
	if err != nil {
		return 0, err
	}
	span, tight := s.stamps.At(t, stolen)
	head := s.state().Height()
	switch {
	case earlier <= span.Low:
		return earlier, nil // "36h ago" is later each time that it is said
	case tight:
		return span.Low, nil
	case s.amongMissing(head + 1):
		return 0, s.errAmongMissing()
	case span.Low == head:
		return head, nil
	}
	return 0, fmt.Errorf("%w: %s; give a height, and --cut-off %d is safe", ErrUntimed, span, span.Low)
}
