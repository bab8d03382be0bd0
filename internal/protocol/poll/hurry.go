package poll

import (
	"meshlock/internal/protocol/wave"
)

// HurryForPolls has a leaf take its turn early when a poll waits for a height that it lacks. Otherwise its answer could take a whole round.
func (c *Census) HurryForPolls(waves *wave.Pacer) { c.waves = waves }

// hurry asks again until the next wave has had time to reach the leaf's parent.
func (c *Census) hurry(p *poll, tries int) {
	if c.waves == nil || tries == 0 || p.finished || c.table.State().Height() >= p.Height {
		return
	}
	if c.waves.WaitsForTurns() {
		c.waves.TakeTurn()
	}
	c.table.Env.After(wave.Every/hurryTries, func() { c.hurry(p, tries-1) })
}

// hurryTries is for each interval between waves.
const hurryTries = 5
