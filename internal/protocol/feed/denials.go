package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// denialsSettle is how long after a change two nodes' denials may differ only because some are on their way.
const denialsSettle = time.Second

// fewDenials cost a link less than its handshake.
const fewDenials = 4

// A board takes denials. It verifies each, has it enforced, puts it on every link, and only then stores it.
type board struct {
	*station
	// hurry pulls what a link has.
	hurry         func(node.Link)
	yields        func(*peer) bool
	changedAt     time.Duration
	announcements map[trust.Hash]*announcement
	announced     map[trust.Hash]announced
	onNews        []func(*trust.Denial)
	named         inventory
	spent         []wire.DenialName
	// unconfirmed are the denials that no other node is known to hold.
	unconfirmed map[trust.Hash]bool
}

// A telling is the occasion on which a peer was last sent every open denial. It gets
// all news after that, so it lacks one only if it could not take it at the time.
type telling struct {
	done bool
	// behind says that it had yet to reach our epoch, and may not have known the signers.
	behind       bool
	ours, theirs [8]byte
	// epoch is there because a refill makes room on a node without changing its digest.
	epoch uint32
}

// Deny takes a denial from this node's own role. One that is already known or settled is no error.
func (b *board) Deny(d *trust.Denial) error { return b.takeDenial(nil, d) }

// WatchDenials calls news with each new denial, once it is on the links.
func (b *board) WatchDenials(news func(*trust.Denial)) { b.onNews = append(b.onNews, news) }

func (b *board) onDenial(from *peer, d *trust.Denial) {
	if from.forger {
		return
	}
	// Any other refusal may be down to the heads, or to what this node already holds.
	from.forger = errors.Is(errors.Join(b.takeDenial(from, d), b.takeSealed(d)), trust.ErrBadSignature)
}

func (b *board) takeDenial(from *peer, d *trust.Denial) error {
	news, err := b.denials.Add(b.verifier, d)
	if err == nil {
		b.arrived(d)
		b.noteShared(from, d, news)
	}
	if !news {
		// A contact must not wait for this node to take what it has no use or no room for.
		declined := err == nil || errors.Is(err, denial.ErrNoRoom) || errors.Is(err, trust.ErrSignerSuspended)
		if declined && from != nil && len(from.lacks) > 0 {
			b.spend(d.ID())
			b.evenOut(from)
		}
		return err
	}
	b.enforce(d)
	frames := b.framesOf(d)
	twin := b.twinOf(from)
	// Every signer has links into a large depot, so it sends another's denial down only one of its own.
	spares := len(b.peers)
	if from != nil && b.isServer() {
		spares = 1
	}
	first := b.env.Rand().IntN(max(1, len(b.peers)))
	for i := range b.peers {
		p := b.peers[(first+i)%len(b.peers)]
		if p == from || p == twin || p.Patient && !b.voids(d) {
			continue
		}
		if p.Spare {
			if spares--; spares < 0 {
				continue
			}
		}
		if b.passing(p) {
			if p.passed++; p.passed > fewDenials {
				continue // it has links of its own
			}
		}
		b.pass(p, frames)
	}
	for _, watch := range b.onNews {
		watch(d)
	}
	b.keep(d)
	if from != nil {
		if from.Contact {
			b.hurry(from.Link) // a head that it has may void the denial
		}
		b.evenOut(from)
	}
	return nil
}

func (b *board) enforce(news *trust.Denial) {
	if b.changedAt = b.env.Uptime(); b.config.Denied != nil {
		b.config.Denied(news)
	}
}

// keep stores the news, if any, and has the store forget what the set has. It also takes up the denials that a head has brought into force.
func (b *board) keep(news *trust.Denial) {
	forgotten := b.denials.Forgotten()
	for _, id := range forgotten {
		b.spend(id)
	}
	if err := b.store.KeepDenials(news, forgotten); err != nil {
		b.storeFailed(err)
	}
	for _, d := range b.denials.Promoted() {
		b.enforce(d)
		b.keep(d)
	}
}

// RestoreDenials puts back denials that this node verified and stored earlier.
func (b *board) RestoreDenials(denials []*trust.Denial) {
	b.denials.Restore(denials)
	b.enforce(nil)
	b.keep(nil)
}

// Greeted marks a link as a contact, which is Patient at both ends.
func (b *board) Greeted(link node.Link) {
	p := b.peer(link)
	p.Contact, p.Patient = true, true
	b.evenOut(p)
}

// Admitted notes that a contact has let the other end in. That holds until Hurry.
func (b *board) Admitted(link node.Link) {
	p := b.peer(link)
	p.admitted, p.Patient, p.hurried = true, p.Contact, false
	b.noteMet(p)
}

// passing reports whether a link is no part of the overlay, nor a server's own.
func (b *board) passing(p *peer) bool {
	return !p.Standing() && (!b.isServer() || !p.Chosen && !b.inAuthority(p))
}

// voids reports whether a denial stops a signer's own: a release, or a removal as stolen.
func (b *board) voids(d *trust.Denial) bool {
	return d.Kind == trust.DenyRelease || d.Kind == trust.DenyRemoval && slices.ContainsFunc(b.State().Authority().ActiveIDs(), func(id trust.SignerID) bool {
		return d.Removes(id) != nil && d.Removes(id).Stolen
	})
}

// putOff reports whether a link is only offered the names of many denials. Marks differ anyway between two heads, and while denials keep
// coming. Each passing link would carry all that are open, and they are many just when the fleet is in trouble. It gets only what can void one.
// A node that is behind holds those that the other's head has settled.
func (b *board) putOff(p *peer, theirs wire.SyncSummary) bool {
	own := b.State().Height()
	unsettled := theirs.Height != own || b.env.Uptime()-b.changedAt < 2*denialsSettle
	if p.told.done || b.denials.Len() <= fewDenials || theirs.Height <= own && !p.Contact && (!b.passing(p) || !unsettled) {
		return false
	}
	if !p.toldRemovals {
		p.toldRemovals = true
		for _, d := range b.denials.Open() {
			if b.voids(d) {
				b.pass(p, b.framesOf(d))
			}
		}
	}
	if !p.offered && theirs.Denials != b.denials.Digest() && !b.listWaits(p) {
		b.offer(p)
	}
	return true
}

// compareDenials tells a peer all that are open if its mark is the first to differ. It tells it again
// once it has reached our epoch, and once for each difference that lasts. So two nodes that have no
// room for each other's denials fall silent until one of them changes.
func (b *board) compareDenials(p *peer, theirs wire.SyncSummary) {
	if b.byLink[p.Link] != p {
		return
	}
	if b.putOff(p, theirs) {
		return
	}
	state, last := b.Sight(), p.told
	now := telling{true, max(theirs.Height, p.Ahead) < state.Epochs[len(state.Epochs)-1].Header.Height, b.denials.Digest(), theirs.Denials, state.Authority().Epoch}
	lasting := now != last && theirs.Height == state.Height() && b.env.Uptime()-b.changedAt >= denialsSettle
	switch {
	case now.ours == now.theirs:
		p.told = now
	case !last.done, last.behind && !now.behind, lasting:
		p.told = now
		for _, d := range b.denials.Open() {
			b.pass(p, b.framesOf(d))
		}
		if last.done {
			b.sendHave(p) // for it to do the same
		}
	}
}
