package agent_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

// An announcingTunnel prepares its peers for a new key until the test calls prepared.
type announcingTunnel struct {
	*fakeTunnel
	prepared func()
}

func (t *announcingTunnel) Announce(_ [32]byte, _ trust.Claim, done func()) { t.prepared = done }
func (*announcingTunnel) SwitchKey(trust.NodeKey) bool                      { return false }

func TestABusyMachineSaysThatItPreparesItsPeersUntilItSubmitsItsKey(t *testing.T) {
	const callers = 16
	f := newFleet(t, 1, 1+callers)
	server, tunnel := f.machines[0], &announcingTunnel{fakeTunnel: &fakeTunnel{peers: map[netip.Addr]fakePeer{}}}
	server.config.Tunnel = tunnel
	server.powerCycle()
	f.awaitHead(f.machines...)
	for _, caller := range f.machines[1:] {
		if err := f.reach(caller, tunnel.address); err != nil {
			t.Fatal(err)
		}
	}
	rotated := false
	server.Rotate(func(_ agent.Rotation, err error) { rotated = err == nil })
	if f.world.Run(40 * time.Second); rotated || server.PreparingPeers() != callers {
		t.Fatalf("rotated: %t, while it prepares %d peers", rotated, server.PreparingPeers())
	}
	tunnel.prepared()
	f.await(time.Second, "the end of the preparing", func() bool { return server.PreparingPeers() == 0 })
	f.await(10*time.Second, "the rotation", func() bool { return rotated })
}
