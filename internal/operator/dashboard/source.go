package dashboard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meshlock/internal/operator/control"
)

const (
	logShown       = 15
	itemsInOneLine = 3
)

// source reads the local node.
type source struct {
	client *control.Client

	mu sync.Mutex
	// started tells the node's processes apart. What was learnt from one does not hold for the next.
	started     time.Time
	polls       polls
	revocations revocations
	replicas    replicas
}

type overview struct {
	Status *control.Status
	Fleet  control.Fleet
	// Asking is set while the first answers are on their way, or machines may have dropped the poll.
	Asking bool
	// Heard are the signers that the node hears, and Votes is their weight.
	Heard []string
	Votes int
	// Revocation is the newest in the log, unless Searching is set. Denied are the machines whose revocation is not sealed.
	Revocation *control.LogEntry
	Searching  bool
	Denied     []string
	// Spread counts who enforces them, and Lacking has the first few of the others.
	Spread    control.Tally
	Lacking   []control.MachineReport
	Replicas  []replica
	Proposals []control.Review
	Log       []control.LogEntry
}

// Unsealed counts the node's denials, but for the one that has switched the lock off: that is never sealed.
func (o *overview) Unsealed() int {
	if o.Status.LockOff {
		return max(0, o.Status.Denials-1)
	}
	return o.Status.Denials
}

// Deniers names the signers behind the node's unsealed revocations.
func (o *overview) Deniers() (names []string) {
	for _, r := range o.Fleet.Unsealed {
		if r.HeldHere && r.State != control.RevocationLapsed {
			names = append(names, r.By...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AtTheBrink reports whether some signers are down, and the loss of one more could stop sealing.
func (o *overview) AtTheBrink() bool {
	authority := o.Status.Authority
	needed := func(s control.Signer) bool {
		return slices.Contains(o.Heard, s.Name) && o.Votes-int(s.Votes) < authority.Quorum
	}
	return o.Status.ReachesFleet() && o.Votes >= authority.Quorum && o.Votes < authority.Votes && slices.ContainsFunc(authority.Signers, needed)
}

func (s *source) status(ctx context.Context) (control.Status, error) {
	status, err := s.client.Status(ctx)
	switch {
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		err = errors.New("the node that this page reads does not answer")
	case err == nil && status.Authority == nil:
		err = errors.New(status.Problem)
	}
	return status, err
}

func (s *source) overview(ctx context.Context, status control.Status) (o *overview, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !status.Started.Equal(s.started) {
		s.started, s.polls, s.revocations = status.Started, polls{}, revocations{}
	}
	o = &overview{Status: &status, Replicas: s.replicas.states(&status)}
	if o.Log, err = readLog(ctx, s.client, control.LogRequest{Limit: logShown}); err != nil {
		return nil, err
	}
	if err := s.revocations.follow(ctx, s.client, o.Log); err != nil {
		return nil, err
	}
	o.Revocation, o.Searching, o.Log = s.revocations.newest, s.revocations.searching(), o.Log[:min(len(o.Log), logShown)]
	if o.Denied, err = denied(ctx, s.client, &status); err != nil {
		return nil, err
	}
	if replica := status.Replica; replica != nil {
		o.Heard, o.Votes = replica.Signers, replica.Votes
	} else if signer := status.Signer; signer != nil {
		o.Heard, o.Votes = signer.Signers, signer.Votes
		if o.Proposals, err = control.ProposalsRoute.Call(ctx, s.client, control.None{}); err != nil {
			return nil, err
		}
	}
	return o, s.polls.fill(ctx, s.client, o)
}

// readLog returns at least one entry, the newest first.
func readLog(ctx context.Context, client *control.Client, request control.LogRequest) ([]control.LogEntry, error) {
	log, err := control.LogRoute.Call(ctx, client, request)
	for i := range log {
		log[i].Items = shorten(log[i].Items)
	}
	return log, err
}

func shorten(items []string) []string {
	if len(items) > itemsInOneLine {
		return slices.Concat(items[:itemsInOneLine], []string{"…"})
	}
	return items
}
