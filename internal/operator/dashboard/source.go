package dashboard

import (
	"context"
	"errors"
	"fmt"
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
}

type overview struct {
	Status *control.Status
	// Fleet is the answer to query.
	Fleet control.Fleet
	query control.FleetQuery
	// Asking is set while the first answers are on their way, or machines may have dropped the poll.
	Asking bool
	// Heard are the signers that the node hears, and Votes is their weight.
	Heard []string
	Votes int
	// HearsSigners says that the node would hear a signer that is up.
	HearsSigners bool
	// Revocation is the newest in the log, unless Searching is set. Denied are the machines whose revocation is not sealed.
	Revocation *control.LogEntry
	// Reinstated are the machines that have been since.
	Reinstated []string
	Searching  bool
	Denied     []string
	Spread     spread
	Replicas   replicas
	Proposals  []control.Review
	Log        []control.LogEntry
	// Rules is nil in a network that has neither tags nor rules.
	Rules *control.Rules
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
	o = &overview{Status: &status, Replicas: checkReplicas(ctx, &status)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !status.Started.Equal(s.started) {
		s.started, s.polls, s.revocations = status.Started, polls{}, revocations{}
	}
	if o.Log, err = control.LogRoute.Call(ctx, s.client, control.LogRequest{Limit: logShown}); err != nil {
		return nil, err
	}
	if err := s.revocations.follow(ctx, s.client, o.Log); err != nil {
		return nil, err
	}
	o.Revocation, o.Searching, o.Log = s.revocations.newest, s.revocations.searching(), o.Log[:min(len(o.Log), logShown)]
	o.Reinstated = s.revocations.reinstatedSince()
	if o.Denied, err = denied(ctx, s.client, &status); err != nil {
		return nil, err
	}
	if status.Authority.HasAccessRules {
		current, err := control.RulesRoute.Call(ctx, s.client, control.None{})
		if err != nil {
			return nil, err
		}
		o.Rules = &current
	}
	if replica := status.Replica; replica != nil {
		o.Heard, o.Votes = replica.Signers, replica.Votes
		o.HearsSigners = replica.LeaderAddress != "" || len(o.Heard) > 0
	} else if signer := status.Signer; signer != nil {
		o.Heard, o.Votes = signer.Signers, signer.Votes
		o.HearsSigners = signer.Trusted && signer.Replicas > 0
		if o.Proposals, err = control.ProposalsRoute.Call(ctx, s.client, control.None{}); err != nil {
			return nil, err
		}
	}
	return o, s.polls.fill(ctx, s.client, o)
}

func shorten(items []string) []string {
	if len(items) > itemsInOneLine {
		return slices.Concat(items[:itemsInOneLine], []string{fmt.Sprintf("and %d more", len(items)-itemsInOneLine)})
	}
	return items
}
