package service

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/operator/control"
)

// keepIdle keeps the machines in the roster that the signer has asked for in vain for some time, and says what it has observed of each.
func (s Service) keepIdle(ctx context.Context, machines control.Machines, least time.Duration) (control.Machines, error) {
	idle, err := call(ctx, s, control.IdleRoute, least)
	for i := range machines {
		if seen, is := idle[machines[i].Slot]; is && !machines[i].Gone() {
			machines[i].LastSeen = &seen
		}
	}
	return slices.DeleteFunc(machines, func(m control.Machine) bool { return m.LastSeen == nil }), err
}

// addSighting leaves the machine as it is on a replica, which watches nobody.
func (s Service) addSighting(ctx context.Context, m *control.Machine) {
	if m.Gone() {
		return
	} else if seen, err := call(ctx, s, control.SightingRoute, m.Slot); err == nil {
		m.LastSeen = &seen
	}
}
