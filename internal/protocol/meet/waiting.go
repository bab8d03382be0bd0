package meet

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/protocol/meet/greeting"
)

const (
	// maxQueued is a second or two of Calls. One more takes the place of the oldest.
	maxQueued = 8192
	// A caller that has sent no copy for longestQueued may have gone, and one that has waited for so long is about to be late.
	longestQueued = 2500 * time.Millisecond
	// A network with so many Calls waiting is a crowd.
	crowdAt = 64
)

// newCalls wait in two lines, which take turns. Anybody with a roster can make Calls in any name, even
// a revoked machine. A flood of those shares its line only with other crowds, such as a large depot behind one NAT.
type newCalls struct {
	few, crowds waitingCalls
	crowdsNext  bool
}

func (n *newCalls) add(in arrival, now time.Duration) {
	id, from := greeting.IDOf(in.call), in.network()
	if n.crowds.byID[id] != nil || n.few.byID[id] == nil && from.IsValid() && n.few.from[from]+n.crowds.from[from] >= crowdAt {
		n.crowds.add(in, now)
	} else {
		n.few.add(in, now)
	}
}

func (n *newCalls) longestWait(now time.Duration) time.Duration {
	return max(n.few.longestWait(now), n.crowds.longestWait(now))
}

func (n *newCalls) empty() bool { return len(n.few.order)+len(n.crowds.order) == 0 }

func (n *newCalls) next(now time.Duration) (copies []arrival) {
	for len(copies) == 0 && !n.empty() {
		if n.crowdsNext = !n.crowdsNext; n.crowdsNext {
			copies = n.few.next(now)
		} else {
			copies = n.crowds.next(now)
		}
	}
	return copies
}

// network is unset for a ring, since a relay rings only for members.
func (in arrival) network() netip.Prefix {
	network, _ := in.from.Addr().Prefix(min(in.from.Addr().BitLen(), 64)) // that length is valid
	return network
}

// waitingCalls are those that have no Answer yet. Each is one record, however many copies come.
//
// A burst is answered in order, which makes the longest wait shortest. In a lasting overload
// that would make every caller late, so the newest go first while the oldest has waited too long.
type waitingCalls struct {
	order []*waitingCall
	byID  map[greeting.ID]*waitingCall
	from  map[netip.Prefix]int
}

type waitingCall struct {
	from  netip.Prefix
	id    greeting.ID
	since time.Duration
	// copies has the latest by each way, and the very latest last.
	copies []arrival
}

func (w *waitingCalls) add(in arrival, now time.Duration) {
	id := greeting.IDOf(in.call)
	if w.byID == nil {
		w.byID, w.from = map[greeting.ID]*waitingCall{}, map[netip.Prefix]int{}
	}
	c := w.byID[id]
	if c == nil {
		if len(w.order) == maxQueued {
			w.take(0)
		}
		c = &waitingCall{id: id, from: in.network(), since: now}
		w.from[c.from]++
		w.order, w.byID[id] = append(w.order, c), c
	}
	c.copies = append(slices.DeleteFunc(c.copies, func(other arrival) bool { return other.relay.Machine == in.relay.Machine }), in)
}

// longestWait is zero if none waits.
func (w *waitingCalls) longestWait(now time.Duration) time.Duration {
	if len(w.order) == 0 {
		return 0
	}
	return now - w.order[0].since
}

// next takes out the Call whose turn it is, and returns its recent copies. It returns none if no caller is left.
func (w *waitingCalls) next(now time.Duration) (copies []arrival) {
	for len(copies) == 0 && len(w.order) > 0 {
		turn := 0
		if w.longestWait(now) >= longestQueued {
			turn = len(w.order) - 1
		}
		copies = slices.DeleteFunc(w.take(turn).copies, func(in arrival) bool { return now-in.at >= longestQueued })
	}
	return copies
}

// take takes out the first or the last.
func (w *waitingCalls) take(i int) *waitingCall {
	c := w.order[i]
	delete(w.byID, c.id)
	if w.from[c.from]--; w.from[c.from] == 0 {
		delete(w.from, c.from)
	}
	w.order[i] = nil
	switch {
	case len(w.order) == 1:
		*w = waitingCalls{}
	case i == 0:
		w.order = w.order[1:]
	default:
		w.order = w.order[:i]
	}
	return c
}
