package service

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// A Stage is how far the revocation of a machine has come on a signer.
type Stage string

// The stages. All but the first two are states of a control.Machine.
const (
	StageNone     Stage = "none"
	StageProposed Stage = "proposed"
	StageBlocked  Stage = control.StateBlocked
	StageRevoked  Stage = control.StateRevoked
	StageLeft     Stage = control.StateLeft
)

// Progress is how far the revocation of one machine has come, on the signer and in the fleet.
type Progress struct {
	Stage   Stage           `json:"state"`
	Machine control.Machine `json:"machine"`
	// Proposals are those that wait for approvals, at StageProposed.
	Proposals []control.Review `json:"-"`
	// Enforcement is set from StageBlocked on.
	Enforcement *control.Enforcement `json:"enforcement,omitempty"`
}

// Progress follows a machine's revocation to the fleet. It needs a quorum to say that there is none,
// and to answer for a machine that has gone by anything but its identity: the text may have passed to another.
func (s Service) Progress(ctx context.Context, text string) (Progress, error) {
	chosen := selection.Of(text)
	found, err := s.Find(ctx, chosen)
	mayHavePassed := func(m control.Machine) bool { return m.Gone() && !strings.EqualFold(text, m.Identity.String()) }
	if control.Is(err, control.NotFound) || err == nil && (isLetIn(found[0]) || mayHavePassed(found[0])) {
		if err = s.CatchUp(ctx, s.Timeout); err == nil {
			found, err = s.Find(ctx, chosen)
		}
	}
	if err != nil {
		return Progress{}, err
	}
	p := Progress{Stage: StageNone, Machine: found[0]}
	if isLetIn(p.Machine) {
		cmp.Or(s.Undated, new(sync.Map)).Delete(p.Machine.Identity)
		p.Proposals, err = call(ctx, s, control.ProposedRoute, p.Machine.Identity)
		if len(p.Proposals) > 0 {
			p.Stage = StageProposed
		}
		return p, err
	}
	p.Stage = Stage(p.Machine.State)
	p.Enforcement, err = s.AwaitRefusal(ctx, found)
	return p, err
}

// isLetIn reports whether neither the log nor a denial has ended a machine.
func isLetIn(m control.Machine) bool { return !m.Gone() && !isBlocked(m) }

func isBlocked(m control.Machine) bool { return m.State == control.StateBlocked }

// AwaitRefusal waits until every running machine refuses some others, which must have gone or be blocked. It needs no quorum.
func (s Service) AwaitRefusal(ctx context.Context, refused []control.Machine) (*control.Enforcement, error) {
	var blocked []string
	for _, m := range refused {
		if isLetIn(m) {
			return nil, control.Errorf(control.Unavailable, "%s is not revoked on this signer, and no denial blocks it", m.Name)
		} else if isBlocked(m) {
			blocked = append(blocked, m.Identity.String())
		}
	}
	enforcement, err := s.await(ctx, control.FleetQuery{Denials: len(blocked) > 0}, refused, true)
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

// AwaitLockOff waits until every machine has its lock off. It excuses none, since a machine that is off would start with its lock on.
func (s Service) AwaitLockOff(ctx context.Context) (*control.Enforcement, error) {
	return s.await(ctx, control.FleetQuery{LockOff: true}, nil, false)
}

// await waits for the machines to reach the node's head, and to have what else the query asks for.
func (s Service) await(ctx context.Context, query control.FleetQuery, refused []control.Machine, excuseOff bool) (*control.Enforcement, error) {
	started := time.Now()
	status, err := s.RunningStatus(ctx)
	if err != nil {
		return nil, err
	}
	trees := formerTrees{
		departures: sync.OnceValue(func() departures { return s.departures(ctx, status, refused, started) }),
		list: func(depot string) (control.Machines, error) {
			return call(ctx, s, control.MachinesRoute, control.Query{Depot: depot, State: control.StateAny})
		},
		listed: map[string]control.Machines{},
	}
	judge := func(fleet *control.Fleet, excuse bool) *control.Enforcement {
		if excuseOff {
			trees.markStranded(fleet)
		}
		return sortOut(fleet, excuse)
	}
	var fleet control.Fleet
	query.Height, query.Limit = status.Height, math.MaxInt32
	query.Since, err = s.firstPoll(ctx, status.Height)
	if err == nil {
		fleet, err = s.watchFleet(ctx, query, func(quiet *control.Fleet) bool { return judge(quiet, excuseOff).Complete })
	}
	if control.IsFleetBusy(err) {
		return nil, control.FleetBusy().WithHint("the change is made, but not confirmed; `meshlock fleet` asks again")
	} else if err != nil {
		return nil, err
	}
	e, unseen := judge(&fleet, excuseOff && time.Since(started) > pollAgain+quietFleet), func(m control.MachineReport) bool { return !s.sees(m.Depot) }
	e.Off, e.Unconfirmed, e.Seconds = slices.DeleteFunc(e.Off, unseen), slices.DeleteFunc(e.Unconfirmed, unseen), time.Since(started).Seconds()
	return e, nil
}

// sortOut tells the machines that seem to be off from the others that have not confirmed.
//
// A machine seems off if it is silent while others at its site confirm. A site that is silent as a whole may be running
// behind a broken uplink, with the revoked machine in it. A refused call proves nothing, since a firewall can send that.
func sortOut(fleet *control.Fleet, excuseOff bool) *control.Enforcement {
	e := &control.Enforcement{Machines: fleet.Machines, Confirmed: fleet.Enforcing(), Off: []control.MachineReport{}, Unconfirmed: []control.MachineReport{}}
	for _, m := range fleet.Listed {
		switch {
		case m.Answer == control.Confirmed, m.Answer == control.ShutOut:
		case excuseOff && m.Answer == control.Silent && m.Call != control.CallAnswered && m.SiteConfirmed:
			e.Off = append(e.Off, m)
		default:
			e.Unconfirmed = append(e.Unconfirmed, m)
		}
	}
	e.Complete = len(e.Unconfirmed) == 0
	return e
}
