package feed

import (
	"math"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Large blocks should cross a depot's uplink by the tree alone. So a node that has just got some says so
// before its mark, and one that is downloading keeps telling its depot. Nobody asks elsewhere meanwhile.

// bulk is the newest run of large blocks. An earlier and larger one lends it its size until sizeUntil.
type bulk struct {
	wire.Coming
	until, sizeUntil time.Duration
}

// coming is what a link has announced, and has been told.
type coming struct {
	// announced is the height that it has or is fetching, by its word at announcedAt, when ours was announcedOver.
	announced, announcedOver, toldBulk uint64
	// announcedBytes is their size, if it has them.
	announcedBytes uint32
	// headStart is how long the tree gets for those blocks, once it has stopped showing progress.
	announcedAt, headStart time.Duration
	// toldBulkAt is when it was told of toldBulk, and crossedAfter the last pull that crossed such word.
	toldBulkAt   time.Duration
	crossedAfter uint64
	// heldSince is when it was found to be at heldFor, which this node has yet to reach, or zero.
	heldFor         uint64
	heldSince, luck time.Duration
	// share is drawn evenly from 0 to 1 at that time.
	share float64
	// precedence is that of the download which it last told of. An older program's never gives way, and has 0.
	precedence uint32
	// announcements counts those in which it has a part.
	announcements int
}

// drawLuck returns a wait of up to spread that is seldom short. Of many machines that
// each draw one, the first is then well ahead of the rest, and has time to tell them.
func (st *station) drawLuck() time.Duration {
	return time.Duration(float64(spread) * math.Cbrt(st.env.Rand().Float64()))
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
		if b.Bytes, b.sizeUntil = size, now; size >= hugeBytes {
			b.sizeUntil += downloadLimit
		}
	}
	b.Height, b.until = st.State().Height(), b.sizeUntil+comingLife
	return true
}

// announceBulk goes before whatever tells a peer of the head.
func (st *station) announceBulk(p *peer) {
	if b := &st.bulk; !p.Lazy && max(p.Height, p.toldBulk) < b.Height && st.env.Uptime() < b.until {
		p.toldBulk, p.toldBulkAt = b.Height, st.env.Uptime()
		st.send(p, wire.Encode(&b.Coming))
	}
}

// crossed reports whether a pull from outside the tree left before its sender could know that the answer
// is large. It gets nothing, unless it is made again.
func (st *station) crossed(p *peer, m *wire.Pull) bool {
	if mate, _ := st.mate(p); mate || p.Follower != 0 || m.Mode != wire.PullEither || m.After >= p.toldBulk || m.After == p.crossedAfter || st.env.Uptime()-p.toldBulkAt > comingLife {
		return false
	}
	p.crossedAfter = m.After
	return true
}

func (pl *puller) onComing(p *peer, m *wire.Coming) {
	if m.Height > pl.State().Height() && !pl.heedsWord() {
		return
	}
	// Outside the tree the wait starts afresh only if the tree has brought something since.
	if own := pl.State().Height(); p.InTree() || own > p.announcedOver || p.announced == 0 {
		p.announcedAt, p.announcedOver = pl.env.Uptime(), own
		p.headStart = comingLife
		if slices.ContainsFunc(pl.peers, func(parent *peer) bool { return parent.Follow != 0 }) { // which may keep the blocks for treeFirst
			p.headStart = node.Jitter(pl.env, treeFirst+hedgeAfter, passedOverFor)
		}
	}
	if p.announced, p.announcedBytes = m.Height, m.Bytes; m.Height <= pl.State().Height() {
		return
	}
	if m.Bytes == 0 && pl.inDepot(p) {
		pl.noteWord(p, m.Height)
	} else if p.Follow != 0 {
		pl.reportSoon()
	}
}

func (pl *puller) reportSoon() {
	if pl.comingTimer == nil {
		pl.comingTimer = pl.env.After(comingFirst, pl.reportDownload)
	}
}

// reportDownload keeps the depot waiting for as long as this machine's download lasts.
func (pl *puller) reportDownload() {
	pl.comingTimer = nil
	own, now, due := pl.State().Height(), pl.env.Uptime(), false
	for _, p := range pl.peers {
		height := max(p.announced, p.Height)
		if _, member := pl.mate(p); height <= own || p.asked && !p.turn || !p.asked && p.Follow == 0 || !pl.crosses(p) || !pl.preferred(p) && !member {
			continue
		}
		// The depot is told only of what this machine sees and does, and never of its source's word.
		if pl.flows(p) || p.asked && pl.lives(p) || p.asked && p.eager && now-p.partAskedAt < depotsWord {
			pl.comingTimer = pl.env.After(comingEvery, pl.reportDownload)
			pl.tellDepot(height, nil)
			return
		}
		due = due || now-max(p.announcedAt, p.partAskedAt) < passedOverFor
	}
	if due {
		pl.comingTimer = pl.env.After(comingFirst, pl.reportDownload)
	}
}

// progresses reports whether a frame is half here, and its bytes are still arriving.
func progresses(link node.Link) bool { return link.Arriving() && link.Silence() < stalledAfter }

// downloads reports whether a source that this node chose is in the middle of sending it something.
func (pl *puller) downloads(p *peer) bool {
	return (p.Follow != 0 || p.asked && pl.preferred(p)) && pl.flows(p)
}

// waitsToBeAsked reports whether a source has sent its mark in place of the blocks. Whatever it announces, nothing is on its way.
func (pl *puller) waitsToBeAsked(p *peer) bool { return p.Height > pl.State().Height() && !p.asked }

