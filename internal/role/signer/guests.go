package signer

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// guardLinks makes every link of the signer serve only those who may read the log.
func (b *base) guardLinks() *access.Guard {
	guard := access.New(b.env, b.verifier, access.Config{
		Head: b.ledger.Sight, Shown: b.shownOutside, Named: b.coordinators, Register: b.ledger.Ledger,
		Furthest: func() *trust.State { return b.feed.Furthest() },
	})
	b.env = guard
	return guard
}

// shownOutside finds out that the signer was removed while it was away. It is not sent the block that says so.
func (b *base) shownOutside(head *trust.Trail, _ *roster.Proof) {
	if id, found := head.Authority().Find(b.cfg.Signing.Public()); found && head.Authority().Active(id) == nil {
		b.dismissed = true
	}
}

// nameGuests tells replicas whom the open proposals would add, so that those can copy the log before they count.
func (dk *proposalStore) nameGuests(links ...node.Link) {
	var m wire.Guests
	add := func(key trust.PublicKey) {
		if len(m.Keys) < wire.MaxGuests && !dk.state().Authority().Lists(key) && !slices.Contains(m.Keys, key) {
			m.Keys = append(m.Keys, key)
		}
	}
	for _, h := range dk.proposals {
		if h.Change == nil || h.discarded {
			continue
		}
		next := &h.Change.Authority
		for _, id := range next.ActiveIDs() {
			add(next.Signers[id].SealingKey)
		}
		for _, replica := range next.Coordinators {
			add(replica.Key)
		}
	}
	for _, link := range links {
		node.Send(link, &m)
	}
}
