package signer

import (
	"slices"

	"meshlock/internal/core/trust"
)

// newest is the authority of the highest head that is known to be sealed.
func (b *base) newest() *trust.Authority {
	if shown := b.feed.Shown(); shown != nil && shown.Height() > b.feed.Furthest().Height() {
		return shown.Authority()
	}
	return b.feed.Furthest().Authority()
}

// followReplicas dials those of a new head. A head that the signer only passes as it catches up ends no override.
func (b *base) followReplicas() {
	if b.sealer.Ready() {
		b.override.Follow(b.state().Authority().Coordinators)
	}
	b.client.SetCoordinators(b.coordinators())
}

// coordinators are the replicas to dial. A signer that is behind adds those of later epochs, as nobody dials it.
func (b *base) coordinators() []trust.Coordinator {
	if len(b.override.Replicas) > 0 {
		return b.override.Replicas
	}
	replicas, newest := slices.Clip(b.state().Authority().Coordinators), b.newest()
	later := newest.Coordinators
	if b.sealer.Past().Epoch > newest.Epoch {
		later = b.sealer.Past().Replicas
	}
	for _, replica := range later {
		if !slices.Contains(replicas, replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