func (pl *puller) supplies(p *peer) bool {
	age := pl.env.Uptime() - p.announcedAt
	return pl.downloads(p) || pl.reports(p) || p.announced > pl.State().Height() && age < comingLife && p.Follow != 0 && !pl.waitsToBeAsked(p)
}

// reports reports whether a machine of the depot has lately told of a download.
func (pl *puller) reports(p *peer) bool {
	return p.announced > pl.State().Height() && pl.env.Uptime()-p.announcedAt < depotsWord && pl.inDepot(p)
}

// Supplied reports whether a download is making progress here, or the depot has been told for less than some time that one is elsewhere.
func (pl *puller) Supplied(patience time.Duration) bool {
	s := pl.supply()
	waited := pl.env.Uptime() - pl.wordSince
	return s.downloading || s.reported && waited < patience || s.expected && waited < passedOverFor
}

// Downloading reports whether this machine, or by its word another of the depot, is fetching a newer head.
func (pl *puller) Downloading() bool { return pl.supply() != supply{} || pl.toldWithin(downloadLimit) }

// LeaveToDepot is for a newcomer in a crowd. For a while it asks no signer or replica for what its parent will have.
func (st *station) LeaveToDepot() { st.depotUntil = st.env.Uptime() + downloadLimit }

func (st *station) deferred(p *peer) bool {
	return st.env.Uptime() < st.depotUntil && st.inAuthority(p) && (p.Follow == 0 || st.State().Height() == 0)
}

// A supply sums up a node's links for one pass over them.
type supply struct{ expected, reported, downloading, yielding bool }

func (pl *puller) supply() supply {
	supplied := slices.ContainsFunc(pl.peers, pl.supplies)
	if supplied || pl.lineTaken() {
		pl.noteSupply()
	}
	if !supplied {
		return supply{yielding: pl.Yielding()}
	}
	pl.suppliedAt = pl.env.Uptime()
	return supply{true, slices.ContainsFunc(pl.peers, pl.reports), slices.ContainsFunc(pl.peers, pl.downloads), pl.Yielding()}
}

// held reports whether a peer that is ahead is passed over for a download. One whose bytes are arriving here holds it for
// downloadLimit at most. Word of one does for passedOverFor, or if it is one of many for a doubtSpread more. It is then asked for a first part.
func (pl *puller) held(p *peer, s supply) bool {
	now, own := pl.env.Uptime(), pl.State().Height()
	if mate, _ := pl.mate(p); mate {
		return false // the blocks have crossed the uplink already
	}
	if p.untried && now-pl.busyAt < longestStall {
		return true // for its relief
	}
	if p.heldSince == 0 || p.heldFor <= own {
		p.heldSince, p.heldFor, p.luck, p.share = now, p.Height, pl.drawLuck(), pl.env.Rand().Float64()
	}
	waited := now - p.heldSince
	if s.yielding && pl.crosses(p) && !pl.isTop(p) {
		return true
	} else if p.hurried && p.question == nil && waited >= wordLimit { // traffic waits, and no proof is on its way
		return false
	} else if waited < downloadLimit-hedgeAfter && (s.downloading || pl.deferred(p)) {
		return true
	}
	return pl.heldByWord(p, s, waited)
}

func (pl *puller) heldByWord(p *peer, s supply, waited time.Duration) bool {
	now, own := pl.env.Uptime(), pl.State().Height()
	// The top of a depot's tree has nobody to wait for, even if it has only just come there.
	hasParent := pl.hasParent()
	if p.Follow != 0 && (!hasParent || pl.inDepot(p) || p.delivered > 0) || pl.isServer() || far(own, p.Height) && !s.reported {
		return false
	}
	// Signers have links to many machines of a large depot, and one pull serves all.
	shared := pl.inAuthority(p) && !p.Chosen && slices.ContainsFunc(pl.peers, pl.inDepot)
	waits := shared && (s.expected || now < max(p.heldSince, pl.waves.Due())+p.luck/2)
	// Many small blocks are as large as a few big ones, and nobody announces them.
	many, announced := hasParent && p.Height > own+waveBlocks/2, p.announced > own && p.announcedBytes > 0
	if waited < wordLimit {
		return waits || many && !shared || announced && (s.expected || now < max(p.announcedAt, pl.suppliedAt)+p.headStart) || p.Patient && pl.toldWithin(downloadLimit)
	}
	return pl.isOneOfMany(p) && pl.toldWithin(downloadLimit) && waited < wordLimit+pl.doubtSpread(p.share)
}

// isOneOfMany reports whether much of the depot may have such a source too. Any machine may have contacts and visitors,
// and dozens have links from signers. On a thin line even their first parts would crowd the download out.
func (pl *puller) isOneOfMany(p *peer) bool {
	own := pl.State().Height()
	huge := p.announced > own && p.announcedBytes >= hugeBytes || far(own, p.Height)
	if p.Chosen { // a rotation's link to a replica also ends when that call does
		return p.Contact || huge && !p.Standing() && pl.inAuthority(p) && pl.hasParent()
	}
	return p.Contact || p.Patient || huge || !p.Standing() && !pl.inAuthority(p)
}

// doubtSpread is how much longer word holds such a source: the longer, the later the machine's rank.
func (st *station) doubtSpread(share float64) time.Duration {
	return time.Duration(share * float64(st.rank) * float64(doubtPerRank))
}

// RankWait is how much longer than the first of its depot this machine gives the tree, so that the word of one who fetches reaches the rest in time.
func (st *station) RankWait() (wait time.Duration) {
	for rank := st.rank; rank >= FirstRanks; rank /= 8 {
		wait += rankStep
	}
	return wait
}
