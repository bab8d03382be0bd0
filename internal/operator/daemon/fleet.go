package daemon

import (
	"context"
	"crypto/rand"
	"iter"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

const (
	// pollPatience is how long a request waits for its turn to poll.
	pollPatience = 2 * time.Second
	// pollRetry is the least pause between its tries. A random part is added, so
	// that nodes which wait for the same turn do not all take it.
	pollRetry = 100 * time.Millisecond
)

// fleetRoutes serves the census, which outlives restarts of the role.
func fleetRoutes[T any](server *control.Server, s *supervisor[*keeper[T]]) {
	reports := census.New()
	control.Handle(server, control.PollRoute, (&poller[T]{s: s, reports: reports}).poll)
	control.Handle(server, control.FleetRoute, func(ctx context.Context, q control.FleetQuery) (control.Fleet, error) {
		var own census.Server
		var crowded bool
		var unsealed []control.UnsealedRevocation
		machines, err := ask(ctx, s, func(k *keeper[T]) (iter.Seq[*trust.Credential], error) {
			view, denials := k.view(), k.feed().Denials()
			own = census.Server{Head: view.Ledger.State().Head(), HeadAt: view.Ledger.HeadAt, Refused: refusedIn(view, denials.LockOff()),
				Denials: denials.Digest(), ReachesFleet: reachesFleet(s, k)}
			crowded, unsealed = k.feed().PollsCrowded(), unsealedRevocations(view, denials)
			return view.Ledger.Credentials(), nil
		})
		if err != nil {
			return control.Fleet{}, err
		}
		own.Machines = slices.Collect(machines)
		fleet := reports.Sum(q, own)
		fleet.Busy, fleet.Unsealed = crowded && fleet.Silent > 0, unsealed
		return fleet, nil
	})
	handle(server, s, control.GenesisRoute, func(k *keeper[T], _ control.None) ([]byte, error) {
		return codec.Encode(&k.view().Ledger.State().Epochs[0]), nil
	})
}

func refusedIn(view query.View, lockOff bool) func(*trust.Credential) string {
	return func(k *trust.Credential) string {
		if state := view.Describe(ledger.Machine{Credential: k}).State; state == control.StateBlocked || state == control.StateCutOff && !lockOff {
			return state
		}
		return ""
	}
}

func reachesFleet[T any](s *supervisor[T], role T) bool {
	var status control.Status
	s.report(role, &status)
	return status.ReachesFleet()
}

// A poller lets the requests that wait for a turn share one poll.
type poller[T any] struct {
	s       *supervisor[*keeper[T]]
	reports *census.Census
	last    atomic.Pointer[sentPoll]
}

type sentPoll struct {
	at, stamp time.Time
	height    uint64
}

func (p *poller[T]) poll(ctx context.Context, height uint64) (time.Time, error) {
	wanted := time.Now()
	for {
		asked, err := ask(ctx, p.s, func(k *keeper[T]) (time.Time, error) { return p.try(k, wanted, height) })
		if !control.IsFleetBusy(err) || time.Since(wanted) > pollPatience {
			return asked, err
		}
		time.Sleep(pollRetry + mathrand.N(2*pollRetry))
	}
}

// try never settles for a poll that is older than the request.
func (p *poller[T]) try(k *keeper[T], wanted time.Time, height uint64) (time.Time, error) {
	if last := p.last.Load(); last != nil && last.at.After(wanted) && last.height >= height {
		return last.stamp, nil
	}
	log, now := k.view().Ledger, time.Now()
	poll := census.Poll{Network: log.State().Network, Asked: p.reports.Stamp(now), Height: log.State().Height()}
	_, _ = rand.Read(poll.Nonce[:]) // it never fails
	wire.AskReleases(&poll.Nonce)
	take := func(answers []wire.Report) { p.reports.Take(poll, answers, log.Directory()) }
	if !k.feed().Poll(wire.Poll{Nonce: poll.Nonce, Height: height}, take) {
		return time.Time{}, control.FleetBusy()
	}
	if reachesFleet(p.s, k) {
		p.reports.Sent(poll)
	}
	p.last.Store(&sentPoll{now, poll.Asked, height})
	return poll.Asked, nil
}
