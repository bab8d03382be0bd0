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
	if e.Refusal == 0 {
		return fmt.Sprintf("the peer takes no call at height %d, and says of itself: %q", e.Height, e.Reason)
	}
	return fmt.Sprintf("the peer refuses this machine at height %d: %q", e.Height, e.Reason)
}

func (e *TurnedAwayError) Unwrap() error { return e.Refusal.Err() }
