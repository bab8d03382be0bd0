package relay

import "meshlock/internal/protocol/wire"

// This file serves parents that run 0.9.1. One that reaches no relay asks a few children to do so in its place, and takes rings only from those.

// deputed reports whether a parent has asked that of this machine.
func (r *Relay) deputed() bool {
	return r.count(func(t *tie) bool { return t.wanted && t.deputed }) > 0
}

// depute takes such a request, or its end. Each request wants a new report.
func (r *Relay) depute(parent *tie, m *wire.Depute) {
	if parent.below > 0 {
		parent.deputed, parent.reported.Relayed = m.On, parent.reported.Relayed && !m.On
		r.repairIn(0)
	}
}
