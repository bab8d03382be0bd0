package neighbour

import (
	"slices"

	"meshlock/internal/core/trust"
)

// LeadsToRelay reports whether a link is a spare that this node keeps to a machine which the log names as a relay.
func (t *Table) LeadsToRelay(p *Peer) bool {
	link, knows := p.Link.(interface{ Member() (uint32, bool) })
	if !knows || !p.Spare || !p.Chosen {
		return false
	}
	slot, proved := link.Member()
	return proved && slices.ContainsFunc(t.Sight().Settings().Relays, func(r trust.Relay) bool { return r.Machine.Slot == slot })
}
