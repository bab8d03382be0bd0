package agent

import (
	"errors"
	"time"

	"meshlock/internal/core/trust"
)

// A notice stops traffic at once, but it may be void: its signer removed as stolen, or the
// notice withdrawn, in news that a liar keeps from this machine and its peer alike. So
// a machine that a notice parts from another looks for that news before it refuses.
const (
	// doubtEvery is under contactLinger, so that each tick of a contact counts.
	doubtEvery  = 750 * time.Millisecond
	doubtVisits = 3
)

func byNotice(err error) bool {
	return errors.Is(err, trust.ErrRevokedByNotice) || errors.Is(err, trust.ErrSignerSuspended)
}

// doubt evens out heads and notices with a few machines outside the relay tree.
func (a *Agent) doubt() {
	if now := a.env.Uptime(); now >= a.nextDoubt {
		a.nextDoubt = now + doubtEvery
		a.noteWaiting()
		a.visitOthers(doubtVisits)
	}
}

// denied returns why this machine's own notices block it, or nil.
func (a *Agent) denied() error {
	if a.self.credential == nil {
		return nil
	}
	return a.notices.Denies(a.head, a.self.credential)
}
