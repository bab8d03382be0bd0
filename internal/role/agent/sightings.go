package agent

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/role/agent/store"
)

const sightingsFile, maxSightings = "sightings", 4096

// sightings are the dates at which the machine last heard those near it. They are stored, since
// a whole site may be switched off before a roll call has learnt which of its machines ran.
type sightings struct {
	dates []sighting
	file  *store.File
}

type sighting struct {
	slot uint32
	unix uint64
}

func (s *sightings) Code(c *codec.Coder) {
	codec.ListOf(c, &s.dates, maxSightings, func(c *codec.Coder, d *sighting) {
		codec.Uint(c, &d.slot)
		codec.Uint(c, &d.unix)
	})
}

// review stores them once a machine is new, or a date is out by some slack. Its first call loads them.
func (s *sightings) review(a *Agent, slack time.Duration) {
	started := a.env.Now().Add(-a.env.Uptime())
	if s.file == nil {
		s.file = store.AddValue(a.writer, sightingsFile, s)
		for _, d := range s.dates {
			a.presence.HeardNear(d.slot, roll.Seconds(uint64(max(0, a.env.Now().Unix()-int64(d.unix)))))
		}
	}
	var dates []sighting
	known := a.presence.Near()
	for _, slot := range slices.Sorted(maps.Keys(known)) {
		if len(dates) < maxSightings {
			dates = append(dates, sighting{slot, uint64(max(0, started.Add(known[slot]).Unix()))})
		}
	}
	if !slices.EqualFunc(dates, s.dates, func(d, stored sighting) bool {
		return d.slot == stored.slot && d.unix <= stored.unix+uint64(slack/time.Second)
	}) {
		s.dates = dates
		s.file.SaveIn(cacheDelay)
	}
}
