package service

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// A Stage is how far the revocation or suspension of a machine has come on a signer.
type Stage string

// The stages. All but the first two are states of a control.Machine.
const (
	StageNone      Stage = "none"
	StageProposed  Stage = "proposed"
	StageBlocked   Stage = control.StateBlocked
	StageSuspended Stage = control.StateSuspended
	StageRevoked   Stage = control.StateRevoked
	StageLeft      Stage = control.StateLeft
)

// Progress is how far that has come for one machine, on the signer and in the fleet.
type Progress struct {
	Stage   Stage           `json:"state"`
	Machine control.Machine `json:"machine"`
	// Proposals are those that wait for approvals, at StageProposed.
	Proposals []control.Review `json:"-"`
	// Enforcement is set from StageBlocked on.
	Enforcement *control.Enforcement `json:"enforcement,omitempty"`
}

// Progress follows a machine's revocation or suspension to the fleet. It needs a quorum to say that there is none,
// and to answer for a machine that has gone by anything but its identity: the text may have passed to another.
func (s Service) Progress(ctx context.Context, act control.Act, text string) (Progress, error) {
	chosen := selection.Of(text)
	found, err := s.Find(ctx, chosen)
	mayHavePassed := func(m control.Machine) bool { return m.Gone() && !strings.EqualFold(text, m.Identity.String()) }
	if control.Is(err, control.NotFound) || err == nil && (!isUnderWay(act, &found[0]) || mayHavePassed(found[0])) {
		if err = s.CatchUp(ctx, s.Timeout); err == nil {
			found, err = s.Find(ctx, chosen)
		}
	}
	if err != nil {
		return Progress{}, err
	}
	p := Progress{Stage: StageNone, Machine: found[0]}
	if !isUnderWay(act, &p.Machine) {
		p.Proposals, err = call(ctx, s, control.ProposedRoute, control.Proposed{Act: act, Identity: p.Machine.Identity})
		if len(p.Proposals) > 0 {
			p.Stage = StageProposed
		}
		return p, err
	}
	p.Stage = Stage(p.Machine.State)
	p.Enforcement, err = s.AwaitRefusal(ctx, found)
	return p, err
}

// isLetIn reports whether neither the log nor a denial has ended or suspended a machine.
func isLetIn(m control.Machine) bool { return !m.Gone() && !isBlocked(m) && m.Suspended == nil }

func isBlocked(m control.Machine) bool { return m.State == control.StateBlocked }

// AwaitRefusal waits until all other members refuse some machines, which must have gone, or be suspended or blocked. It needs no quorum.
func (s Service) AwaitRefusal(ctx context.Context, refused []control.Machine) (*control.Enforcement, error) {
	var blocked []string
	query := control.FleetQuery{Members: true}
	for _, m := range refused {
		if !m.Gone() {
			query.Except = append(query.Except, m.Identity)
		}
		if isLetIn(m) {
			return nil, control.Errorf(control.Unavailable, "%s is neither revoked nor suspended on this signer, and no denial blocks it", m.Name)
		} else if isBlocked(m) {
			blocked = append(blocked, m.Identity.String())
		}
	}
	query.Denials = len(blocked) > 0
	enforcement, err := s.await(ctx, query)
	if err != nil || len(blocked) == 0 {
		return enforcement, err
	}
	// The machines were only shown to hold the same denials as the signer. That says nothing if these denials have ended meanwhile.
	now, err := s.Find(ctx, selection.Of(blocked...))
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(now, func(m control.Machine) bool { return !isBlocked(m) }) {
		return s.AwaitRefusal(ctx, now)
	}
	return enforcement, nil
}

// ParsePercentage reads a Service's AllowUnreached, with or without a percent sign.
func ParsePercentage(text string) (float64, error) {
	share, err := strconv.ParseFloat(strings.TrimSpace(strings.TrimSuffix(text, "%")), 64)
	if err != nil || !(share >= 0 && share <= 100) {
		return 0, errors.New("it takes a percentage from 0 to 100")
	}
	return share, nil
}

