package signer

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/wire"
)

func (s *Signer) newRoll() *confirm.Roll {
	return confirm.New(s.env, confirm.Config{
		Verifier: s.verifier,
		Head:     s.state,
		Outrun:   func() bool { return s.feed.Shown() != nil },
		Ask: func(call *wire.RollCall) {
			s.broadcast(call)
			s.roll.Heard(&s.report(call).Report)
		},
		Unconfirmed: func(height uint64) error {
			return fmt.Errorf("%w: no quorum of signers has confirmed its head, at height %d", ErrBehind, height)
		},
	})
}

// ConfirmHead calls done once the head holds every block that was sealed before
// the call, or with ErrBehind if no quorum shows that in time. Having been
// ready proves nothing, since the signer may have been cut off since.
func (s *Signer) ConfirmHead(patience time.Duration, done func(error)) {
	if _, err := s.id(); errors.Is(err, trust.ErrNotSigner) {
		done(err) // the others would not answer
		return
	}
	s.roll.Call(patience, done)
}
