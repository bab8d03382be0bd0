package host

import (
	"container/heap"
	"math"
	"time"

	"meshlock/internal/protocol/node"
)

// timers are a Host's pending calls. Most are stopped before they are due, so only the earliest has a timer of the runtime's.
type timers struct {
	pending timerHeap
	alarm   *time.Timer
	// alarmAt is the uptime for which the alarm is set, or 0.
	alarmAt time.Duration
}

type timer struct {
	host *Host
	due  time.Duration
	// index is the timer's place in the heap, or -1.
	index int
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
		heap.Push(&h.timers.pending, t)
		h.setAlarmLocked()
	}
	return t
}

func (t *timer) Stop() {
	t.call = nil
	h := t.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.index >= 0 && h.err == nil {
		heap.Remove(&h.timers.pending, t.index)
		h.setAlarmLocked()
	}
}

func (h *Host) setAlarmLocked() {
	t := &h.timers
	if len(t.pending) == 0 || t.pending[0].due == t.alarmAt {
		return
	}
	t.alarmAt = t.pending[0].due
	if wait := t.alarmAt - h.Uptime(); t.alarm == nil {
		t.alarm = time.AfterFunc(wait, h.ring)
	} else {
		t.alarm.Reset(wait)
	}
}

// ring queues the timers that are due.
func (h *Host) ring() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.borrowLoopLocked() {
		defer h.runBorrowedLocked()
	}
	t := &h.timers
	for now := h.Uptime(); len(t.pending) > 0 && t.pending[0].due <= now; {
		h.enqueueLocked(event{timer: heap.Pop(&t.pending).(*timer)})
	}
	t.alarmAt = 0
	h.setAlarmLocked()
}

func (t *timers) clear() {
	if t.alarm != nil {
		t.alarm.Stop()
	}
	*t = timers{}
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

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.index, *h = nil, -1, (*h)[:last]
	return t
}
