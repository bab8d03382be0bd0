package stampbook

import (
	"math"
	"time"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
)

// Precision is how much earlier than a time the stamps of a busy log may put the last block that they are sure of.
const Precision = 2*Every + time.Second

// At bounds the height at a time, as stamp.Evidence does. Tight says that the span has two ends,
// and that any block within it was sealed no more than Precision before the time.
// It reads back from the head only as far as it must, since it holds up the server.
func (b *Book) At(t time.Time, accused ...trust.SignerID) (span stamp.Span, tight bool) {
	head := b.ledger.State()
	holds := func(stamped trust.Head) bool {
		logged, err := b.ledger.HeadAt(stamped.Height)
		return err == nil && logged == stamped
	}
	for depth := uint64(1024); ; depth *= 4 {
		from := head.Height() - min(depth, head.Height())
		stamps, _ := b.Page(from, math.MaxInt)
		evidence := stamp.NewEvidence(&head.Trail, holds, stamps)
		if earlier := evidence.At(t.Add(-Precision), accused...); from == 0 || earlier.Low > from {
			span = evidence.At(t, accused...)
			return span, span.Bounded && earlier.Bounded && earlier.High <= span.Low
		}
	}
}
