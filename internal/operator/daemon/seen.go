package daemon

import (
	"context"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/signer/expiry"
)

// seenRoutes serves what a signer knows of when machines were last seen.
func seenRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleLater(server, s, control.RollCallRoute, func(k signerRole, _ control.None, done func(control.None, error)) {
		k.role.Watch().Ask(func(err error) { done(control.None{}, err) })
	})
	control.Handle(server, control.SeenRoute, func(ctx context.Context, q control.PageQuery) (control.Page, error) {
		page, err := control.PageRoute.Call(ctx, server.Local(), q)
		if err != nil {
			return control.Page{}, err
		}
		machines := page.Machines
		targets := control.Targets(machines)
		sightings, err := ask(ctx, s, func(k signerRole) ([]expiry.Sighting, error) { return k.role.Watch().Sightings(targets), nil })
		if err != nil {
			return control.Page{}, err
		}
		for i := range machines {
			if m := &machines[i]; !m.Gone() {
				m.Seen = &control.Seen{Last: sightings[i].Last, IdleSeconds: uint64(sightings[i].Idle / time.Second)}
			}
		}
		return page, nil
	})
}
