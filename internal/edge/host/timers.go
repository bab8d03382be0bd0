package host

import (
	"container/heap"
	"math"
	"time"

	"meshlock/internal/protocol/node"
)

// A timer is one of a Host's pending calls. Most are stopped before they are due, so a timer gets
// an alarm of the runtime's only once it is the earliest. It keeps that alarm while earlier timers come and go.
type timer struct {
	host *Host
	due  time.Duration
	// index is the timer's place in the heap, or -1.
	index int
	alarm *time.Timer
	// call is nil once the timer is stopped. It belongs to callbacks.
	call func()
}

// After implements node.Env.
func (h *Host) After(d time.Duration, f func()) node.Timer {
	now := h.Uptime()
	t := &timer{host: h, due: now + min(max(d, 1), math.MaxInt64-now), index: -1, call: f}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err == nil {
		heap.Push(&h.timers, t)
		h.setAlarmLocked()
	}
	return t
}

func (t *timer) Stop() {
	t.call = nil
	h := t.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.index >= 0 {
		heap.Remove(&h.timers, t.index)
		h.setAlarmLocked()
	}
}

func (h *Host) setAlarmLocked() {
	if len(h.timers) > 0 && h.timers[0].alarm == nil {
		h.timers[0].alarm = time.AfterFunc(h.timers[0].due-h.Uptime(), h.ring)
	}
}

// ring queues the timers that are due.
func (h *Host) ring() {
	growStack()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.borrowLoopLocked() {
		defer h.runBorrowedLocked()
	}
	for now := h.Uptime(); len(h.timers) > 0 && h.timers[0].due <= now; {
		h.enqueueLocked(event{timer: heap.Pop(&h.timers).(*timer)})
	}
	h.setAlarmLocked()
}

// A timerHeap has the earliest timer first.
type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].due < h[j].due }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(added any) {
	t := added.(*timer)
	t.index, *h = len(*h), append(*h, t)
}

// Pop also stops the timer's alarm.
func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.index, *h = nil, -1, (*h)[:last]
	if t.alarm != nil {
		t.alarm.Stop()
	}
	return t
}

func (h *timerHeap) clear() {
	for len(*h) > 0 {
		h.Pop()
	}
}