// AwaitHead waits until the machines that are let in have the node's head.
func (s Service) AwaitHead(ctx context.Context) (*control.Enforcement, error) {
	return s.await(ctx, control.FleetQuery{})
}

// AwaitLockOff waits until every machine has its lock off. It excuses none, since a machine that is off would start with its lock on.
func (s Service) AwaitLockOff(ctx context.Context) (*control.Enforcement, error) {
	return s.await(ctx, control.FleetQuery{LockOff: true})
}

// await waits for the machines to reach the node's head, and to have what else the query asks for.
func (s Service) await(ctx context.Context, query control.FleetQuery) (*control.Enforcement, error) {
	started := time.Now()
	status, err := s.RunningStatus(ctx)
	if err != nil {
		return nil, err
	}
	var fleet control.Fleet
	query.Height, query.Limit = status.Height, math.MaxInt32
	query.Since, err = s.firstPoll(ctx, status.Height)
	if err == nil {
		fleet, err = s.watchFleet(ctx, query, func(quiet *control.Fleet) bool { return !query.LockOff && s.expectsNoMore(quiet) })
	}
	if control.IsFleetBusy(err) {
		return nil, control.FleetBusy().WithHint("the change is made, but not confirmed; `meshlock fleet` asks again")
	} else if err != nil {
		return nil, err
	}
	e, unseen := s.sortOut(&fleet, query.LockOff), func(m control.MachineReport) bool { return !s.sees(m.Depot) }
	e.Off, e.Unconfirmed, e.Seconds = slices.DeleteFunc(e.Off, unseen), slices.DeleteFunc(e.Unconfirmed, unseen), time.Since(started).Seconds()
	return e, nil
}

// isUnreached reports whether nothing has come from a machine. One that is off and one that is cut off look the same.
func isUnreached(m *control.MachineReport) bool {
	return !m.Reported() && m.Call != control.CallAnswered
}

func depotsOf(fleet *control.Fleet) map[string]*control.Tally {
	depots := map[string]*control.Tally{}
	for i := range fleet.Depots {
		depots[trust.FoldName(fleet.Depots[i].Depot)] = &fleet.Depots[i].Tally
	}
	return depots
}

// sortOut finds the machines that fail a wait. Those are all that have not confirmed, but for the unreached
// whose depot has no more of them than the caller allows.
func (s Service) sortOut(fleet *control.Fleet, needsAll bool) *control.Enforcement {
	e := &control.Enforcement{Machines: fleet.Machines, Confirmed: fleet.Enforcing(), NotReached: fleet.Unanswered() + fleet.Unasked,
		Off: []control.MachineReport{}, Unconfirmed: []control.MachineReport{}}
	depots := depotsOf(fleet)
	for _, m := range fleet.Listed {
		switch depot := depots[trust.FoldName(m.Depot)]; {
		case m.Answer == control.Confirmed, m.Answer == control.ShutOut:
		case !needsAll && isUnreached(&m) && float64(100*(depot.Unanswered()+depot.Unasked)) <= s.AllowUnreached*float64(depot.Machines):
			e.Off = append(e.Off, m)
		default:
			e.Unconfirmed = append(e.Unconfirmed, m)
		}
	}
	e.Complete = len(e.Unconfirmed) == 0
	return e
}

// expectsNoMore reports whether a wait may end before its timeout, now that the fleet is quiet. That excuses nobody.
// It goes on for a machine that has been heard, and for a depot that has not, whose line may only be slow.
func (s Service) expectsNoMore(quiet *control.Fleet) bool {
	depots := depotsOf(quiet)
	return !slices.ContainsFunc(s.sortOut(quiet, false).Unconfirmed, func(m control.MachineReport) bool {
		return !isUnreached(&m) || !m.Mobile && depots[trust.FoldName(m.Depot)].Enforcing() == 0
	})
}
