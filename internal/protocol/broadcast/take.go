package broadcast

import (
	"errors"
	"slices"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// An arrival is a denial, and the way in which it came.
type arrival struct {
	*trust.OldDenial
	// from is nil unless it came on a link.
	from *neighbour.Peer
	// fromParent is the datagram's own word, which anyone can forge.
	byDatagram, fromParent bool
}

// Deny takes a denial from this node's own role. One that is already known or settled is no error.
func (b *Board) Deny(d *trust.OldDenial) error { return b.takeDenial(nil, d) }

// Take takes a denial that a peer has sent.
func (b *Board) Take(from *neighbour.Peer, d *trust.OldDenial) {
	l, signer, now := b.links.Of(from), newestSigner(d), b.table.Env.Uptime()
	if now < l.doubts.until[signer] {
		return
	}
	// Any other refusal may be down to the heads, or to what this node already holds.
	l.doubts.note(signer, errors.Join(b.takeDenial(from, d), b.takeSealed(d)), d.Kind != trust.DenySingleSigner, now)
}

func (b *Board) takeDenial(from *neighbour.Peer, d *trust.OldDenial) error {
	b.TakeHeard() // those came first
	news, err := b.denials.Add(b.table.Verifier, d)
	if err == nil {
		b.feed.Arrived(d)
		b.noteShared(from, d, news)
	}
	if from != nil && errors.Is(err, trust.ErrDiscarded) {
		b.refute(from, d)
	}
	if !news {
		b.decline(from, d, err)
		return err
	}
	b.spread([]arrival{{OldDenial: d, from: from}})
	if from != nil {
		if from.Contact {
			b.feed.Hurry(from.Link) // a head that it has may void the denial
		}
		b.EvenOut(from)
	}
	return nil
}

// spread passes new denials on, has them enforced, and only then stores them. A whole depot may be waiting for the first step.
func (b *Board) spread(news []arrival) {
	b.sendDatagrams(news)
	for _, a := range news {
		b.forward(a)
	}
	for _, a := range news {
		b.enforce(a.OldDenial)
		for _, watch := range b.onNews {
			watch(a.OldDenial)
		}
	}
	b.keepAll(news)
}

func (b *Board) keepAll(news []arrival) {
	if store, sharesSyncs := b.store.(BurstStore); sharesSyncs && len(news) > 1 {
		store.KeepBurst(denialsOf(news))
		b.keep(nil)
		return
	}
	for _, a := range news {
		b.keep(a.OldDenial)
	}
}

func denialsOf(arrivals []arrival) []*trust.OldDenial {
	denials := make([]*trust.OldDenial, len(arrivals))
	for i, a := range arrivals {
		denials[i] = a.OldDenial
	}
	return denials
}

// decline keeps a contact from waiting for this node to take what it has no use or no room for.
func (b *Board) decline(from *neighbour.Peer, d *trust.OldDenial, err error) {
	if from == nil || len(b.links.Of(from).lacks) == 0 {
		return
	}
	switch l := b.links.Of(from); {
	case err == nil:
		b.spend(d.ID())
	case errors.Is(err, denial.ErrNoRoom), errors.Is(err, trust.ErrSignerSuspended), errors.Is(err, trust.ErrDiscarded):
		// The node may be able to take it later, so it asks again when the denial is next offered.
		declined := nameOf(d.ID())
		l.lacks = slices.DeleteFunc(l.lacks, func(name wire.DenialName) bool { return name == declined })
	default:
		return
	}
	b.EvenOut(from)
}

func (b *Board) enforce(news *trust.OldDenial) {
	b.changedAt = b.table.Env.Uptime()
	if b.config.Denied != nil {
		b.config.Denied(news)
	}
}

// keep stores the news, if any, and has the store forget what the set has. It also takes up the denials that a head has brought into force.
func (b *Board) keep(news *trust.OldDenial) {
	forgotten, crowdedOut := b.denials.Forgotten(), b.denials.CrowdedOut()
	for _, id := range forgotten {
		if !slices.Contains(crowdedOut, id) {
			b.spend(id)
		}
	}
	if store, isLazy := b.store.(LazyStore); isLazy && len(crowdedOut) > 0 {
		store.EraseDenials(crowdedOut)
	}
	if err := b.store.KeepDenials(news, forgotten); err != nil {
		b.config.StoreFailed(err)
	}
	for _, d := range b.denials.Promoted() {
		b.enforce(d)
		b.keep(d)
	}
}
