package broadcast

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// denialsSettle is how long after a change two nodes' denials may differ only because some are on their way.
const denialsSettle = time.Second

// fewDenials cost a link less than its handshake.
const fewDenials = 4

// A telling is the occasion on which a peer was last sent every open denial. It gets
// all news after that, so it lacks one only if it could not take it at the time.
type telling struct {
	done bool
	// behind says that it had yet to reach our epoch, and may not have known the signers.
	behind       bool
	ours, theirs [8]byte
	// epoch is there because a node takes more in a new epoch, without any change of its digest.
	epoch uint32
}

// passing reports whether a link is no part of the overlay, nor a server's own.
func (b *Board) passing(p *neighbour.Peer) bool {
	return !p.Standing() && (!b.table.Server || !p.Chosen && !b.table.InAuthority(p))
}

func isRemoval(d trust.Denial) bool {
	if old, isOld := d.(*trust.OldDenial); isOld {
		return old.Change != nil
	}
	_, is := d.(*trust.Removal)
	return is
}

// putOff reports whether a link is only offered the names of many denials. Marks differ anyway between two heads, and while denials keep
// coming. Each passing link would carry all that are open, and they are many just when the fleet is in trouble. It gets only the removals.
// A node that is behind holds those that the other's head has settled.
func (b *Board) putOff(p *neighbour.Peer, theirs wire.SyncSummary) bool {
	l := b.links.Of(p)
	own := b.table.State().Height()
	unsettled := theirs.Height != own || b.table.Env.Uptime()-b.changedAt < 2*denialsSettle
	if l.told.done || b.denials.Len() <= fewDenials || theirs.Height <= own && !p.Contact && (!b.passing(p) || !unsettled) {
		return false
	}
	if !l.toldRemovals {
		l.toldRemovals = true
		for _, d := range b.denials.Open() {
			if isRemoval(d) {
				b.pass(p, b.framesOf(d))
			}
		}
	}
	if !l.offered && theirs.Denials != b.denials.Digest() && !b.listWaits(p) {
		b.offer(p)
	}
	return true
}

// compareDenials tells a peer all that are open if its mark is the first to differ. It tells it again
// once it has reached our epoch, and once for each difference that lasts. So two nodes that have no
// room for each other's denials fall silent until one of them changes.
func (b *Board) compareDenials(p *neighbour.Peer, theirs wire.SyncSummary) {
	l := b.links.Of(p)
	if !p.Attached() {
		return
	}
	if b.putOff(p, theirs) {
		return
	}
	state, last := b.table.Sight(), l.told
	now := telling{true, max(theirs.Height, p.Ahead) < state.Opened().Header.Height, b.denials.Digest(), theirs.Denials, state.Authority().Epoch}
	lasting := now != last && theirs.Height == state.Height() && b.table.Env.Uptime()-b.changedAt >= denialsSettle
	switch {
	case now.ours == now.theirs:
		l.told = now
	case !last.done, last.behind && !now.behind, lasting:
		l.told = now
		if open := b.denials.Open(); len(open) > maxPressed { // a peer that is working through a flood differs again and again, and lacks few
			b.offer(p)
		} else {
			for _, d := range open {
				b.pass(p, b.framesOf(d))
			}
		}
		if last.done {
			b.feed.ShowSummary(p) // for it to do the same
		}
	}
}
