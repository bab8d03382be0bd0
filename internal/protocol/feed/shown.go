package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// lostAfter is how long a server finds no block toward a shown head before it calls them lost.
const lostAfter = 5 * time.Second

// Shown is a sealed head above a server's own, whose blocks the sender could not
// give. A claim proves nothing, but this proves that the server is behind.
type Shown struct {
	trust.Trail
	// Rival says that it is dated before the server's lower head, and so is probably on another chain.
	Rival bool
}

type outrun struct {
	shown *Shown
	// stuckSince is when the server fell behind, or last got a block.
	stuckSince time.Duration
}

// Shown returns the highest sealed head that this server has been shown above its own, or nil.
func (f *Feed) Shown() *Shown { return f.shown }

// Lost is Shown, once nobody has had the next block for some time.
func (f *Feed) Lost() *Shown {
	if f.env.Uptime()-f.stuckSince < lostAfter {
		return nil
	}
	return f.shown
}

func (f *Feed) isServer() bool {
	_, machine := f.store.(Jumper)
	return !machine
}

// furthest is the highest head that is known to be sealed.
func (f *Feed) furthest() *trust.Trail {
	if f.shown != nil {
		return &f.shown.Trail
	}
	return &f.State().Trail
}

// askProof asks a peer that claims more, and gave a server no blocks, for its checkpoints.
func (f *Feed) askProof(p *peer, after uint64) {
	if f.isServer() && p.height > f.furthest().Height() {
		f.send(p, wire.Encode(&wire.Pull{After: after, Mode: wire.PullCheckpoints}))
	}
}

// onProof takes checkpoints on a server, whether or not it asked for them.
func (f *Feed) onProof(p *peer, m *wire.Checkpoints) {
	if f.env.Uptime() < p.doubtedUntil || len(m.Checkpoints) == 0 {
		return
	}
	if m.More {
		f.askProof(p, m.Checkpoints[len(m.Checkpoints)-1].Header.Height)
	}
	base := f.furthest()
	first := slices.IndexFunc(m.Checkpoints, func(k trust.Checkpoint) bool { return k.Header.Height > base.Height() })
	if first < 0 {
		return
	}
	trail, err := base.Follow(f.verifier, m.Checkpoints[first:])
	if err != nil {
		p.doubtedUntil = f.env.Uptime() + maxRest
		f.compareEpochs(m.Checkpoints)
		return
	}
	if f.shown == nil {
		f.stuckSince = f.env.Uptime()
		f.env.Log().Warn("shown a sealed head above this server's", "height", trail.Height(), "own", f.State().Height(), "by", p.link.Remote())
	}
	f.shown = &Shown{trail, trail.Header.Time < f.State().Header.Time}
	for _, other := range f.peers {
		if other != p {
			f.passShown(other)
		}
	}
	if f.config.Outrun != nil {
		f.config.Outrun()
	}
}

// compareEpochs looks for a fork at the first of some checkpoints that opened no epoch of ours.
func (f *Feed) compareEpochs(checkpoints []trust.Checkpoint) {
	for i := range checkpoints {
		theirs := &checkpoints[i]
		if !slices.ContainsFunc(f.State().Epochs, func(ours trust.Checkpoint) bool { return ours.Header == theirs.Header }) {
			f.onWitness(&theirs.SealedHeader)
			return
		}
	}
}

// passShown tells another server of the shown head. A server follows only servers.
func (f *Feed) passShown(p *peer) {
	if f.shown == nil || p.follow == 0 && !f.inAuthority(p) {
		return
	}
	for after := uint64(0); after < f.shown.Height(); {
		batch := CheckpointsAfter(&f.shown.Trail, after)
		after, batch.More = batch.Checkpoints[len(batch.Checkpoints)-1].Header.Height, false
		f.send(p, wire.Encode(batch))
	}
}

// gainOnShown follows each new head. The one that reaches the shown head must agree with it.
func (f *Feed) gainOnShown() {
	if f.stuckSince = f.env.Uptime(); f.shown != nil && f.shown.Height() <= f.State().Height() {
		reached := &f.shown.SealedHeader
		f.shown = nil
		f.onWitness(reached)
	}
}
