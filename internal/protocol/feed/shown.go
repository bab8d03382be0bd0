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
	// Superseding says that it is on another branch, which has superseded the server's own.
	Superseding bool
}

// Shown returns the highest sealed head that this server has been shown above its own, or nil.
func (w *witness) Shown() *Shown { return w.shown }

// Lost is Shown, once nobody has had the next block for some time.
func (w *witness) Lost() *Shown {
	if w.env.Uptime()-w.stuckSince < lostAfter {
		return nil
	}
	return w.shown
}

// furthest is the highest head that is known to be sealed.
func (w *witness) furthest() *trust.Trail {
	if w.shown != nil {
		return &w.shown.Trail
	}
	return &w.State().Trail
}

// askProof asks a peer that claims more, and gave a server no blocks, for its checkpoints.
func (w *witness) askProof(p *peer, after uint64) {
	if w.isServer() && p.Height > w.furthest().Height() {
		w.send(p, wire.Encode(&wire.Pull{After: after, Mode: wire.PullCheckpoints}))
	}
}

// onProof takes checkpoints on a server, whether or not it asked for them.
func (w *witness) onProof(p *peer, m *wire.Checkpoints) {
	if w.env.Uptime() < p.doubtedUntil || len(m.Checkpoints) == 0 {
		return
	}
	if m.More {
		w.askProof(p, m.Checkpoints[len(m.Checkpoints)-1].Header.Height)
	}
	base := w.furthest()
	first := slices.IndexFunc(m.Checkpoints, func(k trust.Checkpoint) bool { return k.Header.Height > base.Height() })
	if first < 0 {
		w.onWitness(&m.Checkpoints[len(m.Checkpoints)-1].SealedHeader)
		return
	}
	trail, err := base.Follow(w.verifier, m.Checkpoints[first:])
	if err != nil {
		trail, err = base.Branch(w.verifier, m.Checkpoints) // it may supersede this server's branch
	}
	if err != nil || !base.YieldsTo(&trail) {
		p.doubtedUntil = w.env.Uptime() + maxRest
		w.showBranch(p)
		w.compareEpochs(m.Checkpoints)
		return
	}
	if w.shown == nil {
		w.stuckSince = w.env.Uptime()
		w.env.Log().Warn("shown a sealed head above this server's", "height", trail.Height(), "own", w.State().Height(), "by", p.Link.Remote())
	}
	w.shown = &Shown{trail, !w.State().Precedes(&trail)}
	for _, other := range w.peers {
		if other != p {
			w.passShown(other)
		}
	}
	if w.config.Outrun != nil {
		w.config.Outrun()
	}
}

// compareEpochs looks for a fork at the first of some checkpoints that opened no epoch of ours.
func (w *witness) compareEpochs(checkpoints []trust.Checkpoint) {
	for i := range checkpoints {
		theirs := &checkpoints[i]
		if !slices.ContainsFunc(w.State().Epochs, func(ours trust.Checkpoint) bool { return ours.Header == theirs.Header }) {
			w.onWitness(&theirs.SealedHeader)
			return
		}
	}
}

// passShown tells another server of the shown head. A server follows only servers.
func (w *witness) passShown(p *peer) {
	if w.shown == nil || p.Follow == 0 && !w.inAuthority(p) {
		return
	}
	for after := uint64(0); after < w.shown.Height(); {
		batch := CheckpointsAfter(&w.shown.Trail, after)
		after, batch.More = batch.Checkpoints[len(batch.Checkpoints)-1].Header.Height, false
		w.send(p, wire.Encode(batch))
	}
}

// gainOnShown follows each new head. The one that reaches the shown head must agree with it.
func (w *witness) gainOnShown() {
	if w.stuckSince = w.env.Uptime(); w.shown != nil && w.shown.Height() <= w.State().Height() {
		reached := &w.shown.SealedHeader
		w.shown = nil
		w.onWitness(reached)
	}
}
