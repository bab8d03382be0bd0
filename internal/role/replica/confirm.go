package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const confirmInterval = 250 * time.Millisecond

// ErrUnconfirmed means that the replica's head may be old.
var ErrUnconfirmed = errors.New("no quorum of signers has confirmed this replica's head")

// A confirmation is a roll call that an operator waits for.
type confirmation struct {
	call  *sealing.RollCall
	timer node.Timer
	done  func(error)
}

// ConfirmHead calls done once the head holds every block that was sealed before
// the call, or with ErrUnconfirmed if no quorum shows that in time. Signers dial
// every replica, so it needs no leader.
func (r *Replica) ConfirmHead(patience time.Duration, done func(error)) {
	c := &confirmation{call: sealing.NewRollCall(r.env.Entropy(), r.verifier), done: done}
	r.confirmations = append(r.confirmations, c)
	deadline := r.env.Uptime() + patience
	var ask func()
	ask = func() {
		c.timer = r.env.After(confirmInterval, ask)
		if r.env.Uptime() > deadline {
			r.endConfirmation(c, fmt.Errorf("%w, at height %d", ErrUnconfirmed, r.head().Height()))
			return
		}
		r.links.sendToSigners(&wire.RollCall{Nonce: c.call.Nonce}, everySigner)
	}
	ask()
}

// checkConfirmations takes a report, or nil after a new head.
func (r *Replica) checkConfirmations(report *sealing.Report) {
	for _, c := range slices.Clone(r.confirmations) {
		if report != nil {
			c.call.Add(r.head(), report)
		}
		// A locked block may have been sealed and acknowledged already.
		if standing, ok := c.call.Result(r.head()); ok && standing.Lock == nil {
			r.endConfirmation(c, nil)
		}
	}
}

func (r *Replica) endConfirmation(c *confirmation, err error) {
	if i := slices.Index(r.confirmations, c); i >= 0 {
		r.confirmations = slices.Delete(r.confirmations, i, i+1)
		c.timer.Stop()
		c.done(err)
	}
}
