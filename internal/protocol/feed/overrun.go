package feed

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// outrun reports whether blocks cross the line too slowly to be worth finishing, while the log runs on.
// On a line that is full, a stream carries less than a busy log grows by. The entries that change are a fraction of that.
func (st *station) outrun(p *peer) bool {
	took := st.env.Uptime() - p.gainedSince
	if !p.asked || !p.turn || !p.begun() || p.jump != nil || p.unreadable || p.askedAfter == 0 || took < stalledAfter+hedgeAfter {
		return false
	}
	left := took * time.Duration(p.Missing()) / time.Duration(max(p.gained, 1))
	return left > downloadLimit && p.Height > p.askedUpTo+smallGap
}

// step takes such blocks back, and jumps over them.
func (pl *puller) step(p *peer) {
	pl.endAnswer(p)
	p.unreadable, p.partSlices = true, turnSlices
	pl.ask(p, &wire.Pull{After: p.askedAfter, Mode: wire.PullCheckpoints})
}

func bytesAbove(blocks []trust.SealedBlock, height uint64) (size int) {
	for i := range blocks {
		if blocks[i].Header.Height > height {
			size += len(blocks[i].Body)
		}
	}
	return size
}

// leaps reports whether this node would jump to a height, and not replay.
func (st *station) leaps(height uint64) bool {
	return far(st.State().Height(), height)
}
