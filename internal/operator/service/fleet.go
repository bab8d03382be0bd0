package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// pollAgain reaches the machines that were between sources at the last poll.
const pollAgain = 3 * time.Second

// orphanTime is how long a machine may take to replace its only parent, if that has lost power. Until then a wait does not call it off.
const orphanTime = 11 * time.Second

// A pace says how soon a watch concludes that no more answers will come.
type pace struct {
	// secondPoll is the time from the first poll to the second.
	secondPoll time.Duration
	// quiet is how long no answer must have come, after that poll too.
	quiet time.Duration
}

var (
	// thorough outlasts a hung replica, since `fleet` is for finding faults.
	thorough = pace{pollAgain, 1500 * time.Millisecond}
	// brisk is for a wait, unless silent machines may only be between replicas.
	brisk = pace{400 * time.Millisecond, time.Second}
)

// Fleet asks every machine how it is, and holds the answers to the node's head. If cached is set it sums up the last answers instead.
func (s Service) Fleet(ctx context.Context, query control.FleetQuery, cached bool) (control.Fleet, error) {
	status, err := call(ctx, s, control.StatusRoute, control.None{})
	if err != nil {
		return control.Fleet{}, err
	}
	query.Height = status.Height
	if cached {
		return s.sumFleet(ctx, query)
	}
	if query.Since, err = s.firstPoll(ctx, query.Height); err != nil {
		return control.Fleet{}, err
	}
	fleet, err := s.watchFleet(ctx, query, nil, thorough, func(*control.Fleet) bool { return true })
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
func (s Service) watchFleet(ctx context.Context, query control.FleetQuery, inquired []trust.Target, pace pace, enough func(*control.Fleet) bool) (control.Fleet, error) {
	defer s.tell(control.Progress{})
	started := time.Now() // the wait for a turn is no silence of the machines
	nextPoll, moved, progress := started.Add(pace.secondPoll), started, 0
	var askedAgain time.Time
	inWait := pace == brisk
	for pause := 5 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 100*time.Millisecond) {
		if time.Now().After(nextPoll) && time.Since(moved) > pace.secondPoll/3 {
			if err := s.askAgain(ctx, query, inquired); err == nil {
				nextPoll, askedAgain = time.Now().Add(pollAgain), cmp.Or(askedAgain, time.Now())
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
		if now := 2*fleet.Enforcing() + fleet.Behind; now > progress {
			moved, progress = time.Now(), now
		}
		settled := fleet.Unanswered() == 0 || !askedAgain.IsZero() && time.Since(askedAgain) > pace.quiet
		if fleet.Enforcing() == fleet.Machines || time.Since(started) > s.Timeout {
			break
		}
		if !settled || fleet.Verifying || time.Since(moved) <= pace.quiet {
			continue
		}
		quiet, err := s.sumFleet(ctx, query)
		if err == nil && pace != thorough && s.mayBeMoving(ctx, &quiet) {
			pace, askedAgain = thorough, time.Time{}
		} else if err == nil && inWait && quiet.Orphans && askedAgain.Sub(started) < orphanTime {
			nextPoll, askedAgain = started.Add(min(nextPoll.Sub(started), orphanTime)), time.Time{}
		} else if err != nil || enough(&quiet) {
			return quiet, err
		}
	}
	return s.sumFleet(ctx, query)
}

// mayBeMoving reports whether some silent machine may only be between replicas, because one hangs, or has just started or gone.
func (s Service) mayBeMoving(ctx context.Context, fleet *control.Fleet) bool {
	if !slices.ContainsFunc(fleet.Listed, func(m control.MachineReport) bool { return !m.Reported() && m.Call != control.CallRefused }) {
		return false
	}
	status, err := call(ctx, s, control.StatusRoute, control.None{})
	return fleet.ReplicaHangs || err != nil || status.Signer == nil || status.Signer.Relinked
}

// askAgain repeats the inquiry about some machines, if the first poll was one. Otherwise, or if that has no turn, it shares a plain poll.
func (s Service) askAgain(ctx context.Context, query control.FleetQuery, inquired []trust.Target) (err error) {
	if len(inquired) > 0 {
		_, err = call(ctx, s, control.InquireRoute, control.Inquiry{Height: query.Height, Refused: inquired, Repeats: query.Since})
	}
	if len(inquired) == 0 || control.IsFleetBusy(err) {
		_, err = call(ctx, s, control.PollRoute, query.Height)
	}
	return err
}

// firstAsk inquires about some machines if it can, and returns them in that case. Otherwise it polls, and machines confirm only with the sealed block.
func (s Service) firstAsk(ctx context.Context, height uint64, refused []trust.Target) (asked time.Time, inquired []trust.Target, err error) {
	if len(refused) > 0 && len(refused) <= wire.MaxInquired && !slices.ContainsFunc(refused, trust.Target.StandsIn) {
		if asked, err := call(ctx, s, control.InquireRoute, control.Inquiry{Height: height, Refused: refused}); err == nil {
			return asked, refused, nil
		}
	}
	asked, err = s.firstPoll(ctx, height)
	return asked, nil, err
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
