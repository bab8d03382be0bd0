package doctor

import (
	"context"
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/daemon"
)

// checkReplicas opens a link to each replica, which must prove its key.
func (e *exam) checkReplicas(ctx context.Context) {
	replicas, known := e.replicas()
	if len(replicas) == 0 {
		return
	}
	errs := daemon.Reach(ctx, replicas)
	if !known && slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		e.found(Warning, "replicas", "run this again once the process answers", "not all of the first ones can be reached, and only the process knows which are current")
		return
	}
	up, mute := 0, 0
	for i, err := range errs {
		next := "start it, open its port, or `meshlock replica replace` it"
		switch {
		case err == nil:
			up++
			continue
		case errors.Is(err, daemon.ErrUnproved):
			mute++
			next = "if `meshlock doctor` on that replica passes, something on the way answers in its place, such as a captive portal or a proxy that inspects TLS"
		}
		e.found(Warning, "replicas", next, "%s: %v", replicas[i].Address, err)
	}
	switch majority := len(replicas)/2 + 1; {
	case up >= majority:
		e.ok("replicas", "%d of %d can be reached from here", up, len(replicas))
	case up+mute >= majority:
		e.found(Failure, "replicas", "find out what answers at those addresses; traffic goes on meanwhile", "only %d of %d can be reached from here", up, len(replicas))
	default:
		e.found(Failure, "replicas", "bring back a majority; traffic goes on meanwhile", "only %d of %d can be reached from here", up, len(replicas))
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
