package stampbook_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/stampbook"
)

type hostClocks struct {
	node.Env
	wall   time.Time
	uptime time.Duration
}

func (h *hostClocks) Now() time.Time        { return h.wall }
func (h *hostClocks) Uptime() time.Duration { return h.uptime }

func TestAPauseDoesNotPostdateAMoment(t *testing.T) {
	given := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct {
		// ahead is how far the host's clock was ahead of the network's, as the signer then knew it.
		ahead, passedOnHost, wantErringEarly time.Duration
	}{
		"no pause":                        {passedOnHost: time.Hour},
		"a pause that stops both clocks":  {passedOnHost: time.Second},
		"a sleep just before the command": {ahead: time.Minute, passedOnHost: time.Hour, wantErringEarly: -time.Minute},
	} {
		host := &hostClocks{wall: given}
		moment := stampbook.MomentAt(host, given, given.Add(-c.ahead))
		host.wall, host.uptime = given.Add(c.passedOnHost), c.passedOnHost
		then, known := moment.NetworkTime(host, given.Add(time.Hour))
		early, _ := moment.ErringEarly().NetworkTime(host, given.Add(time.Hour))
		if !known || !then.Equal(given) || early.Sub(given) != c.wantErringEarly {
			t.Errorf("%s: the dates are off by %v and %v; known: %t", name, then.Sub(given), early.Sub(given), known)
		}
	}
}
