package signer

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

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
