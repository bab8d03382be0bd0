package broadcast

import (
	"errors"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// An arrival is a denial, and the way in which it came.
type arrival struct {
	trust.Denial
	// from is nil unless it came on a link.
	from *neighbour.Peer
	// fromHome is the datagram's own word that a parent has sent it, or that the parents get it too, which anyone can forge.
	byDatagram, fromHome bool
}

// Deny takes a denial from this node's own role. One that is already known or settled is no error.
func (b *Board) Deny(d trust.Denial) error { return b.takeDenial(nil, d) }

// Take takes a denial that a peer has sent.
func (b *Board) Take(from *neighbour.Peer, d trust.Denial) {
	l, signer, now := b.links.Of(from), newestSigner(d), b.table.Env.Uptime()
	if now < l.doubts.until[signer] {
		return
	}
	// Any other refusal may be down to the heads, or to what this node already holds.
	err := b.takeDenial(from, d)
	l.doubts.note(signer, err, !byOneSigner(d), now)
	if errors.Is(err, blocklist.ErrAhead) {
		b.park(from, d)
	} else if errors.Is(err, trust.ErrDiscarded) {
		b.proveCalledOff(from, d)
	}
}

func (b *Board) takeDenial(from *neighbour.Peer, d trust.Denial) error {
	b.TakeHeard() // those came first
	b.trace(Verifying, from)
	outcome := b.denials.Add(b.table.Verifier, d)[0]
	news, err := outcome.News, outcome.Err
	if err == nil {
		b.feed.Arrived(d)
		b.noteShared(from, d, news)
	}
	if !news {
		b.forgive(from, d)
		b.decline(from, d, err)
		return err
	}
	b.spread([]arrival{{Denial: d, from: from}})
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
	b.trace(Verified, nil)
	b.sendDatagrams(news)
	for _, a := range news {
		b.forward(a)
	}
	b.trace(PassedOn, nil)
	for _, a := range news {
		b.enforce(a.Denial)
		for _, watch := range b.onNews {
			watch(a.Denial)
		}
	}
	b.keepAll(news)
}

func (b *Board) keepAll(news []arrival) {
	if store, sharesSyncs := b.store.(BurstStore); sharesSyncs && len(news) > 1 {
		store.KeepBurst(denialsOf(news))
		b.keep(nil, nil)
		return
	}
	for _, a := range news {
		b.keep(a.Denial, nil)
	}
}

func denialsOf(arrivals []arrival) []trust.Denial {
	denials := make([]trust.Denial, len(arrivals))
	for i, a := range arrivals {
		denials[i] = a.Denial
	}
	return denials
}

// decline keeps a contact from waiting for this node to take what it has no use or no room for.
func (b *Board) decline(from *neighbour.Peer, d trust.Denial, err error) {
	if from == nil || len(b.links.Of(from).lacks) == 0 {
		return
	}
	switch l := b.links.Of(from); {
	case err == nil:
		b.spend(blocklist.Name(d))
	case errors.Is(err, blocklist.ErrAhead), errors.Is(err, trust.ErrBadSignature):
		return
	default:
		// The node may be able to take it later, so it asks again when the denial is next offered.
		declined := nameOf(blocklist.Name(d))
		l.lacks = slices.DeleteFunc(l.lacks, func(name wire.DenialName) bool { return name == declined })
	}
	b.EvenOut(from)
}

func (b *Board) enforce(news trust.Denial) {
	b.changedAt = b.table.Env.Uptime()
	if b.config.Denied != nil {
		b.config.Denied(news)
	}
}

func (b *Board) keep(news trust.Denial, forgotten []trust.Hash) {
	if err := b.store.KeepDenials(news, forgotten); err != nil {
		b.config.StoreFailed(err)
	}
}
