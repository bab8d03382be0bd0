package signer

import (
	"slices"

	"meshlock/internal/core/trust"
)

// newest is the authority of the highest head that is known to be sealed.
func (s *Signer) newest() *trust.Authority {
	if shown := s.feed.Shown(); shown != nil && shown.Height() > s.feed.Furthest().Height() {
		return shown.Authority()
	}
	return s.feed.Furthest().Authority()
}

// followReplicas dials those of a new head. A head that the signer only passes as it catches up ends no override.
func (s *Signer) followReplicas() {
	if s.sealer.Ready() {
		s.override.Follow(s.state().Authority().Coordinators)
	}
	s.client.SetCoordinators(s.coordinators())
}

// coordinators are the replicas to dial. A signer that is behind adds those of later epochs, as nobody dials it.
func (s *Signer) coordinators() []trust.Coordinator {
	if len(s.override.Replicas) > 0 {
		return s.override.Replicas
	}
	replicas, newest := slices.Clip(s.state().Authority().Coordinators), s.newest()
	later := newest.Coordinators
	if s.sealer.Past().Epoch > newest.Epoch {
		later = s.sealer.Past().Replicas
	}
	for _, replica := range later {
		if !slices.Contains(replicas, replica) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}
