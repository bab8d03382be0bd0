package fleet

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// A newcomer is admitted by a page, and leaves before any roster has come. Once it has left, nobody serves it one.
func TestANewcomerWithoutARosterCanLeave(t *testing.T) {
	variants(t, mostlyOff, []string{"in the epoch that it knows", "in a later epoch", "knowing the last checkpoint"}, func(f *fleet, variant string) {
		f.extendAtRest(func() { f.commit(f.network.Change(func(*trust.Change) {})) })
		m := f.mustJoin(func(m *machine) { f.lieTo([]*machine{m}, f.nodes(), noWholeHead) })
		if variant == "in a later epoch" {
			f.lieTo([]*machine{m}, f.nodes(), func(message wire.Message) bool {
				_, isOutside := message.(*wire.Outside)
				return !isOutside && onlyAnnounce(message)
			})
			f.extendAtRest(func() { f.commit(f.network.Change(func(*trust.Change) {})) })
		}
		endSilence := f.censor(func(_, to *sim.Node, message wire.Message) bool {
			_, isOutside := message.(*wire.Outside)
			return variant == "knowing the last checkpoint" && to == m.Node && (isOutside || noPages(message))
		})
		left := fmt.Errorf("%s has had no answer", m.Name)
		m.doomed = true
		m.agent.Leave(func(err error) { left = err })
		if variant == "knowing the last checkpoint" {
			f.run(20 * time.Second)
			f.logRests()
			f.showBare(m)
			endSilence()
			m.ResetLinks()
		}
		f.await("leave", func() error { return left })
		f.require(m.tunnel.whole == 0, "the script: %s has a roster", describe(m))
		f.require(m.agent.Status().Standing == agent.StandingDeparted, "leave: %s does not know that it has left", describe(m))

		f.reboot(m)
		left = fmt.Errorf("%s has had no answer after a restart", m.Name)
		m.agent.Leave(func(err error) { left = err })
		f.await("leave", func() error { return left })
	})
}
