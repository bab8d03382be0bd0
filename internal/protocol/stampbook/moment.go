package stampbook

import (
	"time"

	"meshlock/internal/core/codec"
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

// Code implements codec.Value. Pass a decoded Time to MomentAt.
func (m *Moment) Code(c *codec.Coder) {
	unixMilli := uint64(max(0, m.Time.UnixMilli()))
	codec.Uint(c, &unixMilli)
	if c.Decoding() {
		m.Time = time.UnixMilli(int64(unixMilli))
	}
}

// Age errs toward long ago, since the wall clock may have been set back and the uptime stops in some pauses.
func (m Moment) Age(env node.Env) time.Duration {
	return max(env.Uptime()-m.uptime, env.Now().Sub(m.Time))
}
