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
	// next, unless that holds a revocation or an authority change. Each wave
	// costs every machine a seal check, and only the machine that joined or
	// rotated, and its peers, need its block at once. They pull it.
	waveEvery = time.Second
	// treeFirst is how long a machine keeps a routine block that it got early
	// before it passes that on itself.
	treeFirst = waveEvery + waveOverdue
	// maxPushBacklog is how far a follower's link may fall behind before it is
	// only told of new heads, and left to pull them.
	maxPushBacklog = 256 << 10
	keepAliveTick  = 500 * time.Millisecond
)

// pusher is the feed's state as a node in the tree.
type pusher struct {
	// released is the head of the last wave, and routine blocks wait for quietUntil.
	released   trust.Head
	quietUntil time.Duration
	nextWave   node.Timer
	keepAlive  node.Timer
}

// Released is Mark with the head that this node last passed down the tree.
// Gossip and signs of life show it, so they do not pull a wave ahead of time.
func (f *Feed) Released() wire.Mark {
	mark := f.Mark()
	mark.Height, mark.Head = f.released.Height, [8]byte(f.released.Hash[:])
	return mark
}

func (p *peer) inTree() bool { return p.follow != 0 || p.follower != 0 }

// announce passes on a new head: at once to those that wait for it, and to the
// tree with the next wave.
func (f *Feed) announce(from *peer, applied []trust.Applied) {
	_, machine := f.store.(Jumper)
	wait, large := f.quietUntil-f.env.Uptime(), f.noteBulk(applied)
	if machine {
		wait = treeFirst
	}
	if slices.ContainsFunc(applied, isUrgent) || large && !machine || wait <= 0 || applied == nil || machine && from != nil && from.inTree() {
		f.release()
		return
	}
	f.push(func(p *peer) bool { return !p.inTree() || !machine && f.inAuthority(p) })
	if f.nextWave == nil {
		f.nextWave = f.env.After(wait, f.release)
	}
}

func isUrgent(block trust.Applied) bool {
	return slices.ContainsFunc(block.Entries, func(e trust.Entry) bool {
		return e.Update.Kind == trust.KindRevoke || e.Update.Kind == trust.KindChange
	})
}

// inAuthority reports whether a peer is a current signer or replica.
func (f *Feed) inAuthority(p *peer) bool { return f.State().Authority().Lists(p.link.Peer()) }

// release starts a wave.
func (f *Feed) release() {
	if f.nextWave != nil {
		f.nextWave.Stop()
	}
	f.released, f.quietUntil, f.nextWave = f.State().Head(), f.env.Uptime()+waveEvery, nil
	f.push(func(*peer) bool { return true })
}

// push sends the chosen followers the blocks that they lack, if those are few,
// and tells the other chosen peers of the head.
func (f *Feed) push(chosen func(*peer) bool) {
	height := f.State().Height()
	frames := map[uint64]wire.Frame{}
	for _, p := range f.peers {
		if p.height >= height || !chosen(p) {
			continue
		}
		var frame wire.Frame
		if p.follower != 0 && p.height+maxReplay >= height && p.link.Backlog() < maxPushBacklog {
			var built bool
			if frame, built = frames[p.height]; !built && len(frames) < smallGap {
				frame = f.pushFrame(p.height)
				frames[p.height] = frame
			}
		}
		if frame == nil {
			f.sendHave(p)
			continue
		}
		p.height = height
		f.send(p, frame)
	}
}

// pushFrame returns all the blocks after a height, or nil if they are too many.
func (f *Feed) pushFrame(after uint64) wire.Frame {
	blocks := f.blocks(after)
	if len(blocks) == 0 || blocks[len(blocks)-1].Header.Height != f.State().Height() {
		return nil
	}
	return wire.Encode(&wire.Blocks{Blocks: blocks})
}

// blocks reads a batch, without the seals that replaying it does not need.
func (f *Feed) blocks(after uint64) []trust.SealedBlock {
	blocks, err := f.store.Blocks(after, maxBatchBytes)
	if err != nil {
		f.storeFailed(err)
		return nil
	}
	blocks = slices.Clone(blocks)
	for i := 1; i < len(blocks); i++ {
		if blocks[i].Header.Epoch == blocks[i-1].Header.Epoch {
			blocks[i-1].Seal = trust.Certificate{}
		}
	}
	return blocks
}

func (f *Feed) adoptFollower(p *peer, seconds uint8) {
	p.follower = seconds
	if f.keepAlive == nil {
		f.keepAlive = f.env.After(keepAliveTick, f.keepFollowersAlive)
	}
}

func (f *Feed) keepFollowersAlive() {
	f.keepAlive = nil
	now, mark := f.env.Uptime(), f.Released()
	for _, p := range f.peers {
		if p.follower == 0 {
			continue
		}
		f.adoptFollower(p, p.follower)
		if now-p.sent > time.Duration(p.follower)*time.Second-keepAliveTick {
			f.send(p, wire.Encode(&wire.Have{Mark: mark, Follow: p.follow}))
		}
	}
}
