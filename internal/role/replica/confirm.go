package replica

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/wire"
)

// ErrUnconfirmed means that the replica's head may be old.
var ErrUnconfirmed = errors.New("no quorum of signers has confirmed this replica's head")

func (r *Replica) newRoll() *confirm.Roll {
	return confirm.New(r.env, confirm.Config{
		Verifier:    r.verifier,
		Head:        r.head,
		Outrun:      func() bool { return r.feed.Shown() != nil },
		Ask:         func(call *wire.RollCall) { r.links.sendToSigners(call, everySigner) },
		Unconfirmed: func(height uint64) error { return fmt.Errorf("%w, at height %d", ErrUnconfirmed, height) },
	})
}

// ConfirmHead calls done once the head holds every block that was sealed before
// the call, or with ErrUnconfirmed if no quorum shows that in time. Signers dial
// every replica, so it needs no leader.
func (r *Replica) ConfirmHead(patience time.Duration, done func(error)) { r.roll.Call(patience, done) }
