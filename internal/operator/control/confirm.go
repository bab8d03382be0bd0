package control

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// A command confirms a head in one call, and reads or acts in later ones. In between the role may start again from a
// disk that lacks its last blocks. So a client remembers the confirmed height, and each later call requires that height.

// ConfirmRoute waits, for at most the time given, until a quorum has shown that the node's head is the latest.
// Call it through Client.Confirm.
var ConfirmRoute = Route[time.Duration, Confirmation]{Path: "/v1/confirm"}

// A Confirmation gives a height that covers all that was sealed before the request.
type Confirmation struct {
	Height uint64 `json:"height"`
}

// Confirm returns the height that a quorum has confirmed, and requires it from then on.
func (c *Client) Confirm(ctx context.Context, patience time.Duration) (uint64, error) {
	confirmed, err := ConfirmRoute.Call(ctx, c, patience)
	if err != nil {
		return 0, err
	}
	c.Require(confirmed.Height)
	return confirmed.Height, nil
}

// Require has a server refuse this client's later calls while its head is below a height.
func (c *Client) Require(height uint64) {
	for old := c.required.Load(); old < height && !c.required.CompareAndSwap(old, height); {
		old = c.required.Load()
	}
}

// requiredFor spares a confirmation, which is how a caller waits for the server to catch up.
func (c *Client) requiredFor(path string) uint64 {
	if path == ConfirmRoute.Path {
		return 0
	}
	return c.required.Load()
}

const requiredHeader = "Meshlock-Required-Height"

type requiredKey struct{}

// RequiredHeight returns the lowest head from which a call may be answered.
func RequiredHeight(ctx context.Context) uint64 {
	height, _ := ctx.Value(requiredKey{}).(uint64)
	return height
}

func contextOf(r *http.Request) context.Context {
	height, _ := strconv.ParseUint(r.Header.Get(requiredHeader), 10, 64) // an earlier release requires none
	return context.WithValue(r.Context(), requiredKey{}, height)
}
