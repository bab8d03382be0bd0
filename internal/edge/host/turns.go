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

// waitingRooms keep a flood from many addresses to a room of its own. Each room gets a slice in each round.
type waitingRooms struct {
	favoured waitingRoom
	// An address that uses up its turn in light goes to heavy, until a turn there finds it with nothing waiting.
	light, heavy waitingRoom
}

func (w *waitingRooms) roomOf(l *link) *waitingRoom {
	switch {
	case l.favoured:
		return &w.favoured
	case w.heavy.has(l.source):
		return &w.heavy
	default:
		return &w.light
	}
}

func (w *waitingRooms) has(l *link) bool { return w.roomOf(l).has(l.source) }
func (w *waitingRooms) add(e event)      { w.roomOf(e.link).add(e.link.source, e) }

func (w *waitingRooms) empty() bool {
	return len(w.favoured.order)+len(w.light.order)+len(w.heavy.order) == 0
}

// A waitingRoom holds the left-over events of accepted links, by address.
type waitingRoom struct {
	bySource map[netip.Addr][]event
	order    []netip.Addr
}

func (w *waitingRoom) has(source netip.Addr) bool {
	_, waits := w.bySource[source]
	return waits
}

func (w *waitingRoom) add(source netip.Addr, events ...event) {
	if w.bySource == nil {
		w.bySource = map[netip.Addr][]event{}
	}
	if !w.has(source) {
		w.order = append(w.order, source)
	}
	if waiting := w.bySource[source]; len(waiting) > 0 {
		events = append(waiting, events...)
	}
	w.bySource[source] = events
}

// takeTurns serves each room, and appends the events that it finishes.
func (h *Host) takeTurns(finished []event) []event {
	w := &h.waiting
	if w.empty() {
		return finished
	}
	finished = h.serve(&w.favoured, &w.favoured, finished)
	finished = h.serve(&w.light, &w.heavy, finished)
	return h.serve(&w.heavy, &w.heavy, finished)
}

// serve gives one address after another a tenth of a slice, for one slice. Those that use it up go to the end of next.
func (h *Host) serve(w, next *waitingRoom, finished []event) []event {
	for end := h.Uptime() + slice; len(w.order) > 0 && h.Uptime() < end; {
		source, until := w.order[0], h.Uptime()+slice/10
		events := w.bySource[source]
		for more := true; more && len(events) > 0 && h.handle(&events[0], until); more = h.Uptime() < until {
			finished = append(finished, events[0])
			events[0], events = event{}, events[1:]
		}
		w.order = w.order[1:]
		if delete(w.bySource, source); len(events) > 0 || h.Uptime() > until {
			next.add(source, events...)
		}
	}
	if len(w.order) == 0 {
		*w = waitingRoom{}
	}
	return finished
}
