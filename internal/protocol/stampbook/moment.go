package stampbook

import (
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// A Moment is when a signer was given a command, by both of its own clocks and by the network's.
type Moment struct {
	// network is the zero of Unix time if the signer did not know it.
	wall, network time.Time
	uptime        time.Duration
	// resumed says that the signer has restarted since, so its uptime cannot show that the wall clock was set back.
	resumed bool
	// unknown says that the wall clock has been set back to before it.
	unknown bool
	// latest bounds the date in this run, unless it is zero.
	latest time.Time
}

// MomentAt returns the moment at which the wall clock had a reading, or the present if that is yet to come.
// NetworkNow is the network's time, or zero.
func MomentAt(env node.Env, reading, networkNow time.Time) Moment {
	reading = reading.Round(0)
	age := max(0, env.Now().Sub(reading))
	return Moment{wall: reading, network: time.UnixMilli(max(0, networkNow.Add(-age).UnixMilli())), uptime: env.Uptime() - age}
}

// Resumed returns a moment of the signer's last run, for use in this one.
func (m Moment) Resumed(env node.Env) Moment {
	age := env.Now().Sub(m.wall)
	m.uptime, m.resumed, m.unknown = env.Uptime()-age, true, m.unknown || age < 0
	return m
}

// Code implements codec.Value. Call Resumed on a decoded Moment.
func (m *Moment) Code(c *codec.Coder) {
	for _, t := range []*time.Time{&m.wall, &m.network} {
		unixMilli := uint64(max(0, t.UnixMilli()))
		codec.Uint(c, &unixMilli)
		if c.Decoding() {
			*t = time.UnixMilli(int64(unixMilli))
		}
	}
}

// Bounded returns a moment that no later pause can postdate. An earlier pause then antedates it, since the two look the same.
// Slept is how long the uptime, by which the signer keeps the network's time, is known to have stood still.
func (m Moment) Bounded(slept time.Duration) Moment {
	if m.network.UnixMilli() > 0 {
		m.latest = m.network.Add(max(0, slept))
	}
	return m
}

// NetworkTime returns what the network's clock read at the moment. It errs toward long ago,
// since the wall clock may have been set back and the uptime stops in some pauses.
func (m Moment) NetworkTime(env node.Env, networkNow time.Time) (then time.Time, known bool) {
	if m.resumed && m.network.UnixMilli() > 0 {
		return m.network, true
	}
	then = m.byAge(env, networkNow)
	if !m.latest.IsZero() && m.latest.Before(then) {
		then = m.latest
	}
	return then, !m.unknown
}

func (m Moment) byAge(env node.Env, networkNow time.Time) time.Time {
	return networkNow.Add(-max(env.Uptime()-m.uptime, env.Now().Sub(m.wall)))
}

// NearAPause reports whether a Bounded moment may be later than its date.
func (m Moment) NearAPause(env node.Env, networkNow time.Time) bool {
	return !m.latest.IsZero() && m.byAge(env, networkNow).Sub(m.latest) > Precision
}

// setBackRows bounds the rows that ClocksWentBack reads, since it holds up the server.
const setBackRows = 1 << 14

// ClocksWentBack reports whether the date of a resumed moment is in doubt, because blocks that followed it may have earlier stamps.
// Known is the signer's height at the moment. No single other signer can cause that doubt.
func (b *Book) ClocksWentBack(m Moment, known uint64, networkNow time.Time) bool {
	if !m.resumed {
		return false
	}
	if m.unknown || m.network.After(networkNow) {
		return true
	}
	stamps, _ := b.Page(known, setBackRows)
	last, wentBack := map[trust.SignerID]uint64{}, map[trust.SignerID]bool{}
	for _, s := range stamps {
		if s.Time < last[s.Signer] {
			wentBack[s.Signer] = true
		}
		last[s.Signer] = s.Time
	}
	return len(wentBack) > 1
}
