package cli

import (
	"time"

	"meshlock/internal/operator/control"
)

// briefly is how long a command waits for a quorum when it has something to say without one.
const briefly = 2 * time.Second

// catchUp waits, within --timeout, until the signer holds all that was sealed
// before the call. What a command then finds to be "so already" is so.
func (a *app) catchUp() error { return a.catchUpWithin(a.timeout) }

func (a *app) catchUpWithin(patience time.Duration) error {
	// The signer gives up first, because it can say why.
	_, err := call(a, a.signer(), control.ConfirmRoute, min(patience, a.timeout*3/4))
	return err
}
