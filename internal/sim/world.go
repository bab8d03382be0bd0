// Package sim is a world of nodes in which one seed decides everything.
//
// It provides node.Env with a virtual clock and a virtual network, and runs
// every callback of every node on the caller's goroutine. The same seed and
// the same calls give the same run, event for event.
//
//	w := sim.NewWorld(seed)
//	n := w.Add("replica-0", address, key.Public(), func(env node.Env) (err error) {
//		r, err = replica.Start(env, config) // again at each restart
//		return err
//	})
//	n.PowerOff()
//	n.Restart()
//	ok := w.RunUntil(time.Minute, func() bool { return r.Status().Leader })
//
// Between two Run calls no callback is running, so a test may call a role's
// methods directly. Disks are not part of the world: a test keeps them across
// restarts. This package knows no role; package fleet runs them all in it.
package sim

import (
	"container/heap"
	"encoding/binary"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/netip"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Epoch is the true time at which every world begins.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A World holds nodes, the network between them and the clock.
type World struct {
	// sealed holds every record of every nested link.
	sealed []sealedRecord

	// Network may be changed at any time.
	Network Network
	// LogTo, if set before a node starts, receives that node's log.
	LogTo io.Writer
	// Intercept, if set, sees each message about to be handed to a node, and
	// may change it. The message is dropped if it returns false.
	Intercept func(from, to *Node, message wire.Message) bool
	// Meter is told of all that crosses the network, with its size.
	Meter func(from, to *Node, what Traffic, size int)
	// Dialled is told of each dial as it is made, whatever comes of it.
	Dialled func(from *Node, address string)

	sender    node.Env
	rand      *rand.Rand
	now       time.Duration
	queue     eventQueue
	scheduled uint64
	trace     hash.Hash64
	sockets   []*Socket
	byAddress map[netip.AddrPort]*Node
	private   map[netip.AddrPort]bool // addresses behind a NAT
	byName    map[string]*Node
	cuts      map[route]bool
	stalled   []*link
	working   *chore // the work beside a loop that is running now
}

// NewWorld returns an empty world with a quick network that loses nothing.
func NewWorld(seed uint64) *World {
	return &World{
		Network:   Network{Delay: 500 * time.Microsecond, Jitter: 500 * time.Microsecond},
		rand:      rand.New(rand.NewPCG(seed, 0)),
		trace:     fnv.New64a(),
		byAddress: map[netip.AddrPort]*Node{}, private: map[netip.AddrPort]bool{},
		byName:  map[string]*Node{},
		cuts:    map[route]bool{},
		Meter:   func(*Node, *Node, Traffic, int) {},
		Dialled: func(*Node, string) {},
	}
}

// Elapsed is the virtual time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// Rand is the world's own randomness, for choosing faults.
func (w *World) Rand() *rand.Rand { return w.rand }

// Trace digests every delivery so far, with its time and bytes.
// Two runs that differ have different traces.
func (w *World) Trace() uint64 { return w.trace.Sum64() }

// After calls f after d, whatever becomes of the nodes.
func (w *World) After(d time.Duration, f func()) {
	w.scheduled++
	heap.Push(&w.queue, event{w.now + max(d, 0), w.scheduled, f})
}

// Run advances the world by d.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil advances the world until done holds, for at most limit, and reports
// whether it does. It asks done after every event.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.queue) == 0 || w.queue[0].at > end {
			w.now = end
			return done()
		}
		next := heap.Pop(&w.queue).(event)
		w.now = next.at
		next.run()
	}
	return true
}

func (w *World) record(to *Node, data []byte) {
	var stamp [16]byte
	binary.BigEndian.PutUint64(stamp[:], uint64(w.now))
	binary.BigEndian.PutUint64(stamp[8:], to.number)
	w.trace.Write(stamp[:])
	w.trace.Write(data)
}

func (w *World) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

// eventQueue is a heap by time, and then by order of scheduling.
type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last] = event{}
	*q = (*q)[:last]
	return e
}
