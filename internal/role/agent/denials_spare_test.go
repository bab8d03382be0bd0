package agent_test

import (
	"testing"

	"meshlock/internal/core/trust"
)

// At the genesis the first denial's signer is unknown, so only the disk holds that denial.
func TestADenialThatComesWhileTheHeadsAreFetchedDisplacesNoOther(t *testing.T) {
	f := newFleet(t, 1, 3)
	first, second, m := f.machines[0], f.machines[1], f.machines[2]
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
	f.awaitHead(f.machines...)
	f.withholdDenials()
	m.deny(f.denialOf(4, first))
	f.restartAloneWithoutHeads(m)
	m.deny(f.denialOf(0, second))
	m.powerCycle()
	f.world.Heal()
	f.awaitHead(m)
	f.mute(m, first)
	f.mute(m, second)
}
