package vote

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/retry"
)

func (se *Sealer) newRoll() *confirm.Roll {
	return confirm.New(se.env, confirm.Config{
		Verifier: se.view.Verifier,
		Head:     se.view.Head,
		Outrun:   func() bool { return se.view.Feed.Shown() != nil },
		Ask: func(call *wire.RollCall) {
			se.mail.Broadcast(call)
			se.roll.Heard(&se.Report(call).Report)
		},
		Unconfirmed: func(height uint64) error {
			return fmt.Errorf("%w: no quorum of signers has confirmed its head, at height %d", retry.ErrBehind, height)
		},
	})
}

// ConfirmHead calls done once the head holds every block that was sealed before
// the call, or with retry.ErrBehind if no quorum shows that in time. Having been
// ready proves nothing, since the signer may have been cut off since.
func (se *Sealer) ConfirmHead(patience time.Duration, done func(error)) {
	if _, err := se.view.ID(); errors.Is(err, trust.ErrNotSigner) {
		done(err) // the others would not answer
		return
	}
	se.CheckAwake()
	se.roll.Call(patience, done)
}

// AnswerConfirmed follows each new head, once every part has seen it.
func (se *Sealer) AnswerConfirmed() { se.roll.Advanced() }
