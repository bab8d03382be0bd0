package control

import (
	"context"
	"time"
)

// ShortOfRelays is the condition of a depot's root that nobody can dial, and that has links to fewer than two relays.
const ShortOfRelays = "short of relays"

// Survey polls the fleet once, for a diagnosis. It returns when enough says so, or when no report has come for quiet.
func (c *Client) Survey(ctx context.Context, query FleetQuery, quiet time.Duration, enough func(*Fleet) bool) (Fleet, error) {
	var err error
	if query.Since, err = PollRoute.Call(ctx, c, query.Height); err != nil {
		return Fleet{}, err
	}
	moved, unanswered := time.Now(), 0
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, quiet/8) {
		time.Sleep(pause)
		fleet, err := FleetRoute.Call(ctx, c, query)
		if fleet.Unanswered() != unanswered {
			moved, unanswered = time.Now(), fleet.Unanswered()
		}
		if err != nil || enough(&fleet) || time.Since(moved) > quiet {
			return fleet, err
		}
	}
}
