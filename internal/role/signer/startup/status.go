package startup

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// mostNamed bounds the depots that a status names.
const mostNamed = 8

// WaitingFor says why a signer that has not caught up does not vote. The hint says how an operator ends a wait that has no limit.
func (c *Check) WaitingFor(hint string) string {
	head, call := c.head(), c.cfg.RollCall()
	switch {
	case c.Outranked():
		return fmt.Sprintf("height %d is sealed, and it is looking for the blocks above its own, %d", c.HighestSealed(), head.Height())
	case call.Parted(head):
		return "its log is on another branch than that of the other signers"
	case !call.Answered(head):
		return "it has yet to hear from a quorum of signers, and catch up with them; it waits for " + strings.Join(call.Awaited(head), ", ")
	case c.SetBack() && head.Height() == 0:
		return "its log is empty, but the network is not new: it waits for a server that has the log, or a machine that holds a head" + hint
	case c.SetBack():
		return fmt.Sprintf("its log ends at height %d, but %s has held height %d: it waits for a server or a machine that has more", head.Height(), c.whoHeld(), c.MostHeld()) + hint
	}
	lacking := c.depotsLacking()
	if lacking == 0 {
		return fmt.Sprintf("the signers have just started or woken, and it waits a few seconds for any machine with a later head, of %d that it asks; on a thin line that takes a minute at most", c.canvass.Asks())
	}
	var slots []uint32
	if c.canvass.Everyone {
		if slots = c.canvass.Missing(); len(slots) == 0 {
			return "it was restored from a backup that has no machine to ask: it waits for a server or a machine that has more" + hint
		}
		return fmt.Sprintf("it was restored from a backup or a copy, so it waits for every machine, and %d have not answered, in these depots: %s",
			len(slots), c.depotsOf(slots)) + hint
	}
	for _, depot := range c.canvass.Silent() {
		slots = append(slots, c.canvass.Machines(depot)[0])
	}
	waiting := fmt.Sprintf("the signers have just started, and their disks may be old: it waits for a machine in %d of these depots: %s", lacking, c.depotsOf(slots))
	if c.waitEnds() {
		return fmt.Sprintf("%s; it goes on without them after %v", waiting, LongestWait)
	}
	return waiting + hint
}

func (c *Check) depotsOf(slots []uint32) string {
	depots := map[string]bool{}
	for _, slot := range slots {
		depots[c.cfg.Ledger.InSlot(slot).Depot] = true
	}
	names := slices.Sorted(maps.Keys(depots))
	if len(names) > mostNamed {
		names = append(names[:mostNamed], fmt.Sprintf("and %d others", len(names)-mostNamed))
	}
	return strings.Join(names, ", ")
}
