package doctor

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// checkReplicas opens a link to each replica, which must prove its key.
func (e *exam) checkReplicas(ctx context.Context) {
	replicas, known := e.replicas()
	if len(replicas) == 0 {
		return
	}
	errs := make([]error, len(replicas))
	var group sync.WaitGroup
	for i, replica := range replicas {
		group.Go(func() { errs[i] = reach(ctx, replica) })
	}
	group.Wait()
	if !known && slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		e.found(Warning, "replicas", "run this again once the process answers", "not all of the first ones can be reached, and only the process knows which are current")
		return
	}
	up := 0
	for i, err := range errs {
		if err != nil {
			e.found(Warning, "replicas", "start it, open its port, or `meshlock replica replace` it", "%s: %v", replicas[i].Address, err)
		} else {
			up++
		}
	}
	if up <= len(replicas)/2 {
		e.found(Failure, "replicas", "bring back a majority; traffic goes on meanwhile", "only %d of %d can be reached from here", up, len(replicas))
	} else {
		e.ok("replicas", "%d of %d can be reached from here", up, len(replicas))
	}
}

// replicas are those that the node was told to use, or else those at the newest head known.
// The settings count only if the process does not say, since a flag may replace them and they may have lapsed.
func (e *exam) replicas() (replicas []trust.Coordinator, current bool) {
	for _, replica := range e.override {
		replicas = append(replicas, trust.Coordinator(replica))
	}
	if e.override == nil {
		for _, replica := range e.config.Coordinators {
			replicas = append(replicas, trust.Coordinator(replica))
		}
	}
	if len(replicas) > 0 {
		return replicas, true
	}
	if e.authority == nil {
		genesis, _ := e.dir.Genesis() // without one there is nothing to try
		return genesis.Summary.Authority.Coordinators, false
	}
	for _, replica := range e.authority.Replicas {
		replicas = append(replicas, trust.Coordinator(replica))
	}
	return replicas, true
}

func reach(ctx context.Context, replica trust.Coordinator) error {
	h, err := host.New(host.Config{Key: trust.GenerateKey(rand.Reader)})
	if err != nil {
		return err
	}
	defer h.Stop()
	outcome := make(knock, 1)
	h.Post(func() { h.Dial(replica.Address, replica.Key, outcome) })
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// knock hears whether a link opened, and then hangs up.
type knock chan error

func (k knock) Opened(link node.Link) {
	link.Close()
	k <- nil
}

func (knock) Received(node.Link, wire.Message)  {}
func (k knock) Closed(_ node.Link, cause error) { k <- cause }
