package dashboard

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/operator/control"
)

const (
	// Each poll costs every machine a signature. So the fleet is polled only
	// while a page is open: every pollEvery, and sooner for a new revocation.
	pollEvery = 20 * time.Second
	pollSoon  = 2 * time.Second
	// answerTime is how long machines have to answer the first poll before they show as silent.
	answerTime = 3 * time.Second

	troubledShown = 25
)

// polls keeps the machines' answers fresh.
type polls struct {
	// last and since are the stamps of the last two polls. Reports count from
	// the earlier, so machines do not turn silent while they are answering.
	last, since time.Time
	// polled is when the last was made, and opened when the first was that earlier answers did not lead up to.
	polled, opened time.Time
	// height and denied are what the last asked machines to confirm, and reached says that it could get to them.
	height  uint64
	denied  []string
	reached bool
}

func (p *polls) fill(ctx context.Context, client *control.Client, o *overview) (err error) {
	if time.Since(p.polled) > 2*pollEvery || !p.reached && o.Status.ReachesFleet() {
		if err := p.poll(ctx, client, o); err != nil {
			return err
		}
		p.since, p.opened = p.last, p.polled
	}
	if o.Fleet, err = control.FleetRoute.Call(ctx, client, control.FleetQuery{Since: p.since, Height: p.height, Limit: troubledShown}); err != nil {
		return err
	}
	if o.Spread, err = spread(ctx, client, o); err != nil {
		return err
	}
	o.Asking = o.Fleet.Busy || o.Fleet.Unanswered() > 0 && time.Since(p.opened) < answerTime
	// The next poll follows the sums, so that a machine which it is the first to ask has until the next refresh.
	if time.Since(p.polled) > p.pause(o) {
		if err = p.poll(ctx, client, o); control.IsFleetBusy(err) {
			return nil // the last answers stand until the next refresh
		}
	}
	return err
}

func (p *polls) pause(o *overview) time.Duration {
	switch {
	case o.Revocation != nil && o.Revocation.Height > p.height, !slices.Equal(o.Denied, p.denied):
		return pollSoon
	case o.Fleet.Unanswered() > 0: // after an outage, machines take a moment to link again
		return min(max(p.polled.Sub(p.opened), pollSoon), pollEvery)
	}
	return pollEvery
}

func (p *polls) poll(ctx context.Context, client *control.Client, o *overview) error {
	stamp, err := control.PollRoute.Call(ctx, client, o.Status.Height)
	if err == nil {
		p.since, p.last, p.polled = p.last, stamp, time.Now()
		p.height, p.denied, p.reached = o.Status.Height, o.Denied, o.Status.ReachesFleet()
	}
	return err
}

func spread(ctx context.Context, client *control.Client, o *overview) (control.Tally, error) {
	query := control.FleetQuery{Denials: len(o.Denied) > 0}
	if o.Revocation != nil {
		query.Height = o.Revocation.Height
	} else if !query.Denials {
		return control.Tally{}, nil
	}
	fleet, err := control.FleetRoute.Call(ctx, client, query)
	return fleet.Tally, err
}
