package feed

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A burst of joins makes large blocks, which each newcomer and then its peers would
// pull across the WAN. The tree carries them there twice, so it gets a head start.
const (
	bulkBytes     = 2 << 10
	treeHeadStart = time.Second
	// amendAfter is how long a pull goes unanswered before it is taken to be held.
	amendAfter = 100 * time.Millisecond
)

// bulk is the newest run of large blocks.
type bulk struct {
	height uint64
	until  time.Duration
}

// noteBulk reports whether new blocks are large.
func (f *Feed) noteBulk(applied []trust.Applied) bool {
	for i := len(applied) - 1; i >= 0; i-- {
		if len(applied[i].Body) > bulkBytes {
			f.bulk = bulk{applied[i].Header.Height, f.env.Uptime() + treeHeadStart}
			return true
		}
	}
	return false
}

// pullBehindTree answers a machine that follows another source only once that has had its head start.
func (f *Feed) pullBehindTree(p *peer, m *wire.Pull) {
	wait := f.bulk.until - f.env.Uptime()
	switch {
	case p.heldPull != nil:
		p.heldPull = m
	case wait <= 0 || p.inTree() || m.Mode != wire.PullEither || m.After == 0 || m.After >= f.bulk.height:
		f.onPull(p, m)
	default:
		p.heldPull, p.height = m, m.After
		f.env.After(wait, func() {
			switch m, p.heldPull = p.heldPull, nil; {
			case f.byLink[p.link] != p:
			case p.height > m.After: // its tree works, so later blocks get their head start too
				f.pullBehindTree(p, &wire.Pull{After: p.height, Mode: m.Mode})
			default:
				f.onPull(p, m)
			}
		})
	}
}

// amendPulls tells the sources that have yet to answer how far others have brought this node.
func (f *Feed) amendPulls() {
	for _, p := range f.peers {
		if p.asked && p.jump == nil && f.env.Uptime()-p.askedAt >= amendAfter {
			f.sendHave(p)
		}
	}
}
