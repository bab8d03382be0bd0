package monitor

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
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
func (w *Witness) Shown() *Shown { return w.shown }

// Lost is Shown, once nobody has had the next block for some time.
func (w *Witness) Lost() *Shown {
	if w.table.Env.Uptime()-w.stuckSince < lostAfter {
		return nil
	}
	return w.shown
}

// Disown forgets the shown head, if that has turned out to be on another branch.
func (w *Witness) Disown() {
	if w.shown != nil && w.config.Disowned(nil, &w.shown.Trail) {
		w.shown = nil
	}
}

// furthest is the highest head that is known to be sealed.
func (w *Witness) furthest() *trust.Trail {
	if w.shown != nil {
		return &w.shown.Trail
	}
	return &w.table.State().Trail
}

// AskCheckpoints asks a peer that claims more, and gave a server no blocks, for its checkpoints.
func (w *Witness) AskCheckpoints(p *neighbour.Peer, after uint64) {
	if w.table.Server && p.Height > w.furthest().Height() {
		w.table.Send(p, wire.Encode(&wire.Pull{After: after, Mode: wire.PullCheckpoints}))
	}
}

// OnCheckpoints takes checkpoints on a server, whether or not it asked for them.
func (w *Witness) OnCheckpoints(p *neighbour.Peer, m *wire.Checkpoints) {
	if w.table.Env.Uptime() < w.links.Of(p).doubtedUntil || len(m.Checkpoints) == 0 {
		return
	}
	if m.More {
		w.AskCheckpoints(p, m.Checkpoints[len(m.Checkpoints)-1].Header.Height)
	}
	base := w.furthest()
	first := slices.IndexFunc(m.Checkpoints, func(k trust.Checkpoint) bool { return k.Header.Height > base.Height() })
	if first < 0 {
		w.OnWitness(&m.Checkpoints[len(m.Checkpoints)-1].SealedHeader)
		return
	}
	trail, err := base.Follow(w.table.Verifier, m.Checkpoints[first:])
	if err != nil {
		trail, err = base.Branch(w.table.Verifier, m.Checkpoints) // it may supersede this server's branch
	}
	if err != nil || !base.Allows(&trail) || w.config.Disowned(p, &trail) {
		w.links.Of(p).doubtedUntil = w.table.Env.Uptime() + doubtFor
		w.config.ShowBranch(p)
		w.compareEpochs(m.Checkpoints)
		return
	}
	if removedBelow(&trail, p.Link.Peer()) {
		w.links.Of(p).doubtedUntil = w.table.Env.Uptime() + doubtFor
		return
	}
	if w.shown == nil {
		w.stuckSince = w.table.Env.Uptime()
		w.table.Env.Log().Warn("shown a sealed head above this server's", "height", trail.Height(), "own", w.table.State().Height(), "by", p.Link.Remote())
	}
	w.shown = &Shown{trail, !w.table.State().Precedes(&trail)}
	for _, other := range w.table.Peers() {
		if other != p {
			w.PassShown(other)
		}
	}
	if w.config.Outrun != nil {
		w.config.Outrun()
	}
}

// removedBelow reports whether a key is that of a signer which was removed before a trail's head. It may read neither
// that head's block nor its roster, so a server that took the head from it could neither catch up nor recover.
func removedBelow(trail *trust.Trail, key trust.PublicKey) bool {
	before := trail.Back(trail.Height() - 1)
	_, wasSigner := before.Authority().Find(key)
	return wasSigner && !before.Authority().Lists(key)
}

// compareEpochs looks for a fork at the first of some checkpoints that opened no epoch of ours.
func (w *Witness) compareEpochs(checkpoints []trust.Checkpoint) {
	for i := range checkpoints {
		if theirs := &checkpoints[i]; !w.table.State().Opens(theirs) {
			w.OnWitness(&theirs.SealedHeader)
			return
		}
	}
}

// PassShown tells another server of the shown head. A server follows only servers.
func (w *Witness) PassShown(p *neighbour.Peer) {
	if w.shown == nil || p.Follow == 0 && !w.table.InAuthority(p) {
		return
	}
	for after := uint64(0); after < w.shown.Height(); {
		batch := wire.CheckpointsAfter(&w.shown.Trail, after)
		after, batch.More = batch.Checkpoints[len(batch.Checkpoints)-1].Header.Height, false
		w.table.Send(p, wire.Encode(batch))
	}
}

// GainOnShown follows each new head. The one that reaches the shown head must agree with it.
// A log that catches up along another branch will never have that head's blocks, and needs none of them.
func (w *Witness) GainOnShown() {
	w.stuckSince = w.table.Env.Uptime()
	if w.shown == nil {
		return
	}
	if own := w.table.State(); own.Height() < w.shown.Height() && own.Allows(&w.shown.Trail) {
		w.shown.Superseding = !own.Precedes(&w.shown.Trail)
	} else {
		reached := &w.shown.SealedHeader
		w.shown = nil
		w.OnWitness(reached)
	}
}
