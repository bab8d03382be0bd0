package stampbook

import (
	"time"

	"meshlock/internal/protocol/node"
)

// A Moment is when a signer was given a command, by both of its own clocks.
type Moment struct {
	// Time is the wall clock's reading, which is all that outlasts a restart.
	Time   time.Time
	uptime time.Duration
}

// MomentAt returns the moment at which the wall clock had a reading, or the present if that is yet to come.
func MomentAt(env node.Env, reading time.Time) Moment {
	reading = reading.Round(0)
	return Moment{reading, env.Uptime() - max(0, env.Now().Sub(reading))}
}

// Age errs toward long ago, since the wall clock may have been set back and the uptime stops in some pauses.
func (m Moment) Age(env node.Env) time.Duration {
	return max(env.Uptime()-m.uptime, env.Now().Sub(m.Time))
}
