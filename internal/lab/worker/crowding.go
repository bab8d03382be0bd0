package worker

import (
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"

	"meshlock/internal/host"
)

// This file shares a few processors and one heap among thousands of machines
// that would each have their own. It changes when their work runs, never what it is.

const (
	// spareProcessors take no turns, and so are free for sockets and timers.
	spareProcessors = 2
	// workerNice lets replicas and signers on the same host go first.
	workerNice = 5
	// gcPercent is low because the heap is mostly rosters: too large to double, and quick to mark.
	gcPercent = 25
)

// turns lets only a few machines at a time run the work that they post, which
// is mainly verifying blocks.
//
// A new block makes every machine runnable at once. Go's scheduler would put
// each packet of each handshake behind all of them, and a first contact is
// some twenty packets. With turns, it waits only for those that are running.
//
// Machines on which others wait, that is relays and those in a contact, go
// first. Otherwise each level of a relay tree would queue behind all the leaves
// that are still busy with the block before.
type turns struct {
	mu      sync.Mutex
	arrived sync.Cond
	awaited, others []turn
}

type turn struct {
	host *host.Host
	work func()
}

// shareProcessors sets the process up to verify on so many processors.
func shareProcessors(processors int) *turns {
	runtime.GOMAXPROCS(processors + spareProcessors)
	t := new(turns)
	t.arrived.L = &t.mu
	for range processors {
		go t.serve()
	}
	return t
}

func (t *turns) add(next turn) {
	queue := &t.others
	if next.host.Stats().Links > 1 { // more than its source
		queue = &t.awaited
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	*queue = append(*queue, next)
	t.arrived.Signal()
}

func (t *turns) take() turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.awaited)+len(t.others) == 0 {
		t.arrived.Wait()
	}
	queue := &t.others
	if len(t.awaited) > 0 {
		queue = &t.awaited
	}
	next := (*queue)[0]
	(*queue)[0], *queue = turn{}, (*queue)[1:]
	return next
}

func (t *turns) serve() {
	for {
		next := t.take()
		_ = next.host.Do(next.work) // a machine without power loses its turn
	}
}

// A crowdedHost is a host whose posted work waits for its turn.
type crowdedHost struct {
	*host.Host
	turns *turns
}

func (h crowdedHost) Post(work func()) { h.turns.add(turn{h.Host, work}) }

// prepareHeap asks for huge pages for a heap that is about to grow by so many
// bytes. Without them, filling 40 GB is ten million page faults.
func prepareHeap(bytes int) {
	debug.SetGCPercent(gcPercent)
	if space := make([]byte, bytes); len(space) > 0 {
		_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // only a hint; the memory is untouched, and is reused once freed
	}
	runtime.GC()
}
