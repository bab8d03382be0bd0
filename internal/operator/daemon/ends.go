package daemon

import (
	"context"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer/ends"
)

// sightingRoutes serves what a signer has observed of machines.
func sightingRoutes(server *control.Server, s *supervisor[signerRole]) {
	handle(server, s, control.SightingRoute, func(k signerRole, slot uint32) (control.Sighting, error) {
		return describeSighting(k.role.Watch().Sighting(slot)), nil
	})
	handleLater(server, s, control.IdleRoute, func(k signerRole, least time.Duration, done func(map[uint32]control.Sighting, error)) {
		watch := k.role.Watch()
		watch.Look(func(answered bool) {
			head, idle := k.role.Ledger().State(), map[uint32]control.Sighting{}
			if !answered && head.Summary.Machines > 0 {
				done(nil, control.Errorf(control.Unavailable, "this signer cannot tell which machines are idle: none has answered, or they are being polled too often").
					WithHint("`meshlock fleet` and `meshlock doctor` say more"))
				return
			}
			for slot := range head.Roster.Depots() {
				if seen := watch.Sighting(slot); seen.Unheard >= least {
					idle[slot] = describeSighting(seen)
				}
			}
			done(idle, nil)
		})
	})
}

func describeSighting(s ends.Sighting) control.Sighting {
	return control.Sighting{At: s.Seen, Unheard: uint64(s.Unheard / time.Second), Counted: uint64(s.Silent / time.Second), SiteSilent: s.Unwitnessed}
}

// partingPatience is within the 10 s that a container is given to stop.
const partingPatience = 5 * time.Second

// afterParting returns a context that ends once ctx has, and an ephemeral machine has had time to leave.
func (d *agentDaemon) afterParting(ctx context.Context) (context.Context, context.CancelFunc) {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	unwatch := context.AfterFunc(ctx, func() {
		d.part(running)
		stop()
	})
	return running, func() {
		unwatch()
		stop()
	}
}

// part has an ephemeral machine leave as its agent stops, unless a person has shut it out.
// It catches up first, since the log would take the departure of a machine that has missed its suspension.
func (d *agentDaemon) part(ctx context.Context) {
	if !d.ephemeral.Load() {
		return
	}
	patient, cancel := context.WithTimeout(ctx, partingPatience)
	defer cancel()
	shutOut, err := awaitEnrolled(patient, d, func(m *machine, done func(bool, error)) {
		if m.agent.ShutOut() {
			done(true, nil)
		} else {
			m.agent.Refresh(func() { done(m.agent.ShutOut(), nil) }) // it gives up only after the patience has ended
		}
	})
	if shutOut {
		return
	} else if err == nil {
		_, err = d.leave(patient, control.None{})
	}
	if err != nil {
		d.Log.Warn("this ephemeral machine could not leave, so the signers will end it", "error", err)
	} else {
		d.Log.Info("this ephemeral machine has left")
	}
}

func (d *agentDaemon) observer(m *mesh, mayHandOver bool) agent.Observer {
	o := m.observer(mayHandOver)
	o.Ephemeral = d.ephemeral.Store
	return o
}
