package agent_test

import (
	"errors"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
)

// The second hold names a machine that the head has yet to show.
func TestATicketBlocksOneMachineAcrossARestart(t *testing.T) {
	for name, restart := range map[string]func(*machine){"restart": func(m *machine) { m.node.Restart() }, "power cut": (*machine).powerCycle} {
		t.Run(name, func(t *testing.T) {
			f := newFleetOf(t, 1, 4, 2, func(a *trust.Authority) { a.Policy.Budget = 1 })
			first, m := f.machines[0], f.machines[1]
			f.withholdDenials()
			m.deny(f.denialOf(stolen, first))
			newcomer := f.net.Enrol(0, "south", 1)[0]
			for range 2 {
				if err := m.Deny(f.net.Hold(stolen, 0, newcomer)); !errors.Is(err, blocklist.ErrNoRoom) {
					t.Errorf("a second hold on the ticket: %v", err)
				}
				m.flush()
				restart(m)
			}
			f.publish()
			f.awaitHead(m)
			if m.Blocklist().Blocks(f.net.Credential(newcomer).Target()) {
				t.Error("one ticket blocks two machines")
			}
			f.mute(m, first)
		})
	}
}
