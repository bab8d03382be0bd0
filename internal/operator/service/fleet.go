package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"meshlock/internal/operator/control"
)

const (
	// quietFleet is how long `fleet` waits for one more answer.
	quietFleet = 1500 * time.Millisecond
	// pollAgain reaches the machines that were between sources at the last poll.
	pollAgain = 3 * time.Second
)

// Fleet asks every machine how it is, and holds the answers to the node's head. If cached is set it sums up the last answers instead.
func (s Service) Fleet(ctx context.Context, query control.FleetQuery, cached bool) (control.Fleet, error) {
	fleet, err := s.askFleet(ctx, query, cached)
	if err == nil && query.Depot != "" && fleet.Machines+fleet.Suspended == 0 {
		return control.Fleet{}, control.Errorf(control.NotFound, "no machine is in depot %q", query.Depot)
	}
	return fleet, err
}

func (s Service) askFleet(ctx context.Context, query control.FleetQuery, cached bool) (control.Fleet, error) {
	status, err := s.RunningStatus(ctx)
	if err != nil {
		return control.Fleet{}, err
	}
	query.Height = status.Height
	if query.Depot, err = s.DepotAsStored(ctx, query.Depot); err != nil {
		return control.Fleet{}, err
	}
	if cached {
		return s.sumFleet(ctx, query)
	}
	if query.Since, err = s.firstPoll(ctx, query.Height); err != nil {
		return control.Fleet{}, err
	}
	fleet, err := s.watchFleet(ctx, query, func(*control.Fleet) bool { return true })
	if err != nil || fleet.Conditions[control.DenialAlarm] == 0 {
		return fleet, err
	}
	// If this fails, the answer stands, and counts the machines that have not named their revocations.
	if _, err := call(ctx, s, control.HeldRoute, query.Since); err != nil {
		s.note("The machines with a denial alarm could not be asked about it: %v", err)
		return fleet, nil
	}
	return s.sumFleet(ctx, query)
}

// watchFleet follows a first poll, and polls again, until every machine has confirmed or the timeout is over. It also ends
// if the answers have stopped coming, and are enough for the caller.
// A machine is not left silent after one poll, which a replica that has just hung may have swallowed.
func (s Service) watchFleet(ctx context.Context, query control.FleetQuery, enough func(*control.Fleet) bool) (control.Fleet, error) {
	defer s.tell(control.Progress{})
	started := time.Now() // the wait for a turn is no silence of the machines
	polled, moved, confirmed := started, started, 0
	var askedAgain time.Time
	for pause := 5 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 100*time.Millisecond) {
		if time.Since(polled) > pollAgain && time.Since(moved) > time.Second {
			if _, err := call(ctx, s, control.PollRoute, query.Height); err == nil {
				polled = time.Now()
				askedAgain = cmp.Or(askedAgain, polled)
			} else if !control.IsFleetBusy(err) {
				return control.Fleet{}, err
			}
		}
		time.Sleep(pause)
		counts := query
		counts.Limit = 0
		fleet, err := call(ctx, s, control.FleetRoute, counts)
		if err != nil {
			return fleet, err
		}
		s.tell(control.Progress{Task: "confirmed", Done: fleet.Enforcing(), Total: fleet.Machines})
		if fleet.Enforcing() > confirmed {
			moved, confirmed = time.Now(), fleet.Enforcing()
		}
		settled := fleet.Unanswered() == 0 || !askedAgain.IsZero() && time.Since(askedAgain) > quietFleet
		if fleet.Enforcing() == fleet.Machines || time.Since(started) > s.Timeout {
			break
		}
		if settled && time.Since(moved) > quietFleet {
			if quiet, err := s.sumFleet(ctx, query); err != nil || enough(&quiet) {
				return quiet, err
			}
		}
	}
	return s.sumFleet(ctx, query)
}

// firstPoll waits for a turn to poll, up to the timeout.
func (s Service) firstPoll(ctx context.Context, height uint64) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	for {
		switch asked, err := control.PollRoute.Call(ctx, s.Node, height); {
		case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded): // the node holds a call while it waits for a turn
			return time.Time{}, control.FleetBusy()
		case !control.IsFleetBusy(err):
			return asked, err
		}
	}
}

// sumFleet refuses to call machines silent that may have dropped the poll.
func (s Service) sumFleet(ctx context.Context, query control.FleetQuery) (control.Fleet, error) {
	fleet, err := call(ctx, s, control.FleetRoute, query)
	if err == nil && fleet.Busy {
		return control.Fleet{}, control.FleetBusy()
	}
	return fleet, err
}
