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

// A waitingRoom holds the left-over events of accepted links, by address.
type waitingRoom struct {
	bySource map[netip.Addr][]event
	order    []netip.Addr
}

func (w *waitingRoom) has(source netip.Addr) bool { return w.bySource[source] != nil }

func (w *waitingRoom) add(e event) {
	if w.bySource == nil {
		w.bySource = map[netip.Addr][]event{}
	}
	if !w.has(e.link.source) {
		w.order = append(w.order, e.link.source)
	}
	w.bySource[e.link.source] = append(w.bySource[e.link.source], e)
}

// takeTurns gives one address after another a tenth of a slice, for one slice.
// It appends the events that it finishes.
func (h *Host) takeTurns(finished []event) []event {
	w := &h.waiting
	for end := h.Uptime() + slice; len(w.order) > 0 && h.Uptime() < end; {
		source, until := w.order[0], h.Uptime()+slice/10
		events := w.bySource[source]
		for more := true; more && len(events) > 0 && h.handle(&events[0], until); more = h.Uptime() < until {
			finished = append(finished, events[0])
			events[0], events = event{}, events[1:]
		}
		if w.order = w.order[1:]; len(events) > 0 {
			w.bySource[source], w.order = events, append(w.order, source)
		} else {
			delete(w.bySource, source)
		}
	}
	if len(w.order) == 0 {
		*w = waitingRoom{}
	}
	return finished
}
