package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
)

// A network that cannot supersede a branch waits for its depots without a limit.
func TestTheListeningBeginsAfterASilenceOfAnyLength(t *testing.T) {
	r := rackOn(t, trusttest.New(1, 4, trusttest.FirstRules), "oslo", "rome", "bern")
	latest := r.grow()
	r.restore(r.snapshot)
	r.world.Run(time.Minute)
	r.run(0, r.old)
	r.run(1, r.old)
	r.run(2, latest).Distance = 200 * time.Millisecond
	r.neverVotes(25 * time.Second)
}
