package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// The callee misses any denial, and jumps to a checkpoint between its Answer and the Confirm.
func TestACallerThatConfirmsAfterAJumpIsJudgedByItsNewPage(t *testing.T) {
	t.Parallel()
	for name, revoked := range map[string]bool{"revoked": true, "member": false} {
		t.Run(name, func(t *testing.T) {
			w := newWAN(t, 86, 1)
			wide, callee, verifier := &wideFleet{fleet: w.fleet}, w.depot("york", 1, nil)[0], w.net.Verifier
			w.net.Verifier = nil
			wide.beside = w.net.Enrol(0, "elsewhere", 17*roster.PageSlots)[:1]
			w.net.Verifier = verifier
			caller := w.depot("leeds", 1, nil)[0]
			w.awaitHead(w.machines...)

			var confirm []byte
			w.passes = func(_ *site, _ netip.AddrPort, datagram []byte) bool {
				if lane.TypeOf(datagram) == lane.Confirm {
					confirm = slices.Clone(datagram)
				}
				return confirm == nil
			}
			caller.sendPacket(callee)
			w.await(time.Second, "the Confirm", func() bool { return confirm != nil })
			caller.m.node.Pause()

			w.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
				_, blocks := m.(*wire.Blocks)
				return to != callee.m.node || !blocks && !isFill(m)
			}
			var updates []trust.Update
			if revoked {
				updates = append(updates, w.net.Revoke(0, caller.m.keys))
			}
			wide.leap(updates...)
			w.await(2*time.Second, "the checkpoint", callee.m.knowsHead)
			w.world.Run(2 * time.Second)

			callee.receive(netip.AddrPortFrom(caller.m.node.Address().Addr(), caller.Port()), confirm)
			w.world.Run(time.Second)
			if admitted := callee.resets > 0; admitted == revoked || callee.m.whole() {
				t.Errorf("the caller was let in: %v, and the callee has the whole roster: %v", admitted, callee.m.whole())
			}
		})
	}
}
