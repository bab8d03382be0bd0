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
)

// bulk is the newest run of large blocks.
type bulk struct {
	height uint64
	until  time.Duration
}

// noteBulk reports whether new blocks are large.
func (sv *server) noteBulk(applied []trust.Applied) bool {
	for i := len(applied) - 1; i >= 0; i-- {
		if len(applied[i].Body) > bulkBytes {
			sv.bulk = bulk{applied[i].Header.Height, sv.env.Uptime() + treeHeadStart}
			return true
		}
	}
	return false
}

// pullBehindTree answers a machine that follows another source only once that has had its head start.
func (sv *server) pullBehindTree(p *peer, m *wire.Pull) {
	wait := sv.bulk.until - sv.env.Uptime()
	switch {
	case p.heldPull != nil:
		p.heldPull = m
	case wait <= 0 || p.inTree() || m.Mode != wire.PullEither || m.After == 0 || m.After >= sv.bulk.height:
		sv.onPull(p, m)
	default:
		p.heldPull, p.height = m, m.After
		sv.env.After(wait, func() {
			switch m, p.heldPull = p.heldPull, nil; {
			case sv.byLink[p.link] != p:
			case p.height > m.After: // its tree works, so later blocks get their head start too
				sv.pullBehindTree(p, &wire.Pull{After: p.height, Mode: m.Mode})
			default:
				sv.onPull(p, m)
			}
		})
	}
}
