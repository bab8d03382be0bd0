package client

import (
	"slices"

	"meshlock/internal/core/trust"
)

// An Override names replicas to use in place of the log's. It is there to lead a node to a log that names
// them, so it lapses at the first change of replicas after that.
type Override struct {
	// Replicas is empty once it has lapsed.
	Replicas []trust.Coordinator
	// among are the log's, from when those included them all.
	among []trust.Coordinator
}

// Follow takes the replicas that the log names now.
func (o *Override) Follow(listed []trust.Coordinator) {
	switch {
	case len(o.Replicas) == 0:
	case o.among != nil && !slices.Equal(o.among, listed):
		o.Replicas = nil
	case !slices.ContainsFunc(o.Replicas, func(r trust.Coordinator) bool { return !slices.Contains(listed, r) }):
		o.among = listed
	}
}
