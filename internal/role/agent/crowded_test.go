package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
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
