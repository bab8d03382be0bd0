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

func TestAPauseDoesNotPostdateABoundedMoment(t *testing.T) {
	given := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct{ slept, skew, passedOnHost time.Duration }{
		"no pause":                        {passedOnHost: time.Hour},
		"a pause that stops both clocks":  {passedOnHost: time.Second},
		"such a pause of a fast clock":    {skew: time.Minute, passedOnHost: time.Second},
		"a sleep just before the command": {slept: time.Minute, passedOnHost: time.Hour},
	} {
		host := &hostClocks{wall: given.Add(c.skew)}
		moment := stampbook.MomentAt(host, host.wall, given.Add(-c.slept)).Bounded(c.slept)
		host.wall, host.uptime = host.wall.Add(c.passedOnHost), c.passedOnHost
		if then, known := moment.NetworkTime(host, given.Add(time.Hour)); !known || !then.Equal(given) {
			t.Errorf("%s: the date is off by %v; known: %t", name, then.Sub(given), known)
		}
		if paused := c.passedOnHost < time.Hour; moment.NearAPause(host, given.Add(time.Hour)) != paused {
			t.Errorf("%s: NearAPause is not %t", name, paused)
		}
	}
}
