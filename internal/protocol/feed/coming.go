package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Large blocks should cross a depot's uplink by the tree alone. So a node that has just got some says so
// before its mark, and one that is downloading keeps telling those below it. Nobody asks elsewhere meanwhile.

// bulk is the newest run of large blocks. An earlier and larger one lends it its size until sizeUntil.
type bulk struct {
	wire.Coming
	until, sizeUntil time.Duration
}

// coming is what a link has announced, and has been told.
type coming struct {
	// announced is the height that it has or is fetching, by its word at announcedAt, when ours was announcedOver.
	announced, announcedOver, toldBulk uint64
	// headStart is how long the tree gets for those blocks, once it has stopped showing progress.
	announcedAt, headStart time.Duration
	// toldBulkAt is when it was told of toldBulk, and crossedAfter the last pull that crossed such word.
	toldBulkAt   time.Duration
	crossedAfter uint64
	// heldSince is when it was first passed over for a download, or zero.
	heldSince time.Duration
	// rumours counts those in which it has a part.
	rumours int
}

// thinTime is how long some bytes take on the thinnest uplink.
func thinTime(bytes uint32) time.Duration {
	return time.Duration(bytes) * time.Second / thinBytesPerSecond
}

// noteBulk reports whether new blocks are large.
func (st *station) noteBulk(applied []trust.Applied) bool {
	b, now, size := &st.bulk, st.env.Uptime(), uint32(0)
	for i := range applied {
		size += uint32(len(applied[i].Body))
	}
	if size <= bulkBytes {
		return false
	}
	if size > b.Bytes || now >= b.sizeUntil {
		b.Bytes, b.sizeUntil = size, now+2*Roots*thinTime(size)
	}
	b.Height, b.until = st.State().Height(), b.sizeUntil+comingLife
	return true
}

// announceBulk goes before whatever tells a peer of the head.
func (st *station) announceBulk(p *peer) {
	if b := &st.bulk; max(p.height, p.toldBulk) < b.Height && st.env.Uptime() < b.until {
		p.toldBulk, p.toldBulkAt = b.Height, st.env.Uptime()
		st.send(p, wire.Encode(&b.Coming))
	}
}

// crossed reports whether a pull from outside the tree left before its sender could know that the answer
// is large. It gets nothing, unless it is made again.
func (st *station) crossed(p *peer, m *wire.Pull) bool {
	if p.follower != 0 || m.Mode != wire.PullEither || m.After >= p.toldBulk || m.After == p.crossedAfter || st.env.Uptime()-p.toldBulkAt > comingLife {
		return false
	}
	p.crossedAfter = m.After
	return true
}

func (pl *puller) onComing(p *peer, m *wire.Coming) {
	// Outside the tree the wait starts afresh only if the tree has brought something since.
	if own := pl.State().Height(); p.follow != 0 || own > p.announcedOver || p.announced == 0 {
		p.announcedAt, p.announcedOver = pl.env.Uptime(), own
		p.headStart = comingLife + node.Jitter(pl.env, thinTime(m.Bytes), 3*thinTime(m.Bytes)+1)
	}
	if p.announced = m.Height; p.follow != 0 && pl.comingTimer == nil {
		pl.comingTimer = pl.env.After(comingFirst, pl.passComing)
	}
}

// passComing tells the followers for as long as the download lasts.
func (pl *puller) passComing() {
	pl.comingTimer = nil
	i := slices.IndexFunc(pl.peers, func(p *peer) bool { return p.announced > pl.State().Height() && pl.supplies(p) })
	if i < 0 {
		return
	}
	pl.comingTimer = pl.env.After(comingEvery, pl.passComing)
	frame := wire.Encode(&wire.Coming{Height: pl.peers[i].announced})
	for _, p := range pl.peers {
		if p.follower != 0 && p.follow == 0 {
			pl.send(p, frame)
		}
	}
}

// progresses reports whether a frame is half here, and its bytes are still arriving.
func progresses(link node.Link) bool { return link.Arriving() && link.Silence() < stalledAfter }

// downloads reports whether a source that this node chose is in the middle of sending it something.
func (pl *puller) downloads(p *peer) bool {
	return (p.follow != 0 || p.asked && pl.preferred(p)) && progresses(p.link)
}

func (pl *puller) supplies(p *peer) bool {
	age := pl.env.Uptime() - p.announcedAt
	return pl.downloads(p) || p.follow != 0 && p.announced > pl.State().Height() && (age < comingLife || age < parentsWord && pl.inDepot(p))
}

// Supplied reports whether a download is making progress, here or further up the tree.
func (pl *puller) Supplied() bool { return slices.ContainsFunc(pl.peers, pl.supplies) }

// A supply sums up a node's links for one pass over them.
type supply struct{ expected, downloading bool }

func (pl *puller) supply() supply {
	if !pl.Supplied() {
		return supply{}
	}
	pl.suppliedAt = pl.env.Uptime()
	return supply{true, slices.ContainsFunc(pl.peers, pl.downloads)}
}

// held reports whether a peer that is ahead is passed over for a download. Whoever only
// pretends to send one delays the others by downloadLimit, or less if traffic is waiting.
func (pl *puller) held(p *peer, s supply) bool {
	now, own := pl.env.Uptime(), pl.State().Height()
	waits := s.downloading
	if ownWay := p.follow != 0 && (pl.inDepot(p) || p.delivered > 0); !ownWay && !pl.isServer() && !far(own, p.height) {
		waits = s.expected || p.announced > own && now < max(p.announcedAt, pl.suppliedAt)+p.headStart ||
			own > 0 && pl.inAuthority(p) && !p.chosen && !p.standing() && now < pl.waves.quietUntil+waveOverdue // a signer drops in between waves
	}
	if !waits {
		return false
	}
	if p.heldSince == 0 {
		p.heldSince = now
	}
	return now-p.heldSince < downloadLimit && (!p.hurried || now-p.heldSince < passedOverFor)
}
