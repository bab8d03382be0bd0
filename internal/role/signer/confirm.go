package signer

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/wire"
)

func (se *sealer) newRoll() *confirm.Roll {
	return confirm.New(se.env, confirm.Config{
		Verifier: se.verifier,
		Head:     se.state,
		Outrun:   func() bool { return se.feed.Shown() != nil },
		Ask: func(call *wire.RollCall) {
			se.broadcast(call)
			se.roll.Heard(&se.report(call).Report)
		},
		Unconfirmed: func(height uint64) error {
			return fmt.Errorf("%w: no quorum of signers has confirmed its head, at height %d", ErrBehind, height)
		},
	})
}

// ConfirmHead calls done once the head holds every block that was sealed before
// the call, or with ErrBehind if no quorum shows that in time. Having been
// ready proves nothing, since the signer may have been cut off since.
func (se *sealer) ConfirmHead(patience time.Duration, done func(error)) {
	if _, err := se.id(); errors.Is(err, trust.ErrNotSigner) {
		done(err) // the others would not answer
		return
	}
	se.checkAwake()
	se.roll.Call(patience, done)
}
