package broadcast

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// A node cannot judge a denial whose ticket or epoch is newer than its head. It keeps the denial unverified,
// fetches the sender's head, and tries again. What a link has no room for comes again when the digests are compared.

// maxAhead and maxAheadBytes bound what one link may have waiting.
const maxAhead, maxAheadBytes = 64, 64 << 10

type ahead struct {
	denials []trust.Denial
	bytes   int
}

func (b *Board) park(from *neighbour.Peer, d trust.Denial) {
	waiting := &b.links.Of(from).ahead
	if len(waiting.denials) == 0 {
		from.Link.SendFirst(wire.Encode(&wire.AskHead{}))
		b.feed.Hurry(from.Link)
	}
	if !slices.Contains(b.parked, from) {
		b.parked = append(b.parked, from)
	}
	if size := sizeOf(d); len(waiting.denials) < maxAhead && waiting.bytes+size <= maxAheadBytes {
		waiting.denials, waiting.bytes = append(waiting.denials, d), waiting.bytes+size
	}
}

// retryParked follows each new head or checkpoint.
func (b *Board) retryParked() {
	parked := b.parked
	b.parked = nil
	for _, p := range parked {
		if !p.Attached() {
			continue
		}
		l := b.links.Of(p)
		denials := l.ahead.denials
		l.ahead = ahead{}
		for _, d := range denials {
			b.Take(p, d)
		}
	}
}
