package worker

import (
	"sync"
	"time"
)

// This file shares a few processors among thousands of machines
// that would each have their own. It changes when their work runs, never what it is.

const (
	// spareProcessors take no turns, and so are free for sockets and timers.
	spareProcessors = 2
	// workerNice lets replicas, signers and busy workers on the same host go first.
	workerNice = 5
	// turnsPerProcessor applies with real disks, where a turn is partly a wait for an fsync.
	turnsPerProcessor = 4
	// mostOwed is the longest that one queue can keep the other waiting.
	mostOwed = 50 * time.Millisecond
)

// turns lets only a few machines at a time run the work that they post, which
// is mainly verifying blocks.
//
// A new block makes every machine runnable at once. Go's scheduler would put
// each packet of each handshake behind all of them, and a first contact is
// some twenty packets. With turns, it waits only for those that are running.
//
// Machines on which others wait, that is relays and those whose traffic needs a head, have a
// queue of their own that gets up to half the time. In one queue, each level of a
// relay tree would wait behind all the leaves still busy with the block before.
type turns struct {
	mu              sync.Mutex
	arrived         sync.Cond
	awaited, others []*crowdedHost
	// owed is how much longer the others have run than the awaited, lately.
	owed time.Duration
}

// shareProcessors has the machines verify on so many processors.
func shareProcessors(processors int, realDisks bool) *turns {
	t := new(turns)
	t.arrived.L = &t.mu
	atOnce := processors
	if realDisks {
		atOnce *= turnsPerProcessor
	}
	for range atOnce {
		go t.serve()
	}
	return t
}

func (t *turns) add(next *crowdedHost, awaited bool) {
	queue := &t.others
	if awaited {
		queue = &t.awaited
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	*queue = append(*queue, next)
	t.arrived.Signal()
}

// take ends a turn, which changed owed by so much, and waits for the next.
func (t *turns) take(change time.Duration) (next *crowdedHost, awaited bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.owed = min(max(t.owed+change, -mostOwed), mostOwed)
	for len(t.awaited)+len(t.others) == 0 {
		t.owed = mostOwed
		t.arrived.Wait()
	}
	queue := &t.others
	if awaited = len(t.others) == 0 || len(t.awaited) > 0 && t.owed >= 0; awaited {
		queue = &t.awaited
	}
	next = (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return next, awaited
}

func (t *turns) serve() {
	var change time.Duration
	relief := t.serve
	for {
		next, awaited := t.take(change)
		began := time.Now()
		stall, free := next.stalls.enter(relief)
		if !free {
			next.Host.Post(next.runPosted)
			change = 0
			continue
		}
		_ = next.Do(next.runPosted) // a machine without power loses its turn
		if replaced := next.stalls.leave(stall); replaced {
			return
		}
		if change = time.Since(began); awaited {
			change = -change
		}
	}
}

// stalls counts the waits that faults force on one machine. A machine that waits
// uses no processor, so it must not keep a turn from the others.
type stalls struct {
	mu      sync.Mutex
	current int
	begun   int
	// reliefs holds, for each turn that the machine has, what is to run in its place.
	reliefs []func()
}

func (s *stalls) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, relief := range s.reliefs {
		go relief()
	}
	s.current, s.begun, s.reliefs = s.current+1, s.begun+1, nil
}

func (s *stalls) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current--
}

func (s *stalls) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current > 0
}

// enter gives the machine a turn, unless it is stalled. What it returns is for leave.
func (s *stalls) enter(relief func()) (begun int, free bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == 0 {
		s.reliefs = append(s.reliefs, relief)
	}
	return s.begun, s.current == 0
}

// leave ends a turn, and reports whether its relief has taken over meanwhile.
func (s *stalls) leave(begun int) (replaced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun == begun {
		s.reliefs = s.reliefs[:len(s.reliefs)-1]
	}
	return s.begun != begun
}
