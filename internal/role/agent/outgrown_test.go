package agent_test

import (
	"testing"
	"time"
)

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
	f.talk(m, peer)

	f.replica.Restart()
	f.await(30*time.Second, "traffic once a node has the head", func() bool { return f.send(m, peer) })
	f.mute(m, revoked)
}
