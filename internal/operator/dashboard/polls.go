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

	// catchUpTime is how long they have to reach a poll's height before they show as behind. Leaves get a wave every 4 s.
	catchUpTime = 5 * time.Second

	troubledShown = 25
)

// A moment is when a poll was made, by the node's stamp and by this process's clock.
type moment struct{ stamp, at time.Time }

// polls keeps the machines' answers fresh.
type polls struct {
	// opening is the first poll that earlier answers did not lead up to, and news is the first that asked about the latest revocation.
	last, opening, news moment
	// previous is the poll before the last. No older answer counts.
	previous moment
	// due is the height that machines have had the time to reach, and next will be that from nextAt on.
	due, next uint64
	nextAt    time.Time
	// suspended counts the machines that were at the last poll. One that is resumed has last said that it passes no traffic.
	suspended int
	// height and denied are what the last asked machines to confirm, and reached says that it could get to them.
	height  uint64
	denied  []string
	reached bool
}

// A spread counts the machines that enforce the latest revocation, among those that were asked about it.
type spread struct {
	Enforcing, Asked, Unasked int
	// Early is set while the others have not had the time to answer.
	Early bool
}

func (p *polls) fill(ctx context.Context, client *control.Client, o *overview) (err error) {
	if time.Since(p.last.at) > 2*pollEvery || !p.reached && o.Status.ReachesFleet() {
		if err := p.poll(ctx, client, o); err != nil {
			return err
		}
		p.opening, p.previous, p.news = p.last, p.last, p.last
	}
	if time.Now().After(p.nextAt) {
		p.due, p.next, p.nextAt = p.next, p.height, time.Now().Add(catchUpTime)
	}
	o.query = control.FleetQuery{Height: p.due, Limit: troubledShown, StaleIsExpected: o.Status.Stale || o.Status.Unhealthy() != ""}
	if o.Fleet, err = control.FleetRoute.Call(ctx, client, o.query); err == nil && o.Fleet.Since.Before(p.previous.stamp) {
		o.query.Since = p.previous.stamp
		o.Fleet, err = control.FleetRoute.Call(ctx, client, o.query)
	}
	if err != nil {
		return err
	}
	slices.SortStableFunc(o.Fleet.Listed, control.ByUrgency)
	if o.Spread, err = p.spread(ctx, client, o); err != nil {
		return err
	}
	o.Asking = o.Fleet.Busy || o.Fleet.Unanswered() > 0 && time.Since(p.opening.at) < answerTime
	// The next poll follows the sums, so that a machine which it is the first to ask has until the next refresh.
	if time.Since(p.last.at) > p.pause(o) {
		if err = p.poll(ctx, client, o); control.IsFleetBusy(err) {
			return nil // the last answers stand until the next refresh
		}
	}
	return err
}

// hasNews reports whether no poll has asked about the latest revocation yet.
func (p *polls) hasNews(o *overview) bool {
	return o.Revocation != nil && o.Revocation.Height > p.height || !slices.Equal(o.Denied, p.denied)
}

func (p *polls) pause(o *overview) time.Duration {
	switch {
	case p.hasNews(o), o.Status.Suspended < p.suspended:
		return pollSoon
	case o.Fleet.Unanswered() > 0: // after an outage, machines take a moment to link again
		return min(max(p.last.at.Sub(p.opening.at), pollSoon), pollEvery)
	}
	return pollEvery
}

func (p *polls) poll(ctx context.Context, client *control.Client, o *overview) error {
	stamp, err := control.PollRoute.Call(ctx, client, o.Status.Height)
	if err != nil {
		return err
	}
	p.previous, p.last = p.last, moment{stamp, time.Now()}
	if p.hasNews(o) {
		p.news = p.last
	}
	p.height, p.denied, p.suspended, p.reached = o.Status.Height, o.Denied, o.Status.Suspended, o.Status.ReachesFleet()
	return nil
}

func (p *polls) spread(ctx context.Context, client *control.Client, o *overview) (spread, error) {
	query := control.FleetQuery{Since: p.news.stamp, Denials: len(o.Denied) > 0}
	if o.Revocation != nil {
		query.Height = o.Revocation.Height
	}
	if p.hasNews(o) || o.Revocation == nil && !query.Denials {
		return spread{Early: true}, nil
	}
	fleet, err := control.FleetRoute.Call(ctx, client, query)
	s := spread{Enforcing: fleet.Enforcing(), Asked: fleet.Machines - fleet.Unasked, Unasked: fleet.Unasked}
	s.Early = s.Enforcing < s.Asked && (fleet.Busy || time.Since(p.news.at) < answerTime)
	return s, err
}
