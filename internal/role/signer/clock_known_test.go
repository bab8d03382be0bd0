package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim/simtest"
)

// This is an expected failure. A token's issuer also goes by its own clock.
func TestOneFastClockDoesNotEndItsOwnSignersToken(t *testing.T) {
	c := newCluster(t, 4)
	token := c.depotToken(0, "york")
	c.joinNew(token, "york").must()
	c.signers[0].node.Skew = 2 * time.Hour
	c.world.Run(time.Minute)
	if err := c.joinNew(token, "york").wait(); err != nil {
		c.want(err, trust.ErrTokenExpired)
		simtest.ExpectedFailure(t)("a token for an hour is refused after a minute: %v", err)
	}
}
