package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim/simtest"
)

func TestADenialThatFoundNoRoomDoesNotComeIntoForceAtARestart(t *testing.T) {
	for name, restart := range map[string]func(*machine){"restart": func(m *machine) { m.node.Restart() }, "power cut": (*machine).powerCycle} {
		t.Run(name, func(t *testing.T) {
			f := newFleetOf(t, 1, 4, 2, func(a *trust.Authority) { a.Policy.Budget = 1 })
			first, m := f.machines[0], f.machines[1]
			f.withholdDenials()
			m.deny(f.denialOf(3, first))
			newcomer := f.net.Credential(f.net.Enrol(0, "south", 1)[0]).Target()
			m.deny(trust.NewDenial(f.net.ID, 3, f.net.Signers[3].Signing, newcomer, 1))
			m.flush()
			f.publish()
			f.awaitHead(m)
			f.world.Run(time.Second)
			restart(m)
			f.awaitHead(m)
			if m.Denials().Blocks(newcomer) {
				t.Error("the machine blocks a second budget")
			}
			f.mute(m, first)
		})
	}
}

// This is an expected failure. The restart comes between the second denial and the head that admits its machine.
func TestAMachineThatRestartsWhileItIsBehindBlocksOneBudget(t *testing.T) {
	f := newFleetOf(t, 1, 4, 2, func(a *trust.Authority) { a.Policy.Budget = 1 })
	first, m := f.machines[0], f.machines[1]
	f.withholdDenials()
	m.deny(f.denialOf(3, first))
	newcomer := f.net.Credential(f.net.Enrol(0, "south", 1)[0]).Target()
	m.deny(trust.NewDenial(f.net.ID, 3, f.net.Signers[3].Signing, newcomer, 1))
	m.flush()
	m.node.Restart()
	f.publish()
	f.awaitHead(m)
	f.mute(m, first)
	simtest.ExpectFault(t, m.Denials().Blocks(newcomer), "the machine blocks a second budget")
}
