package dashboard

import (
	"context"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/daemon"
)

// reachTime keeps a replica that hangs from holding up the page.
const reachTime = time.Second

// replicas is how many of All the node works with. Down are the addresses of those that take no link.
type replicas struct {
	Working, All int
	Down         []string
}

// checkReplicas dials them, as `doctor` does, but only if the node misses one.
func checkReplicas(ctx context.Context, status *control.Status) replicas {
	used := status.Coordinators
	if len(used) == 0 {
		used = status.Authority.Replicas
	}
	r := replicas{All: len(used)}
	if status.Signer != nil {
		r.Working = status.Signer.Replicas
	} else if status.Replica != nil {
		r.Working = status.Replica.Storing
	}
	if r.Working >= r.All {
		return r
	}
	targets := make([]trust.Coordinator, len(used))
	for i, replica := range used {
		targets[i] = trust.Coordinator(replica)
	}
	ctx, cancel := context.WithTimeout(ctx, reachTime)
	defer cancel()
	for i, err := range daemon.Reach(ctx, targets) {
		if err != nil {
			r.Down = append(r.Down, targets[i].Address)
		}
	}
	return r
}
