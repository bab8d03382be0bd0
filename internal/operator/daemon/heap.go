package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"meshlock/internal/role/agent"
)

const (
	// slotBytes is about what a roster holds for each machine.
	slotBytes = 56
	// leastGrowth is the least percentage by which the heap grows between collections.
	leastGrowth = 10
)

// A heapPacer keeps the roster from counting toward the garbage that the collector allows. Go lets a heap double between
// collections, since marking it takes time. But a roster has almost no pointers, and at 400,000 machines it is most of an agent's heap.
type heapPacer struct{ rosterBytes atomic.Int64 }

// observe has the pacer follow the roster's size.
func (p *heapPacer) observe(o agent.Observer) agent.Observer {
	next := o.Enforced
	o.Enforced = func(e agent.Enforcement) {
		p.rosterBytes.Store(int64(e.Head.Summary.Slots) * slotBytes)
		if next != nil {
			next(e)
		}
	}
	return o
}

// start sets the pace after each collection until ctx ends, unless the operator has set GOGC.
func (p *heapPacer) start(ctx context.Context) {
	if os.Getenv("GOGC") != "" || ctx.Err() != nil {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(growthPercent(int64(live[0].Value.Uint64()), p.rosterBytes.Load()))
	runtime.AddCleanup(new([32]byte), p.start, ctx)
}

// growthPercent lets all but the roster double.
func growthPercent(live, roster int64) int {
	return int(max(leastGrowth, 100-100*roster/max(live, 1)))
}
