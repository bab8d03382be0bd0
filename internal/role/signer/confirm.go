package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A confirmation is a roll call that an operator waits for.
type confirmation struct {
	call  *sealing.RollCall
	timer node.Timer
	done  func(error)
}

// ConfirmHead calls done once the head holds every block that was sealed before
// the call, or with ErrBehind if no quorum shows that in time. Having been
// ready proves nothing, since the signer may have been cut off since.
func (s *Signer) ConfirmHead(patience time.Duration, done func(error)) {
	if _, err := s.id(); errors.Is(err, trust.ErrNotSigner) {
		done(err) // the others would not answer
		return
	}
	c := &confirmation{call: sealing.NewRollCall(s.env.Entropy(), s.verifier), done: done}
	s.confirmations = append(s.confirmations, c)
	deadline := s.env.Uptime() + patience
	var ask func()
	ask = func() {
		c.timer = s.env.After(rollCallInterval, ask)
		if s.env.Uptime() > deadline {
			s.endConfirmation(c, fmt.Errorf("%w: no quorum of signers has confirmed its head, at height %d", ErrBehind, s.state().Height()))
			return
		}
		s.broadcast(&wire.RollCall{Nonce: c.call.Nonce})
		s.checkConfirmations(&s.report(&wire.RollCall{Nonce: c.call.Nonce}).Report)
	}
	ask()
}

// checkConfirmations takes a report, or nil after a new head.
func (s *Signer) checkConfirmations(report *sealing.Report) {
	for _, c := range slices.Clone(s.confirmations) {
		if report != nil {
			c.call.Add(s.state(), report)
		}
		// A locked block may have been sealed and acknowledged already.
		if standing, ok := c.call.Result(s.state()); ok && standing.Lock == nil {
			s.endConfirmation(c, nil)
		}
	}
}

func (s *Signer) endConfirmation(c *confirmation, err error) {
	if i := slices.Index(s.confirmations, c); i >= 0 {
		s.confirmations = slices.Delete(s.confirmations, i, i+1)
		c.timer.Stop()
		c.done(err)
	}
}
