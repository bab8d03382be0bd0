package tunnel

import (
	"sync"
	"time"

	"github.com/tailscale/wireguard-go/device"
)

// A process that was frozen finds packets from and for its peers waiting beside any revocation of those peers. The packets are quicker
// to handle, so they are held back for a moment. A freeze of shortestSleep also makes the agent ask what it has missed.
const shortestFreeze, newsFirst, pulseEvery = 500 * time.Millisecond, 250 * time.Millisecond, 250 * time.Millisecond

// A thaw notices a freeze by the kernel's stamp on the oldest datagram, or by a late pulse if the socket was quiet for most of it.
// The pulse stops once nothing has been read or sent for longer than a session lasts.
type thaw struct {
	mu                                 sync.Mutex
	lastRead, lastUnstamped, holdUntil time.Time
	// pulseDue is zero while there is no pulse.
	pulseDue time.Time
}

// delay follows each read, and returns how long to hold what it gave. A reader that is working through a backlog is not held.
func (t *thaw) delay(arrived, now time.Time) (hold time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checkPulse(now)
	if !arrived.IsZero() && min(now.Sub(arrived), now.Sub(t.lastRead)) >= shortestFreeze {
		t.holdUntil = now.Add(newsFirst)
	}
	hold = max(0, t.holdUntil.Sub(now))
	t.lastRead = now.Add(hold)
	return hold
}

// delayUnstamped returns how long to hold packets that the machine's programs have sent, or that came on a link.
func (t *thaw) delayUnstamped(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checkPulse(now)
	t.lastUnstamped = now
	return max(0, t.holdUntil.Sub(now))
}

// checkPulse is for whichever runs first after a freeze: the reader, the sender or the pulse. It starts a pulse that has stopped.
func (t *thaw) checkPulse(now time.Time) {
	if t.pulseDue.IsZero() {
		t.planPulse(now)
	} else if now.Sub(t.pulseDue) >= shortestFreeze {
		t.pulseDue, t.holdUntil = now, now.Add(newsFirst)
	}
}

func (t *thaw) planPulse(now time.Time) {
	t.pulseDue = now.Add(pulseEvery)
	time.AfterFunc(pulseEvery, t.pulse)
}

func (t *thaw) pulse() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.checkPulse(now)
	t.pulseDue = time.Time{}
	if min(now.Sub(t.lastRead), now.Sub(t.lastUnstamped)) < device.RejectAfterTime {
		t.planPulse(now)
	}
}
