package agent

import (
	"fmt"

	"meshlock/internal/core/trust"
)

// A TurnedAwayError is another machine's reason for refusing this one.
type TurnedAwayError struct {
	// Refusal is zero for a reason that is not the gate's.
	Refusal trust.Refusal
	// NotReady says that the peer passes no traffic yet.
	NotReady bool
	Reason   string
	Height   uint64
}

func (e *TurnedAwayError) Error() string {
	return fmt.Sprintf("the peer refuses this machine at height %d: %q", e.Height, e.Reason)
}

func (e *TurnedAwayError) Unwrap() error { return e.Refusal.Err() }
