package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// ErrUnproved does not say whether the replica hangs, has been replaced, or is well behind something that intercepts connections.
var ErrUnproved = errors.New("something accepts connections there, and did not prove the replica's key")

// Reach opens a link to each replica, and returns for each why that failed, or nil.
func Reach(ctx context.Context, replicas []trust.Coordinator) []error {
	errs := make([]error, len(replicas))
	var group sync.WaitGroup
	for i, replica := range replicas {
		group.Go(func() { errs[i] = reach(ctx, replica) })
	}
	group.Wait()
	return errs
}

// reachInWords is Reach as control.ReachRoute gives it.
func reachInWords(ctx context.Context, replicas []trust.Coordinator) ([]string, error) {
	failures := make([]string, len(replicas))
	for i, err := range Reach(ctx, replicas) {
		if err != nil {
			failures[i] = err.Error()
		}
	}
	return failures, ctx.Err()
}

func reach(ctx context.Context, replica trust.Coordinator) error {
	h, err := host.New(host.Config{Network: sockets.WithProxy(sockets.OS{}), Key: trust.GenerateKey(rand.Reader)})
	if err != nil {
		return err
	}
	defer h.Stop()
	outcome, listening := make(knock, 1), make(chan bool, 1)
	h.Post(func() {
		h.Dial(replica.Address, replica.Key, outcome)
		h.Knock(replica.Address, func(accepted bool) { listening <- accepted })
	})
	var accepted bool
	select {
	case accepted = <-listening:
	case <-ctx.Done():
	}
	select {
	case err = <-outcome:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if accepted && err != nil && !errors.Is(err, node.ErrBusy) {
		return fmt.Errorf("%w: %w", ErrUnproved, err)
	}
	return err
}

// knock hears whether a link opened, and then hangs up.
type knock chan error

func (k knock) Opened(link node.Link) {
	link.Close()
	k <- nil
}

func (knock) Received(node.Link, wire.Message)  {}
func (k knock) Closed(_ node.Link, cause error) { k <- cause }
