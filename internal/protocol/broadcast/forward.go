package broadcast

import (
	"errors"
	"slices"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// Deny takes a denial from this node's own role. One that is already known or settled is no error.
func (b *Board) Deny(d *trust.Denial) error { return b.takeDenial(nil, d) }

// Take takes a denial that a peer has sent.
func (b *Board) Take(from *neighbour.Peer, d *trust.Denial) {
	l := b.links.Of(from)
	if l.forger {
		return
	}
	// Any other refusal may be down to the heads, or to what this node already holds.
	l.forger = errors.Is(errors.Join(b.takeDenial(from, d), b.takeSealed(d)), trust.ErrBadSignature)
}

// takeDenial verifies a denial, has it enforced, puts it on the links, and only then stores it.
func (b *Board) takeDenial(from *neighbour.Peer, d *trust.Denial) error {
	news, err := b.denials.Add(b.table.Verifier, d)
	if err == nil {
		b.feed.Arrived(d)
		b.noteShared(from, d, news)
	}
	if !news {
		b.decline(from, d, err)
		return err
	}
	b.enforce(d)
	b.forward(from, d)
	for _, watch := range b.onNews {
		watch(d)
	}
	b.keep(d)
	if from != nil {
		if from.Contact {
			b.feed.Hurry(from.Link) // a head that it has may void the denial
		}
		b.EvenOut(from)
	}
	return nil
}

// decline keeps a contact from waiting for this node to take what it has no use or no room for.
func (b *Board) decline(from *neighbour.Peer, d *trust.Denial, err error) {
	if from == nil || len(b.links.Of(from).lacks) == 0 {
		return
	}
	switch l := b.links.Of(from); {
	case err == nil:
		b.spend(d.ID())
	case errors.Is(err, denial.ErrNoRoom), errors.Is(err, trust.ErrSignerSuspended):
		// The node may be able to take it later, so it asks again when the denial is next offered.
		declined := nameOf(d.ID())
		l.lacks = slices.DeleteFunc(l.lacks, func(name wire.DenialName) bool { return name == declined })
	default:
		return
	}
	b.EvenOut(from)
}

// forward floods a new denial.
func (b *Board) forward(from *neighbour.Peer, d *trust.Denial) {
	frames, peers, twin := b.framesOf(d), b.table.Peers(), b.table.TwinOf(from)
	// Every signer has links into a large depot, so it sends another's denial down only one of its own.
	spares := len(peers)
	if from != nil && b.table.Server {
		spares = 1
	}
	first := b.table.Env.Rand().IntN(max(1, len(peers)))
	for i := range peers {
		p := peers[(first+i)%len(peers)]
		if p == from || p == twin || p.Patient && !b.voids(d) {
			continue
		}
		if p.Spare {
			spares--
			if spares < 0 {
				continue
			}
		}
		if b.passing(p) {
			l := b.links.Of(p)
			l.passed++
			if l.passed > fewDenials {
				continue // it has links of its own
			}
		}
		b.pass(p, frames)
	}
}

// denialFrames are a denial, and the announcement that stands for it if it is large.
type denialFrames struct{ whole, announcement wire.Frame }

func (b *Board) framesOf(d *trust.Denial) denialFrames {
	if d.Kind == trust.DenyApproved {
		return b.announcementOf(d)
	}
	return denialFrames{whole: wire.Encode(wire.Deny(d))}
}

func (b *Board) announcementOf(d *trust.Denial) denialFrames {
	whole := wire.Encode(wire.Deny(d))
	return denialFrames{whole, b.feed.Announce(d, whole)}
}

// pass is the one way in which a denial gets onto a link.
func (b *Board) pass(p *neighbour.Peer, frames denialFrames) {
	if frames.announcement == nil || b.table.Server && b.table.InAuthority(p) {
		p.Link.SendFirst(frames.whole)
	} else {
		p.Link.SendFirst(frames.announcement)
	}
}

func (b *Board) enforce(news *trust.Denial) {
	b.changedAt = b.table.Env.Uptime()
	if b.config.Denied != nil {
		b.config.Denied(news)
	}
}

// keep stores the news, if any, and has the store forget what the set has. It also takes up the denials that a head has brought into force.
func (b *Board) keep(news *trust.Denial) {
	forgotten, crowdedOut := b.denials.Forgotten(), b.denials.CrowdedOut()
	for _, id := range forgotten {
		if !slices.Contains(crowdedOut, id) {
			b.spend(id)
		}
	}
	if err := b.store.KeepDenials(news, forgotten); err != nil {
		b.config.StoreFailed(err)
	}
	for _, d := range b.denials.Promoted() {
		b.enforce(d)
		b.keep(d)
	}
}
