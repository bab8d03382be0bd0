package agent

import (
	"errors"
	"time"

	"meshlock/internal/protocol/node"
)

const (
	// A machine looks at its clocks this often with peers or contacts, and without.
	busyWakeCheck, idleWakeCheck = 500 * time.Millisecond, 5 * time.Second
	// shortestSleep is how late a look must be to show that the machine has not been running.
	shortestSleep = 5 * time.Second
)

var errWoken = errors.New("this machine has been asleep")

// A wakeWatch notices that the machine was frozen, which makes its timers late, or suspended,
// which only the wall clock shows. A clock that is set forward passes for that too.
//
// Timers are also late on a machine that is short of processor time. Such a machine still hears its links, so it has
// missed nothing. If it took itself for woken, it would dial every link and peer again, and be later still.
type wakeWatch struct {
	env  node.Env
	busy func() bool
	woke func()

	dueUptime time.Duration
	dueTime   time.Time
	timer     node.Timer
}

// look calls woke if the last look was too long ago, and arranges the next.
func (w *wakeWatch) look() {
	uptime, now := w.env.Uptime(), w.env.Now().Round(0)
	slept, pause := w.slept(uptime, now), idleWakeCheck
	if w.busy() {
		pause = busyWakeCheck
	}
	stop(&w.timer)
	w.dueUptime, w.dueTime, w.timer = uptime+pause, now.Add(pause), w.env.After(pause, w.look)
	if slept {
		w.woke()
	}
}

func (w *wakeWatch) slept(uptime time.Duration, now time.Time) bool {
	return w.timer != nil && max(uptime-w.dueUptime, now.Sub(w.dueTime)) >= shortestSleep
}

// noteRunning follows a message. A sleep then counts from now, however late the next look is.
func (w *wakeWatch) noteRunning() {
	if w.timer == nil || w.env.Uptime() <= w.dueUptime {
		return
	}
	if uptime, now := w.env.Uptime(), w.env.Now().Round(0); !w.slept(uptime, now) {
		w.dueUptime, w.dueTime = uptime, now
	}
}

// woke holds all traffic until others have said what the machine missed.
func (a *Agent) woke() {
	a.env.Log().Info("the machine has been asleep, and asks what it has missed")
	a.rejoin(a.peers.Clear(errWoken))
	a.env.Post(a.NetworkChanged)
}
