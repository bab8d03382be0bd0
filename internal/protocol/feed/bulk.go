package feed

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A burst of joins makes large blocks, which each newcomer and then its peers would
// pull across the WAN. The tree carries them there twice, so it gets a head start.
const (
	bulkBytes     = 8 << 10
	treeHeadStart = time.Second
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
		p.heldPull = m
		f.env.After(wait, func() {
			if m, p.heldPull = p.heldPull, nil; f.byLink[p.link] == p {
				f.onPull(p, m)
			}
		})
	}
}
