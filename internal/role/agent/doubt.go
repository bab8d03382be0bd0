package agent

import (
	"errors"
	"time"

	"meshlock/internal/core/trust"
)

// A denial stops traffic at once, but it may be void: its signer removed as stolen, in news that a liar
// keeps from this machine and its peer alike. So a machine that a denial parts from another
// looks for that news before it refuses.
const (
	// doubtEvery is under contactLinger, so that each tick of a contact counts.
	doubtEvery  = 750 * time.Millisecond
	doubtVisits = 3
)

func byDenial(err error) bool {
	return errors.Is(err, trust.ErrDenied) || errors.Is(err, trust.ErrSignerSuspended)
}

// doubt evens out heads and denials with a few machines outside the relay tree.
func (a *Agent) doubt() {
	if now := a.env.Uptime(); now >= a.nextDoubt {
		a.nextDoubt = now + doubtEvery
		a.noteWaiting()
		a.visitOthers(doubtVisits)
	}
}

// denied returns why this machine's own denials block it, or nil.
func (a *Agent) denied() error {
	if a.self.credential == nil {
		return nil
	}
	return a.denials.Refuses(a.self.credential)
}
