package feed

import (
	"cmp"
	"math"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/protocol/wire"
)

// reportHeld answers a poll for unsealed revocations, once, if the machine is among those asked and has a denial alarm.
func (c *census) reportHeld(to *poll, lastSlot uint32) {
	to.reported, to.finished = true, true
	own, ok := c.describe()
	if !ok || own.Slot > lastSlot || own.Conditions&wire.DenialAlarm == 0 {
		return
	}
	all := heldIn(c.denials.Cases())
	count := uint16(min(len(all), math.MaxUint16))
	if len(all) == 0 { // the alarm is about a signer's removal
		all = []wire.Held{{}}
	}
	var reports []wire.Report
	for _, held := range all[:min(len(all), wire.MaxHeld)] {
		held.Of = count
		report := held.Report(own.Slot)
		report.Signature = c.identity.Sign(report.HeldStatement(c.State().Network, to.Nonce))
		reports = append(reports, report)
	}
	c.collect(to, reports)
}

// heldIn lists each signer's part in some revocations once. Those that block for good come first, and those that only await a seal last.
func heldIn(cases []blocklist.Case) (all []wire.Held) {
	urgency := map[blocklist.Fate]int{blocklist.Stale: 2, blocklist.Lapsed: 1}
	slices.SortStableFunc(cases, func(a, b blocklist.Case) int { return cmp.Compare(urgency[b.Fate], urgency[a.Fate]) })
	listed := map[wire.Held]bool{}
	for _, c := range cases {
		held := wire.Held{Slot: c.Machine.Slot, Since: c.Machine.Seen, Identity: c.Machine.Identity, Fate: uint8(c.Fate)}
		if !c.Hold && len(c.Signers) == 1 {
			c.Signers = append(slices.Clip(c.Signers), wire.NoHold)
		}
		for _, held.Signer = range c.Signers {
			if !listed[held] {
				listed[held], all = true, append(all, held)
			}
		}
	}
	return all
}
