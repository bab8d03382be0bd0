package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// waveEvery is the least time from one wave of blocks down the tree to the
	// next, unless that holds an authority change or a revocation with no denial. Each wave
	// costs every machine a seal check, and only the machine that joined or
	// rotated, and its peers, need its block at once. They pull it.
	waveEvery = time.Second
	// Machines already enforce a revocation whose denial went ahead. Its wave is only heraldedHaste
	// early, which still has it sealed on every machine within a second.
	heraldedHaste = 350 * time.Millisecond
	// treeFirst is how long a machine keeps a routine block that it got early
	// before it passes that on itself.
	treeFirst    = waveEvery + waveOverdue
	leadsPerWave = 2
	// maxPushBacklog is how far a follower's link may fall behind before it is
	// only told of new heads, and left to pull them.
	// Across an uplink it is maxFarBacklog, since what has been pushed cannot be taken back.
	maxPushBacklog, maxFarBacklog = 256 << 10, 4 * bulkBytes
	keepAliveTick                 = 500 * time.Millisecond
)

// A pusher passes heads down the tree.
type pusher struct {
	*station
	// released is the head of the last wave, and routine blocks wait for quietUntil.
	released   trust.Head
	lastWave   uint64 // the height of the one before
	quietUntil time.Duration
	nextWave   node.Timer
	keepAlive  node.Timer
}

// Released is SyncSummary with the head that this node last passed down the tree.
// Gossip and signs of life show it, so they do not pull a wave ahead of time.
func (ps *pusher) Released() wire.SyncSummary {
	mark := ps.SyncSummary()
	mark.Height, mark.Head = ps.released.Height, [8]byte(ps.released.Hash[:])
	return mark
}

// announce passes on a new head: at once to those that wait for it, and to the
// tree with the next wave.
func (ps *pusher) announce(from *peer, applied []trust.Applied, haste time.Duration, large bool) {
	if twin := ps.twinOf(from); twin != nil && from.Follow != 0 {
		twin.Height = max(twin.Height, ps.State().Height())
	}
	machine, wait := !ps.isServer(), ps.quietUntil-ps.env.Uptime()-haste
	if machine {
		wait = treeFirst
	}
	if haste >= waveEvery || large && !machine || wait <= 0 || applied == nil || machine && from != nil && from.Standing() {
		ps.release()
		return
	}
	ps.push(func(p *peer) bool {
		return !p.Standing() && (machine || !p.Chosen && !ps.inAuthority(p) && ps.mayLeadWave(p)) || !machine && (ps.inAuthority(p) || p.Spare && haste > 0)
	})
	if ps.nextWave != nil && haste > 0 && !machine {
		ps.nextWave.Stop()
		ps.nextWave = nil
	}
	if ps.nextWave == nil {
		ps.nextWave = ps.env.After(wait, ps.release)
	}
}

// mayLeadWave limits how often a server tells a machine of a head between waves. In a burst
// each newcomer would otherwise get a mark, and each root a seal, for every other's block.
func (ps *pusher) mayLeadWave(p *peer) bool {
	if p.ledWave != ps.quietUntil {
		p.ledWave, p.leads = ps.quietUntil, 0
	}
	p.leads++
	return p.leads <= leadsPerWave
}

// hasteOf returns how much sooner than others some blocks start a wave. It is asked before they settle their denials.
func (ps *pusher) hasteOf(applied []trust.Applied) (haste time.Duration) {
	unheralded := func(t trust.Target) bool { return !ps.denials.Blocks(t) }
	for _, block := range applied {
		for _, e := range block.Entries {
			if e.Update.Kind == trust.KindChange || e.Update.Kind == trust.KindRelease || e.Update.Revokes() && slices.ContainsFunc(e.Update.Targets, unheralded) {
				return waveEvery
			} else if e.Update.Revokes() {
				haste = heraldedHaste
			}
		}
	}
	return haste
}

// release starts a wave.
func (ps *pusher) release() {
	if ps.nextWave != nil {
		ps.nextWave.Stop()
	}
	ps.lastWave = ps.released.Height
	ps.released, ps.quietUntil, ps.nextWave = ps.State().Head(), ps.env.Uptime()+waveEvery, nil
	ps.push(func(*peer) bool { return true })
}

// push sends the chosen followers the blocks that they lack, if those are few,
// and tells the other chosen peers of the head.
func (ps *pusher) push(chosen func(*peer) bool) {
	height := ps.State().Height()
	frames := map[uint64]wire.Frame{}
	for _, p := range ps.peers {
		if p.Height >= height || p.admitted || ps.tooBusyFor(p) || !chosen(p) {
			continue
		}
		var frame wire.Frame
		if p.Follower != 0 && p.outgoing == nil && !ps.outdated(p) && replays(p.Height, height) && p.Link.Backlog() < ps.pushBacklog(p) {
			var built bool
			if frame, built = frames[p.Height]; !built && len(frames) < smallGap {
				frame = ps.pushFrame(p.Height)
				frames[p.Height] = frame
			}
		}
		// One that has missed a wave may have it coming by another way, and one that these blocks end has been replaced.
		leftToPull := len(frame) >= largeBytes && (ps.isServer() || ps.crosses(p))
		if frame == nil || len(frame) > 4*bulkBytes && !ps.inAuthority(p) && (leftToPull || p.Height < ps.lastWave || ps.isOut(p)) {
			ps.sendHave(p)
			continue
		}
		if ps.isServer() { // a machine's followers are nearly all in its depot
			ps.announceBulk(p)
		}
		p.Height = height
		ps.send(p, frame)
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

// isOut reports whether a server knows that a peer is no machine of its head.
func (st *station) isOut(p *peer) bool {
	directory := st.directory()
	return directory != nil && directory.ByIdentity(p.Link.Peer()) == nil
}

// pushFrame returns all the blocks after a height, or nil if they are too many.
func (ps *pusher) pushFrame(after uint64) wire.Frame {
	blocks := ps.blocks(after)
	if len(blocks) == 0 || blocks[len(blocks)-1].Header.Height != ps.State().Height() {
		return nil
	}
	return wire.Encode(&wire.Blocks{Blocks: blocks})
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
		if now-p.Sent > time.Duration(p.Follower)*time.Second-keepAliveTick {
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
	if frame := ps.pushFrame(p.Height); frame != nil && (len(frame) < largeBytes/2 || !ps.crosses(p)) {
		p.Height = height
		ps.send(p, frame)
	}
}
