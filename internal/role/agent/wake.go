package agent

import (
	"errors"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
)

const (
	// A machine looks at its clocks every wakeCheck, so a gap of shortestSleep shows that it has not been running.
	wakeCheck, shortestSleep = 500 * time.Millisecond, 750 * time.Millisecond
	// No load explains a gap of certainSleep.
	certainSleep = wakeCheck + 5*time.Second
)

var errWoken = errors.New("this machine has been asleep")

// A wakeWatch notices that the machine was frozen, which makes its timers late, or suspended,
// which only the wall clock shows. A clock that is set forward passes for that too.
//
// Timers are also late on a machine that is short of processor time, which has missed nothing. If it dialled every link
// and peer again, it would be later still. So it keeps its links while they show that they work, and after a short gap its peers too.
type wakeWatch struct {
	env node.Env
	// spares reports whether no callers are queueing for the processor.
	spares func() bool
	// stalled follows a short gap, and woke a long one.
	stalled, woke func(relay.Stall)

	lastUptime time.Duration
	lastTime   time.Time
	// gap is the longest since the last look.
	gap, strain time.Duration
	// crowdedUntil is certainSleep after callers were last seen queueing.
	crowdedUntil time.Duration
}

func (w *wakeWatch) start() {
	w.lastUptime, w.lastTime = w.env.Uptime(), w.env.Now().Round(0)
	due := w.lastUptime + wakeCheck
	var tick func()
	tick = func() {
		if late := w.env.Uptime() - due; late < shortestSleep-wakeCheck {
			w.strain = max(late, w.strain*7/8)
		}
		due = w.env.Uptime() + wakeCheck
		w.env.After(wakeCheck, tick)
		w.look()
	}
	w.env.After(wakeCheck, tick)
}

// look acts on the gap since the machine was last seen running. It also comes before each verdict.
func (w *wakeWatch) look() {
	w.noteRunning()
	gap, stall := w.gap, relay.Stall{Strain: w.strain, Crowded: w.lastUptime < w.crowdedUntil, Long: w.gap >= certainSleep}
	switch w.gap = 0; {
	case stall.Long:
		w.woke(stall)
	case gap >= shortestSleep:
		w.stalled(stall)
	}
}

// noteRunning only measures that gap. It is for the middle of a message whose link a survey would close.
func (w *wakeWatch) noteRunning() {
	if w.env != nil {
		uptime, now := w.env.Uptime(), w.env.Now().Round(0)
		w.gap = max(w.gap, uptime-w.lastUptime, now.Sub(w.lastTime))
		if w.gap < shortestSleep && !w.spares() {
			w.crowdedUntil = uptime + certainSleep
		}
		w.lastUptime, w.lastTime = uptime, now
	}
}

// stalled holds new peers until a link has shown that the machine missed nothing.
func (a *Agent) stalled(stall relay.Stall) { a.relay.Recheck(stall, a.reconsider) }

// woke holds all traffic until others have said what the machine missed.
func (a *Agent) woke(stall relay.Stall) {
	a.env.Log().Info("the machine has been asleep, and asks what it has missed")
	peers := a.peers.Clear(errWoken)
	a.stalled(stall)
	a.meetings.Moved()
	a.redial(peers)
	a.env.Post(a.NetworkChanged)
}
