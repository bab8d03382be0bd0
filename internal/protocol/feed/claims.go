package feed

import (
	"math"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

// A peer that is ahead is described to the scheduler as a claim. Many machines of a depot may hold such claims at once,
// so each gives the tree a short grace first. The grace depends on what the link is for, and on whether the peer
// itself has said that its blocks are large. It never depends on what a third node says.

// A claim is what is known of one peer's lead.
type claim struct {
	// aheadSince is when the peer was found to be at aheadAt, which this node has yet to reach, or zero.
	aheadAt    uint64
	aheadSince time.Duration
	// luck is drawn at that time: see drawLuck.
	luck float64
	// largeUpTo is the height up to which the peer has said that its blocks are large, and toldLarge what this node has said to it.
	largeUpTo, toldLarge uint64
}

// drawLuck returns a share of a wait that is seldom small. Of many machines that each draw one, the first is then well ahead of the rest.
func (st *station) drawLuck() float64 { return math.Cbrt(st.env.Rand().Float64()) }

func scaled(d time.Duration, share float64) time.Duration { return time.Duration(float64(d) * share) }

// noteBulk reports whether new blocks are large.
func (st *station) noteBulk(applied []trust.Applied) bool {
	size := 0
	for i := range applied {
		size += len(applied[i].Body)
	}
	if size > bulkBytes {
		st.bulk, st.bulkUntil = wire.Coming{Height: st.State().Height(), Bytes: uint32(size)}, st.env.Uptime()+fetch.Limit
	}
	return size > bulkBytes
}

// announceBulk goes before whatever tells a peer of the head.
func (st *station) announceBulk(p *peer) {
	if !p.Lazy && max(p.Height, p.toldLarge) < st.bulk.Height && st.env.Uptime() < st.bulkUntil {
		p.toldLarge = st.bulk.Height
		st.send(p, wire.Encode(&st.bulk))
	}
}

// owes reports whether a peer has been asked for a newer head, and since when it has been silent about that.
func (st *station) owes(p *peer) (heardAt time.Duration, owes bool) {
	if p.offer != nil {
		return st.plan.Owes(p)
	}
	return p.askedAt, p.asked
}

func (pl *puller) noteAhead(p *peer) {
	if p.aheadSince == 0 || p.aheadAt <= pl.State().Height() {
		p.aheadSince, p.aheadAt, p.luck = pl.env.Uptime(), p.Height, pl.drawLuck()
	}
}

// A tree says what links a machine has in its depot. One pull works each out once at most, since a relay may have hundreds of claims among thousands of links.
type tree struct{ leadsUp, inDepot, hasParent func() bool }

func (st *station) tree() tree {
	has := func(is func(*peer) bool) func() bool {
		return sync.OnceValue(func() bool { return slices.ContainsFunc(st.settled, is) })
	}
	return tree{has(func(up *peer) bool { return up.Marked && st.leadsUp(up) }), has(st.inDepot), sync.OnceValue(st.hasParent)}
}

// claimOf describes a peer that is ahead.
func (pl *puller) claimOf(p *peer, tree tree) fetch.Claim[*peer] {
	now, own := pl.env.Uptime(), pl.State().Height()
	pl.noteAhead(p)
	c := fetch.Claim[*peer]{
		Source: p, Way: pl.wayOf(p), Preferred: pl.preferred(p), Since: max(p.aheadSince, p.askedAt), Failures: p.failures, Delivered: p.delivered,
		Dear: p.jump != nil && p.jump.blocks > 0 || pl.evidence != nil && far(own, p.Height),
	}
	c.AskedAt, c.Asked = pl.owes(p)
	c.NotBefore = max(p.restUntil, p.pullAt, pl.graceEnd(p, c.Way, tree))
	if far(own, p.Height) {
		c.NotBefore = max(c.NotBefore, pl.fillAt)
	}
	if pl.leftToTree(p) || pl.deferred(p) {
		c.NotBefore = max(c.NotBefore, now+fetch.Hedge)
	}
	return c
}

// graceEnd returns until when a peer outside the depot is not asked, although no download is known.
func (pl *puller) graceEnd(p *peer, way fetch.Way, tree tree) time.Duration {
	if way != fetch.Standby {
		return 0
	}
	// Many small blocks are as large as a few big ones, and nobody announces them.
	own := pl.State().Height()
	many := p.Height > own+waveBlocks/2 && tree.leadsUp()
	if many || p.largeUpTo > own && !far(own, p.Height) {
		return max(p.aheadSince, pl.fillAt) + standbyGrace(p, p.luck, tree.hasParent)
	}
	// Signers have links to many machines of a large depot, and one pull serves all.
	if pl.inAuthority(p) && !p.Chosen && !far(own, p.Height) && tree.inDepot() {
		return min(max(p.aheadSince, pl.waves.Due())+scaled(wave.TreeFirst, p.luck), p.aheadSince+longestGrace)
	}
	return 0
}

// standbyGrace is how long the top of the tree gets to start on something large. The depot's second root is the first to step in.
func standbyGrace(p *peer, luck float64, hasParent func() bool) time.Duration {
	const others = 3 * fetch.Hedge
	switch {
	case p.Follow != 0:
		return fetch.Hedge
	case !hasParent():
		return others
	}
	return others + scaled(longestGrace-others, luck)
}

// AwaitWave returns how long the tree may yet take to bring a height with its next wave.
// It is zero if that wave is overdue or would pass a resting machine by, or the height is not a little ahead.
func (pl *puller) AwaitWave(height uint64) time.Duration {
	if pl.freshness.Resting() {
		return 0
	}
	return pl.waves.Await(height)
}

// leftToTree reports whether a patient link's head can wait: for the standing links,
// or for a source that has a whole roster to give. Each contact of a depot that is late
// would otherwise fetch the same, and a busy peer would serve it to each of its callers.
func (pl *puller) leftToTree(p *peer) bool {
	now, own := pl.env.Uptime(), pl.State().Height()
	if !p.Patient && (p.Ahead == 0 || p.InTree() || !p.hurried) {
		return false
	}
	if p.Patient && pl.AwaitWave(p.Height) > 0 {
		return true
	}
	if p.Height > own+maxReplay {
		return slices.ContainsFunc(pl.settled, func(source *peer) bool {
			return source.Follow != 0 && source.failures == 0 && (source.Height > own+maxReplay || now-source.since < fetch.Patience)
		})
	}
	few := p.quick && p.Height <= own+smallGap
	until := p.aheadSince + scaled(wave.TreeFirst, 1+p.luck) + pl.plan.Slack
	return p.Patient && !few && now < until && slices.ContainsFunc(pl.settled, func(source *peer) bool { return source.Follow != 0 && source.Marked })
}
