package host

import (
	"net/netip"
	"time"
)

// slice is how long accepted links may keep the node busy before timers, calls
// and dialled links get to run. What is left over waits, and the addresses that
// it came from take turns. So a flood from one address delays the others by a
// slice or two, however many links it uses and however dear its messages are.
const slice = 10 * time.Millisecond

const turn = slice / 10

// newFor is how long a stranger's link counts as new. That covers a contact.
const newFor = time.Second

// waitingRooms keep a flood from many addresses, and a rush of callers, to rooms of their own. Each room gets a slice in each round.
type waitingRooms struct {
	favoured waitingRoom[event]
	// An address that uses up its turn in light goes to heavy, until a turn there finds it with nothing waiting.
	light, heavy waitingRoom[event]
	// newcomers are the new links that have early events. Each gets one turn, and is no longer new if that is not enough.
	newcomers []*link
}

func (w *waitingRooms) roomOf(l *link) *waitingRoom[event] {
	switch {
	case l.favoured:
		return &w.favoured
	case w.heavy.has(l.source):
		return &w.heavy
	default:
		return &w.light
	}
}

func (l *link) isNew(now time.Duration) bool { return now < l.newUntil || len(l.early) > 0 }

// has reports whether a link's next event has others to wait behind.
func (w *waitingRooms) has(l *link, now time.Duration) bool {
	if l.isNew(now) {
		return len(w.newcomers) > 0
	}
	return w.roomOf(l).has(l.source)
}

func (w *waitingRooms) add(e event, now time.Duration) {
	l := e.link
	if !l.isNew(now) {
		w.roomOf(l).add(l.source, e)
	} else if l.early = append(l.early, e); len(l.early) == 1 {
		w.newcomers = append(w.newcomers, l)
	}
}

func (w *waitingRooms) empty() bool {
	return w.favoured.empty() && w.light.empty() && w.heavy.empty() && len(w.newcomers) == 0
}

// A waitingRoom holds a queue for each address, and the order of their turns.
type waitingRoom[T any] struct {
	bySource map[netip.Addr][]T
	order    []netip.Addr
}

func (w *waitingRoom[T]) has(source netip.Addr) bool {
	_, waits := w.bySource[source]
	return waits
}

func (w *waitingRoom[T]) add(source netip.Addr, queue ...T) {
	if w.bySource == nil {
		w.bySource = map[netip.Addr][]T{}
	}
	if !w.has(source) {
		w.order = append(w.order, source)
	}
	if waiting := w.bySource[source]; len(waiting) > 0 {
		queue = append(waiting, queue...)
	}
	w.bySource[source] = queue
}

func (w *waitingRoom[T]) empty() bool { return len(w.order) == 0 }

// first is the oldest of the address whose turn it is.
func (w *waitingRoom[T]) first() T { return w.bySource[w.order[0]][0] }

// takeOldest changes no turn. Only the address whose turn it is may lose its last.
func (w *waitingRoom[T]) takeOldest(source netip.Addr) (oldest T) {
	queue := w.bySource[source]
	oldest, queue[0] = queue[0], oldest
	if w.bySource[source] = queue[1:]; len(queue) == 1 {
		w.pop()
	}
	return oldest
}

func (w *waitingRoom[T]) putBack(source netip.Addr, rest []T) {
	if len(rest) > 0 {
		w.add(source, rest...)
	}
}

// pop takes out the address whose turn it is.
func (w *waitingRoom[T]) pop() (source netip.Addr, queue []T) {
	source, w.order = w.order[0], w.order[1:]
	queue = w.bySource[source]
	if delete(w.bySource, source); len(w.order) == 0 {
		*w = waitingRoom[T]{}
	}
	return source, queue
}

// takeTurns serves each room, and appends the events that it finishes.
func (h *Host) takeTurns(finished []event) []event {
	w := &h.waiting
	if w.empty() {
		return finished
	}
	finished = h.serve(&w.favoured, &w.favoured, finished)
	finished = h.serve(&w.light, &w.heavy, finished)
	finished = h.serveNewcomers(finished)
	return h.serve(&w.heavy, &w.heavy, finished)
}

// serve gives one address after another a turn, for one slice. Those that use it up go to the end of next.
func (h *Host) serve(w, next *waitingRoom[event], finished []event) []event {
	for end := h.Uptime() + slice; !w.empty() && h.Uptime() < end; {
		source, events := w.pop()
		until := h.Uptime() + turn
		if events, finished = h.takeTurn(events, until, finished); len(events) > 0 || h.Uptime() > until {
			next.add(source, events...)
		}
	}
	return finished
}

func (h *Host) serveNewcomers(finished []event) []event {
	w := &h.waiting
	for end := h.Uptime() + slice; len(w.newcomers) > 0 && h.Uptime() < end; {
		l := w.newcomers[0]
		w.newcomers[0], w.newcomers = nil, w.newcomers[1:]
		if l.early, finished = h.takeTurn(l.early, h.Uptime()+turn, finished); len(l.early) > 0 {
			w.roomOf(l).add(l.source, l.early...)
			l.newUntil = 0
		}
		l.early = nil
	}
	return finished
}

// takeTurn handles events until an uptime, and at least one message.
func (h *Host) takeTurn(events []event, until time.Duration, finished []event) (left, done []event) {
	for more := true; more && len(events) > 0 && h.handle(&events[0], until, h.letPass); more = h.Uptime() < until {
		finished = append(finished, events[0])
		events[0], events = event{}, events[1:]
	}
	return events, finished
}
