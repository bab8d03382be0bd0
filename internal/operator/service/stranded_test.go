package service

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// A strandedCase has a depot of six, of which some departed in block 50 of 100, and a machine of another depot that was revoked long ago.
type strandedCase struct {
	name             string
	departed, silent []uint32
	state            string
	// age is that of the departures by this host's clock, which is skew ahead. An earlier wait met them asked ago.
	age, skew, asked time.Duration
	aboutAnother     bool
	unlisted         error
	unreached, lists int
}

func TestAMachineWhoseFormerParentsHaveJustDepartedOrAreMuteDoesNotSeemOff(t *testing.T) {
	root, others := []uint32{0}, []uint32{1, 3, 4}
	for _, c := range []strandedCase{
		{name: "one root is revoked and the other hangs", departed: root, silent: others, unreached: 2, lists: 1},
		{name: "both roots are revoked", departed: []uint32{0, 1}, silent: []uint32{3, 4}, unreached: 2, lists: 1},
		{name: "the other root answers", departed: root, silent: []uint32{3, 4}, lists: 1},
		{name: "a leaf is revoked", departed: []uint32{5}, silent: others, lists: 1},
		{name: "the depot cannot be listed", departed: []uint32{5}, silent: []uint32{3}, unlisted: errors.New("down"), unreached: 1, lists: 1},
		{name: "the revocation is old", departed: root, silent: others, age: time.Hour},
		{name: "the revocation is just old enough", departed: root, silent: others, age: reparenting},
		{name: "the wait is about another depot", departed: root, silent: others, aboutAnother: true, unreached: 2, lists: 1},
		{name: "the date is a little ahead", departed: root, silent: others, age: -time.Minute, unreached: 2, lists: 1},
		{name: "the date is far ahead", departed: root, silent: others, age: -time.Hour},
		{name: "this host's clock is ahead", departed: root, silent: others, age: time.Hour, skew: time.Hour, unreached: 2, lists: 1},
		{name: "the root has just left", departed: root, silent: others, state: control.StateLeft, unreached: 2, lists: 1},
		{name: "the root left earlier", departed: root, silent: others, state: control.StateLeft, age: reparenting},
		{name: "the root is blocked", departed: root, silent: others, state: control.StateBlocked, unreached: 2, lists: 1},
		{name: "the root was blocked at an earlier wait", departed: root, silent: others, state: control.StateBlocked, asked: reparenting},
	} {
		if unreached, lists := c.await(t); unreached != c.unreached || lists != c.lists {
			t.Errorf("%s: %d machines are unreached, after %d lists of a depot", c.name, unreached, lists)
		}
	}
}

func (c strandedCase) await(t *testing.T) (unreached, lists int) {
	date, undated := time.Now().Add(-c.age), new(sync.Map)
	var depot, refused control.Machines
	var events []control.Event
	for slot := range uint32(6) {
		m := control.Machine{Depot: "Leeds", Slot: slot, Identity: trust.PublicKey{byte(slot + 1)}}
		if slices.Contains(c.departed, slot) {
			if m.State = c.state; m.State == "" {
				m.State, m.Revoked = control.StateRevoked, &control.Revoked{Time: date}
			}
			if m.Gone() {
				events = append(events, control.Event{Time: date, Depot: m.Depot, Identity: m.Identity})
			} else if c.asked > 0 {
				undated.Store(m.Identity, time.Now().Add(-c.asked))
			}
			refused = append(refused, m)
		}
		depot = append(depot, m)
	}
	if c.aboutAnother {
		refused = control.Machines{{Depot: "york", State: control.StateRevoked, Revoked: &control.Revoked{Time: date.Add(-time.Hour)}}}
	}
	fleet := control.Fleet{Listed: []control.MachineReport{{Depot: "york", Identity: trust.PublicKey{9}, Answer: control.Silent}}}
	for _, slot := range c.silent {
		fleet.Listed = append(fleet.Listed, control.MachineReport{Depot: "leeds", Identity: depot[slot].Identity, Answer: control.Silent})
	}

	server := control.NewServer("signer", slog.New(slog.DiscardHandler))
	answerWith(server, control.StatusRoute, func(control.None) control.Status {
		return control.Status{Ready: true, Network: trust.Hash{1}, Authority: &control.Authority{}, Height: 100, ClockSkew: c.skew}
	})
	answerWith(server, control.PollRoute, func(uint64) time.Time { return time.Now() })
	answerWith(server, control.FleetRoute, func(control.FleetQuery) control.Fleet { return fleet })
	answerWith(server, control.LogRoute, func(q control.LogRequest) []control.LogEntry {
		if q.Before <= 50 {
			return []control.LogEntry{{Time: date.Add(-time.Hour)}}
		}
		return []control.LogEntry{{Time: date}}
	})
	answerWith(server, control.EventsRoute, func(q control.EventQuery) control.Events {
		if q.After.Height == 49 {
			return control.Events{List: events, Through: 50}
		}
		return control.Events{Through: q.After.Height + 1}
	})
	control.Handle(server, control.MachinesRoute, func(_ context.Context, q control.Query) (control.Machines, error) {
		if q.Depot == "" {
			return refused, nil
		}
		lists++
		return depot, c.unlisted
	})
	e, err := Service{Node: server.Local(), Timeout: time.Minute, Undated: undated}.await(t.Context(), control.FleetQuery{}, refused, true)
	if err != nil {
		t.Fatalf("%s: %v", c.name, err)
	}
	return len(slices.DeleteFunc(e.Unconfirmed, func(m control.MachineReport) bool { return m.Answer != control.Unreached })), lists
}

func answerWith[Q, R any](server *control.Server, route control.Route[Q, R], answer func(Q) R) {
	control.Handle(server, route, func(_ context.Context, q Q) (R, error) { return answer(q), nil })
}
