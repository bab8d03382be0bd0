package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

const (
	// maxPushBacklog is how far a follower's link may fall behind before it is
	// only told of new heads, and left to pull them.
	// Across an uplink it is maxFarBacklog, since what has been pushed cannot be taken back.
	maxPushBacklog, maxFarBacklog = 256 << 10, 4 * bulkBytes
	keepAliveTick                 = 500 * time.Millisecond
)

// A pusher passes heads down the tree.
type pusher struct {
	*station
	pacer *wave.Pacer
	// manifestOf offers blocks in chunks.
	manifestOf func([]trust.SealedBlock) wire.Frame
	keepAlive  node.Timer
}

// Released is SyncSummary with the head that this node last passed down the tree.
// Gossip and signs of life show it, so they do not pull a wave ahead of time.
func (ps *pusher) Released() wire.SyncSummary {
	mark := ps.SyncSummary()
	released := ps.pacer.Released()
	mark.Height, mark.Head = released.Height, [8]byte(released.Hash[:])
	return mark
}

// push sends the chosen followers the blocks that they lack, if those are few,
// and tells the other chosen peers of the head.
func (ps *pusher) push(chosen func(*neighbour.Peer) bool) { ps.pushAmong(ps.peers, chosen) }

func (ps *pusher) pushOne(p *neighbour.Peer) {
	ps.pushAmong([]*peer{ps.byLink[p.Link]}, func(*neighbour.Peer) bool { return true })
}

func (ps *pusher) pushAmong(peers []*peer, chosen func(*neighbour.Peer) bool) {
	height := ps.State().Height()
	batches := map[uint64]*batch{}
	for _, p := range peers {
		if p.Height >= height || p.admitted || ps.tooBusyFor(p) || ps.knowsItIsLate(p) || !chosen(&p.Peer) {
			continue
		}
		var b *batch
		if p.Follower != 0 && !ps.outdated(p) && replays(p.Height, height) && p.Link.Backlog() < ps.pushBacklog(p) {
			if _, read := batches[p.Height]; !read && (len(batches) < smallGap || p.Roams && len(batches) < restingHeights) {
				batches[p.Height] = ps.batchAfter(p.Height)
			}
			b = batches[p.Height]
		}
		ps.pushTo(p, b)
	}
}

// knowsItIsLate reports whether a passing peer behind a full router has yet to reach the last head of which it was told.
// A late depot has hundreds of such links, and each would be told of every block.
func (ps *pusher) knowsItIsLate(p *peer) bool {
	return !p.Standing() && !ps.inAuthority(p) && p.toldHeight > p.Height && p.Link.RoundTrip() >= fullTrip
}

// A batch is all the blocks that some followers lack.
type batch struct {
	blocks []trust.SealedBlock
	// Each frame is encoded when it is first needed.
	whole, manifest wire.Frame
	// ends is nil until it is first needed: see endsIn.
	ends map[trust.PublicKey]int
}

func (b *batch) frame() wire.Frame {
	if b.whole == nil {
		b.whole = wire.Encode(&wire.Blocks{Blocks: withFewSeals(b.blocks)})
	}
	return b.whole
}

// pushTo sends a peer a batch, the batch's manifest, or only word of the head.
func (ps *pusher) pushTo(p *peer, b *batch) {
	if b != nil && ps.cutShort(p, b) {
		return
	}
	large := b != nil && needsChunks(b.blocks) && !ps.inAuthority(p) && !p.takesWhole(b.blocks)
	switch {
	// A signer follows every replica, and would get a copy from each.
	case b != nil && needsChunks(b.blocks) && ps.isSigner(p):
		ps.sendHave(p)
	// A peer that has missed a wave may have it coming by another way, and one that these blocks end has been replaced.
	case b == nil, large && (ps.pacer.Missed(&p.Peer) || ps.isOut(p)):
		ps.sendHave(p)
	case !large || !ps.isServer() && !ps.crosses(p):
		p.Height = ps.State().Height()
		ps.send(p, b.frame())
	case p.Height > 0: // as in sendBlocks
		if b.manifest == nil {
			b.manifest = ps.manifestOf(b.blocks)
		}
		ps.send(p, b.manifest)
		ps.sendHave(p)
	default:
		ps.sendHave(p)
	}
}

// replays reports whether a follower catches up from one height to another by blocks. It agrees with the answer to a pull,
// so a wave does not push the whole log to an empty machine that is fetching a checkpoint.
func replays(from, to uint64) bool {
	return from+smallGap >= to || from > 0 && from+maxReplay >= to
}

func (ps *pusher) pushBacklog(p *peer) int {
	if !ps.inAuthority(p) && (ps.isServer() || ps.crosses(p)) {
		return maxFarBacklog
	}
	return maxPushBacklog
}

func (st *station) isSigner(p *peer) bool {
	isReplica := func(c trust.Coordinator) bool { return c.Key == p.Link.Peer() }
	return st.inAuthority(p) && !slices.ContainsFunc(st.State().Authority().Coordinators, isReplica)
}

// isOut reports whether a server knows that a peer is no machine of its head.
func (st *station) isOut(p *peer) bool {
	directory := st.directory()
	return directory != nil && directory.ByIdentity(p.Link.Peer()) == nil
}

// batchAfter returns all the blocks after a height, or nil if they are too many.
func (ps *pusher) batchAfter(after uint64) *batch {
	blocks := ps.blocks(after)
	if len(blocks) == 0 || blocks[len(blocks)-1].Header.Height != ps.State().Height() {
		return nil
	}
	return &batch{blocks: blocks}
}

func (ps *pusher) adoptFollower(p *peer, seconds uint8) {
	p.Follower = seconds
	if ps.keepAlive == nil {
		ps.keepAlive = ps.env.After(keepAliveTick, ps.keepFollowersAlive)
	}
}

func (ps *pusher) keepFollowersAlive() {
	ps.keepAlive = nil
	now, mark := ps.env.Uptime(), ps.Released()
	for _, p := range ps.peers {
		if p.Follower == 0 {
			continue
		}
		ps.adoptFollower(p, p.Follower)
		if !p.Resting && now-p.Sent > time.Duration(p.Follower)*time.Second-keepAliveTick {
			ps.send(p, wire.Encode(&wire.Have{SyncSummary: mark, Follow: p.Follow}))
		}
	}
}

// Bring pushes the few blocks that the other end of a link lacks, which saves it
// the round trip of a pull. It is for a peer that cannot go on without them.
func (ps *pusher) Bring(link node.Link) {
	p, height := ps.byLink[link], ps.State().Height()
	if p == nil || p.Height >= height || p.Height+smallGap < height || ps.outdated(p) {
		return
	}
	if b := ps.batchAfter(p.Height); b != nil && (!needsChunks(b.blocks) || !ps.crosses(p)) && !ps.cutShort(p, b) {
		p.Height = height
		ps.send(p, b.frame())
	}
}
