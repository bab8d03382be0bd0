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
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/wire"
)

const (
	// pollPatience is how long a request waits for its turn to poll.
	pollPatience = 2 * time.Second
	// pollRetry is the least pause between its tries. A random part is added, so
	// that nodes which wait for the same turn do not all take it.
	pollRetry = 100 * time.Millisecond
	// heldPatience is how long machines have to name their revocations, and heldCheck how often their answers are counted.
	heldPatience = 3 * time.Second
	heldCheck    = 20 * time.Millisecond
)

// fleetRoutes serves the census, which outlives restarts of the role.
func fleetRoutes[T logServer](server *control.Server, s *supervisor[*keeper[T]]) {
	reports := census.New()
	polls := &poller[T]{s: s, reports: reports}
	control.Handle(server, control.PollRoute, polls.poll)
	control.Handle(server, control.HeldRoute, polls.askHolders)
	control.Handle(server, control.TrialRoute, polls.trial)
	control.Handle(server, control.FleetRoute, func(ctx context.Context, q control.FleetQuery) (control.Fleet, error) {
		var own census.Server
		var head *trust.State
		var crowded bool
		var unsealed []control.UnsealedRevocation
		var holdings []census.Holding
		if q.Limit > 0 { // a command that only counts asks many times a second
			holdings, _ = reports.Holdings(q.Since)
		}
		machines, err := ask(ctx, s, func(k *keeper[T]) (iter.Seq[*trust.Credential], error) {
			view, denials := k.view(), k.feed().Blocklist()
			own = census.Server{Head: view.Ledger.State().Head(), HeadAt: view.Ledger.HeadAt, Refused: refusedIn(view, denials.LockOff()),
				Denials: denials.Digest(), ReachesFleet: statusOf(s, k).ReachesFleet()}
			if bulletins := k.role.Bulletins(); q.Limit > 0 {
				own.Sites = bulletins.Sites()
			}
			head = view.Ledger.State()
			own.Revoking = func(k *trust.Credential) bool { return new(view.StateOf(k)).Revoking() }
			own.Idle = func(k *trust.Credential) bool { return head.Roster.Entry(k.Slot).Standing.Holder == roster.Idleness }
			crowded, unsealed = k.feed().PollsCrowded(), unsealedRevocations(view, denials, holdings)
			return view.Ledger.Credentials(), nil
		})
		if err != nil {
			return control.Fleet{}, err
		}
		own.Machines = slices.Collect(machines)
		fleet := reports.Sum(q, own)
		fleet.Busy, fleet.Unsealed = crowded && fleet.Unanswered() > 0, unsealed
		fleet.RulesReportOnly = q.Limit > 0 && rulesInTrial(head) != nil
		return fleet, nil
	})
	handle(server, s, control.GenesisRoute, func(k *keeper[T], _ control.None) ([]byte, error) {
		return codec.Encode(&k.view().Ledger.State().Epochs[0]), nil
	})
}

func refusedIn(view query.View, lockOff bool) func(*trust.Credential) string {
	return func(k *trust.Credential) string {
		if m := view.StateOf(k); m.Passage(lockOff) == control.Barred {
			return m.State
		}
		return ""
	}
}

func statusOf[T any](s *supervisor[T], role T) *control.Status {
	var status control.Status
	s.report(role, &status)
	return &status
}

// A poller lets the requests that wait for a turn share one poll.
type poller[T any] struct {
	s       *supervisor[*keeper[T]]
	reports *census.Census
	last    atomic.Pointer[sentPoll]
	// caller is that of the role's present run, and is used only on its loop.
	caller *census.Caller
}

type sentPoll struct {
	at, stamp time.Time
	height    uint64
}

func (p *poller[T]) poll(ctx context.Context, height uint64) (time.Time, error) {
	wanted := time.Now()
	return inTurn(ctx, p.s, func(k *keeper[T]) (time.Time, error) { return p.try(k, wanted, height) })
}

// inTurn repeats an attempt to poll while the fleet is busy, up to pollPatience.
func inTurn[T, R any](ctx context.Context, s *supervisor[*keeper[T]], attempt func(*keeper[T]) (R, error)) (R, error) {
	wanted := time.Now()
	for {
		result, err := ask(ctx, s, attempt)
		if !control.IsFleetBusy(err) || time.Since(wanted) > pollPatience {
			return result, err
		}
		time.Sleep(pollRetry + mathrand.N(2*pollRetry))
	}
}

// askHolders serves control.HeldRoute.
func (p *poller[T]) askHolders(ctx context.Context, since time.Time) (control.None, error) {
	lastSlot, found := p.reports.LastHolder(since)
	if !found {
		return control.None{}, nil
	}
	_, err := inTurn(ctx, p.s, func(k *keeper[T]) (control.None, error) {
		return control.None{}, p.pollFor(k, func(nonce *[16]byte) { wire.AskHeld(nonce, lastSlot) }, p.reports.SentHeld, p.reports.TakeHeld)
	})
	for giveUp := time.Now().Add(heldPatience); err == nil && ctx.Err() == nil && time.Now().Before(giveUp); time.Sleep(heldCheck) {
		if _, awaited := p.reports.Holdings(since); awaited == 0 {
			break
		}
	}
	return control.None{}, err
}

// pollFor sends a poll whose nonce asks for something other than the machines' heads.
func (p *poller[T]) pollFor(k *keeper[T], question func(*[16]byte), sent func(census.Poll), take func(census.Poll, []wire.Report, *trust.Directory)) error {
	log := k.view().Ledger
	poll := census.Poll{Network: log.State().Network, Asked: p.reports.Stamp(time.Now())}
	_, _ = rand.Read(poll.Nonce[:]) // it never fails
	question(&poll.Nonce)
	if !k.feed().Poll(wire.Poll{Nonce: poll.Nonce}, func(answers []wire.Report) { take(poll, answers, log.Directory()) }) {
		return control.FleetBusy()
	}
	sent(poll)
	return nil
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
	if p.caller == nil || p.caller.Env != k.env {
		p.caller = &census.Caller{Census: p.reports, Env: k.env}
	}
	p.caller.Machines, p.caller.Call = log.Credentials, k.feed().PollDirectly
	take := func(answers []wire.Report) {
		p.caller.Reported()
		p.reports.Take(poll, answers, log.Directory())
	}
	if !k.feed().Poll(wire.Poll{Nonce: poll.Nonce, Height: height}, take) {
		return time.Time{}, control.FleetBusy()
	}
	status := statusOf(p.s, k)
	if status.ReachesFleet() {
		p.reports.Sent(poll)
	}
	if status.Signer == nil || status.Signer.Trusted { // no machine answers any other signer
		p.caller.Polled(poll)
	}
	p.last.Store(&sentPoll{now, poll.Asked, height})
	return poll.Asked, nil
}
