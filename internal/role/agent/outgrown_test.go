package agent_test

import (
	"testing"
	"time"
)

// This is an expected failure: see docs/known-issues.md. The machine must refuse the revoked one in any case.
func TestAFullDiskThatTheRosterHasOutgrownTalksToAPeerThatIsBehindAfterAReboot(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, peer, revoked := f.machines[0], f.machines[1], f.machines[2]
	f.talk(m, peer)
	peer.node.PowerOff()
	revoked.node.PowerOff()
	f.fillDisks(m)
	for range 30 {
		f.net.Enrol(2, "elsewhere", 100)
		f.publish()
		f.world.Run(100 * time.Millisecond)
	}
	f.commit(f.net.Revoke(0, revoked.keys))
	f.world.Run(5 * time.Second)

	f.replica.PowerOff()
	m.powerCycle()
	peer.node.Restart()
	revoked.node.Restart()
	f.mute(m, revoked)
	for range 300 {
		if f.send(m, peer) || f.send(peer, m) {
			t.Fatal("they talk: if the fault is mended, require that, and take it out of the known issues")
		}
		f.world.Run(100 * time.Millisecond)
	}
	t.Logf("expected failure: no traffic in 30 s: %v", m.Status().NoTraffic)

	f.replica.Restart()
	f.await(30*time.Second, "traffic once a node has the head", func() bool { return f.send(m, peer) })
	f.mute(m, revoked)
}
