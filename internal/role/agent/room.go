package agent

import (
	"errors"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
)

// A machine may have traffic for thousands of addresses at which nobody answers. No limit
// on wants or dials lets those keep out a machine that is there: what has failed gives way.
const (
	maxWants = 8192
	// At most maxVacant wants are begun for slots that the roster proves empty. The tunnel asks again for the rest.
	maxVacant = 256
	// At maxDials, a dial that has had no answer for dialGrace makes room for another.
	maxDials, dialGrace = 2048, 1500 * time.Millisecond
	// From crowdedWants on, the machines that have failed share failedDialRate calls or dials a second.
	failedDialRate = 200
	// A failure counts for failureLife, and for up to twice that.
	failureLife = 5 * time.Minute
	// An overloaded machine calls one that may have gone once in longShotEvery.
	longShotEvery = 2 * time.Second
)

var errGaveWay = errors.New("no answer before other machines' turn")

// A wantRoom says who gets a want or a dial when there are too many.
type wantRoom struct {
	bySlot map[uint32]*want
	vacant int
	// failed holds when a dial to each slot last came to nothing.
	failed       map[uint32]time.Duration
	prunedAt     time.Duration
	queue        wantQueue
	nextLongShot time.Duration
	shortfalls   shortfalls
}

func (r *wantRoom) noteFailure(slot uint32, now time.Duration) {
	if r.failed == nil {
		r.failed = map[uint32]time.Duration{}
	}
	if r.failed[slot] = now; now-r.prunedAt >= failureLife {
		r.prunedAt = now
		maps.DeleteFunc(r.failed, func(_ uint32, at time.Duration) bool { return now-at >= failureLife })
	}
}

// provedVacant reports whether the newest checkpoint shows no machine in a slot, or the slot only stands in for an address's.
func (a *Agent) provedVacant(slot uint32) bool {
	_, unlocated := roster.UnlocatedHost(slot)
	return unlocated || a.head != nil && a.head.Known.Knows(slot) && !a.head.Entry(slot).Occupied()
}

// worthWanting reports whether traffic alone is reason enough for a new want.
func (a *Agent) worthWanting(slot uint32) bool {
	if a.provedVacant(slot) {
		return a.room.vacant < maxVacant
	}
	return a.hasTurn(slot)
}

// mayHaveGone reports whether the tunnel asks for a peer that has fallen silent, or for a machine that has failed lately.
func (a *Agent) mayHaveGone(slot uint32) bool {
	_, failed := a.room.failed[slot]
	return failed || a.peers.At(slot) != nil
}

// giveUpOn is an overloaded machine's way with one that may have gone. It parts with a peer that
// stays silent, for which the tunnel would go on sending pings and handshakes for minutes. The tunnel asks again while traffic waits.
func (a *Agent) giveUpOn(slot uint32) {
	p, now := a.peers.At(slot), a.env.Uptime()
	tunnel, hears := a.cfg.Tunnel.(hearer)
	switch since, failed := a.room.failed[slot]; {
	case p == nil || !hears:
	case !failed || tunnel.HeardWithin(p.Address(), now-since):
		a.room.noteFailure(slot, now)
	case now-since >= longestRecontactRest:
		a.peers.Remove(slot, errGaveWay)
	}
}

// hasTurn is false for a machine that has failed too lately, given how many have.
func (a *Agent) hasTurn(slot uint32) bool {
	r := &a.room
	at, failed := r.failed[slot]
	return !failed || len(a.wants) < crowdedWants || a.env.Uptime()-at >= time.Duration(len(r.failed))*time.Second/failedDialRate
}

// addWant fails only if callers wait for all the others.
func (a *Agent) addWant(w *want) error {
	r := &a.room
	if len(a.wants) >= maxWants {
		i := slices.IndexFunc(a.wants, func(old *want) bool { return len(old.waiters) == 0 && !old.answered() })
		if i < 0 {
			return errCrowded
		}
		a.wants[i].finish(Peer{})
	}
	if r.bySlot == nil {
		r.bySlot = map[uint32]*want{}
	}
	if w.beganVacant = a.provedVacant(w.slot); w.beganVacant {
		r.vacant++
	}
	a.wants, r.bySlot[w.slot] = append(a.wants, w), w
	return nil
}

func (a *Agent) dropWant(w *want) {
	r := &a.room
	if r.bySlot[w.slot] != w {
		return
	}
	if delete(r.bySlot, w.slot); w.beganVacant {
		r.vacant--
	}
	i := slices.Index(a.wants, w)
	a.wants = slices.Delete(a.wants, i, i+1)
}

// mayDial makes room for a want's dial, if it is its turn.
func (w *want) mayDial() bool {
	a := w.agent
	if len(w.waiters) == 0 && !a.hasTurn(w.slot) {
		return false
	}
	for _, c := range a.contacts.all {
		if a.contacts.dialled < maxDials || a.env.Uptime()-c.began < dialGrace {
			break
		}
		if c.want != nil && !c.closed && !c.answered() {
			c.close(errGaveWay)
			return true
		}
	}
	return a.contacts.dialled < maxDials || len(w.waiters) > 0
}
