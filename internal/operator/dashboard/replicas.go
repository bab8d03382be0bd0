package dashboard

import (
	"context"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/doctor"
)

// A replica is the outcome of one attempt to reach it from this host.
type replica struct {
	Address string
	Tried   bool
	Err     error
}

// replicas dials each replica as `doctor` does, while a page is open. No page waits for that.
type replicas struct {
	mu     sync.Mutex
	probes map[control.Replica]*probe
}

type probe struct {
	began, ended time.Time
	err          error
}

// states returns the latest outcomes, and starts the attempts that are due.
func (r *replicas) states(status *control.Status) (states []replica) {
	r.mu.Lock()
	defer r.mu.Unlock()
	used, probes := status.Coordinators, map[control.Replica]*probe{}
	if len(used) == 0 {
		used = status.Authority.Replicas
	}
	for _, target := range used {
		p := r.probes[target]
		if p == nil || time.Since(p.began) > pollEvery { // what was found for an earlier page says nothing now
			p = new(probe)
		}
		if !p.ended.Before(p.began) && time.Since(p.ended) > answerTime {
			p.began = time.Now()
			go r.try(p, target)
		}
		probes[target], states = p, append(states, replica{target.Address, !p.ended.IsZero(), p.err})
	}
	r.probes = probes
	return states
}

func (r *replicas) try(p *probe, target control.Replica) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	err := doctor.Reach(ctx, trust.Coordinator(target))
	r.mu.Lock()
	defer r.mu.Unlock()
	p.ended, p.err = time.Now(), err
}
