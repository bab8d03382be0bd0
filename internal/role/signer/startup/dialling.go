package startup

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// Beyond its sample, the signer dials up to extraDials machines in each round, in depots that it still needs.
	extraDials = 6
	// depotDials bounds the handshakes that a round is likely to start in one depot, with those still under way. All signers share its uplink with its traffic.
	depotDials = 2
	// roundDials bounds them into all depots. A dial to a machine that is off costs a few packets, and roundTries bounds those too.
	roundDials, roundTries = 128, 1024
	// MostDials are under way at once, which is enough for roundTries that go unanswered.
	MostDials = 20 * roundTries
)

// lookForBlocks dials machines while the signer is behind, unless a replica has the blocks.
func (c *Check) lookForBlocks() {
	offersBlocks := func(link node.Link) bool { return c.cfg.Feed.Height(link) > c.head().Height() }
	if c.cfg.Feed.Lost() != nil || !slices.ContainsFunc(c.cfg.Replicas(), offersBlocks) {
		c.followFurthest()
		c.dialPaced(c.drawFrom(slices.DeleteFunc(c.canvass.Silent(), c.canvass.Heard)))
	}
}

func (c *Check) askMachines() {
	lacking := c.depotsLacking() > 0
	slots := c.sampleLeft()
	if c.announced && lacking {
		slots = append(slots, c.drawLacking()...)
	}
	// A poll that brings answers faster than dials would goes first. A replica that drips them delays the dials by seconds at most.
	if c.polled < roundDials || c.polled < roundTries && c.env.Uptime()-c.announcedAt >= confirm.Patience {
		c.dialPaced(slots)
	}
	c.polled = 0
	// Whole depots answer a poll, so it waits a round, in which a quorum may end the asking.
	if c.announced && (lacking || len(slots) > 0) {
		c.tellReplicas(&wire.AskMachines{Nonce: trust.Hash(c.cfg.RollCall().Nonce)})
	}
	c.announce(true)
}

// sampleLeft returns the machines of the sample that are still worth dialling.
func (c *Check) sampleLeft() []uint32 {
	if !c.canvass.Listening(c.env.Uptime(), c.env.Now()) {
		return c.canvass.Undialled()
	}
	return append(c.canvass.Undialled(), c.canvass.Redials(roundDials)...)
}

// drawLacking returns random machines of those whose word is needed.
func (c *Check) drawLacking() (drawn []uint32) {
	if !c.canvass.Everyone {
		return c.drawFrom(c.canvass.Silent())
	}
	missing := c.canvass.Missing()
	for range min(extraDials, len(missing)) {
		drawn = append(drawn, missing[c.env.Rand().IntN(len(missing))])
	}
	return drawn
}

// drawFrom returns random machines of some depots.
func (c *Check) drawFrom(depots []roster.Depot) (drawn []uint32) {
	for range min(extraDials, depotDials*len(depots)) {
		slots := c.canvass.Machines(depots[c.env.Rand().IntN(len(depots))])
		drawn = append(drawn, slots[c.env.Rand().IntN(len(slots))])
	}
	return drawn
}

// dialPaced dials the first machines that their depots have room for. A line that fills answers more slowly, and so gets fewer dials.
func (c *Check) dialPaced(slots []uint32) {
	busy, load, free := map[roster.Depot]float64{}, 0.0, cmp.Or(c.cfg.Dials, MostDials)-c.Dialling()
	for _, q := range c.inquiries {
		if q.underWay() {
			busy[q.entry.Depot]++
		}
	}
	free = min(free, roundTries)
	for _, slot := range slots {
		if free <= 0 || load >= roundDials {
			return
		}
		switch q, depot := c.inquiries[slot], c.canvass.Head().Roster.Entry(slot).Depot; {
		case q != nil && !q.ended:
			c.canvass.Dialled(slot, c.env.Uptime()) // the listening may have begun again since this dial did
		case q == nil && busy[depot] < depotDials:
			busy[depot], load, free = busy[depot]+c.canvass.Load(depot), load+c.canvass.Load(depot), free-1
			c.inquire(slot)
		}
	}
}

// Dialling counts the dials that have neither opened nor ended.
func (c *Check) Dialling() (dials int) {
	for _, q := range c.inquiries {
		if !q.opened && !q.ended {
			dials++
		}
	}
	return dials
}

// Canvass returns whom the Check asks and who has answered, to read.
func (c *Check) Canvass() *confirm.Canvass { return &c.canvass }
