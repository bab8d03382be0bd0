package confirm

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// WordLasts is how long a server's word that it is asking machines holds. It is repeated much sooner.
const WordLasts = 2 * time.Second

// Starters has when each signer last said that it waits for machines. The word is
// not signed, so it must decide nothing that a replica could not do by its silence.
type Starters map[trust.SignerID]time.Duration

// Note takes a signer's word.
func (s Starters) Note(id trust.SignerID, m *wire.Starting, uptime time.Duration) {
	if s[id] = uptime; m.Over {
		delete(s, id)
	}
}

// List returns those that wait now, in order.
func (s Starters) List(uptime time.Duration) []trust.SignerID {
	maps.DeleteFunc(s, func(_ trust.SignerID, at time.Duration) bool { return uptime-at > WordLasts })
	return slices.Sorted(maps.Keys(s))
}
