// Package service holds the workflows that the commands and the HTTP API share: revoking, suspending and letting
// back in, following that to the machines, listing and showing machines, and issuing tokens.
//
// A node serves small control routes, each of which is one turn of its role. A workflow is the sequence of those
// that gives a right answer. For example, a revocation acts at once on whatever head the signer has, and then
// checks on a confirmed head that no name has passed to another machine.
//
// A Service reaches its node only through a control.Client. In the signer's process, where the API and
// `revoke --yes` run it, that client calls the handlers directly. A command that must ask a person or read a
// spreadsheet midway, or that also works on a replica or a machine, runs the same code over the socket.
// The package prints nothing, and knows nothing of HTTP or of flags.
package service

import (
	"context"
	"fmt"
	"time"

	"meshlock/internal/operator/control"
)

const (
	// Briefly is how long a workflow waits for a quorum when it has something to say without one.
	Briefly = 2 * time.Second
	// pollPause lies between two looks at something that is awaited.
	pollPause = 20 * time.Millisecond
)

// A Service runs workflows on one node for one caller. It has no state, and is cheap to make.
type Service struct {
	Node *control.Client
	// Timeout bounds the wait for each answer.
	Timeout time.Duration
	// Depots, unless there are none, are the only depots whose machines the caller may see or name.
	Depots []string
	// AllowUnreached is the percentage of each depot's machines that a wait may leave unreached.
	AllowUnreached float64
	// Tell hears of progress, unless it is nil. It is not called after a workflow has returned.
	Tell func(control.Progress)
}

// call makes one control call within the timeout.
func call[Q, R any](ctx context.Context, s Service, route control.Route[Q, R], request Q) (R, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return route.Call(ctx, s.Node, request)
}

// callPast asks again, within the timeout, while the signer awaits one thing.
func callPast[Q, R any](ctx context.Context, s Service, awaited control.Awaited, route control.Route[Q, R], request Q) (reply R, err error) {
	_ = s.Poll(ctx, "the signer to catch up", func() (bool, error) { // its last refusal says more
		reply, err = call(ctx, s, route, request)
		return err == nil || control.AsError(err).Awaits != awaited, nil
	})
	return reply, err
}

func (s Service) tell(p control.Progress) {
	if s.Tell != nil {
		s.Tell(p)
	}
}

func (s Service) note(format string, args ...any) {
	s.tell(control.Progress{Note: fmt.Sprintf(format, args...)})
}

// Poll waits, within the timeout, until done says so or fails.
func (s Service) Poll(ctx context.Context, what string, done func() (bool, error)) error {
	deadline := time.After(s.Timeout)
	for {
		if finished, err := done(); finished || err != nil {
			return err
		}
		select {
		case <-time.After(pollPause):
		case <-deadline:
			return control.Errorf(control.Unavailable, "waited %v for %s", s.Timeout, what)
		case <-ctx.Done():
			return control.Errorf(control.Unavailable, "interrupted while waiting for %s", what)
		}
	}
}

// CatchUp waits, for at most patience, until the node holds all that was sealed
// before the call. What a workflow then finds to be "so already" is so.
func (s Service) CatchUp(ctx context.Context, patience time.Duration) error {
	_, err := s.ConfirmedHeight(ctx, patience)
	return err
}

// ConfirmedHeight is CatchUp, and returns the height that the quorum confirmed.
func (s Service) ConfirmedHeight(ctx context.Context, patience time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return s.Node.Confirm(ctx, min(patience, s.Timeout*3/4)) // the node gives up first, because it can say why
}

// RunningStatus returns the node's status, and fails while its role is down.
func (s Service) RunningStatus(ctx context.Context) (control.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return s.Node.RunningStatus(ctx)
}

// AwaitSaved waits until a majority of replicas has stored the signer's log. It comes
// before a change is called made already, since its first run may have had no receipt.
func (s Service) AwaitSaved(ctx context.Context) error {
	_, err := call(ctx, s, control.SavedRoute, control.None{})
	if control.Is(err, control.Unavailable) {
		return control.Errorf(control.Unavailable, "this signer's log shows nothing left to do, but no majority of replicas has confirmed storing it: %v", err).
			WithHint("`meshlock doctor` says which replicas are away; repeat the command once they are back")
	}
	return err
}
