package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

func TestAMachineThatMovesBehindAnotherNATIsCalledAtOnce(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{0, 2} {
		for _, replica := range []bool{true, false} {
			t.Run(fmt.Sprint(rank, replica), func(t *testing.T) {
				w := newWAN(t, 60, 2)
				caller, york := w.leaf("leeds", "easy"), w.hidden("york", 3)
				laptop := york[rank]
				laptop.m.config.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), laptop.m.node.Address().Port())
				laptop.m.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
					if own := laptop.m.node.Address().Addr(); ip == own || ip == netip.IPv4Unspecified() {
						return own
					}
					return netip.Addr{}
				}
				laptop.m.node.Restart()
				if !replica {
					w.replica.Crash()
				}
				w.world.Run(12 * time.Second)
				home := sim.NewNAT(netip.MustParseAddr("192.0.4.1"))
				w.world.Partition(nodesOf(laptop), nodesOf(slices.Delete(york, rank, rank+1)...))
				laptop.m.node.Hide(home)
				laptop.m.node.Move(netip.AddrPortFrom(netip.MustParseAddr("192.168.7.7"), laptop.m.node.Address().Port()))
				home.ChangeLine() // which silences the links that it has brought along
				if gap := w.stream(caller, laptop, 15*time.Second); gap > 5*time.Second {
					t.Errorf("no reply for %v", gap)
				}
			})
		}
	}
}

func TestARememberedNameIsLookedUpAgainOnceAHeadShowsItsMachineGone(t *testing.T) {
	f := newFleet(t, 1, 2)
	laptop, old := f.machines[0], f.machines[1]
	name := old.keys.Application.Name
	if _, err := f.find(laptop, name); err != nil {
		t.Fatal(err)
	}
	f.world.Isolate(laptop.node)
	old.node.PowerOff()
	f.commit(f.net.Revoke(0, old.keys))
	rebuilt := f.newcomer(f.token(1), name)
	rebuilt.node.Restart()
	must(f.joined(rebuilt))
	f.world.After(time.Second/2, f.world.Heal)
	began := f.world.Elapsed()
	found, err := f.find(laptop, name)
	if took := f.world.Elapsed() - began; err != nil || *found != *rebuilt.Status().Credential || took > 3*time.Second {
		t.Fatalf("after %v it found %v: %v", took, found, err)
	}
}

func TestACopyThatWasMadeInMidJoinRaisesTheAlarm(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.newcomer(f.token(1), "till")
	f.world.Isolate(m.node)
	m.node.Restart()
	f.world.Run(2 * time.Second)
	image := m.disk.Clone()
	f.world.Heal()
	must(f.joined(m))
	before := f.rotate(m).Credential.Generation
	m.restore(image)
	f.await(10*time.Second, "a new key", func() bool { return m.atHead() && m.Status().Credential.Generation > before })
	if m.powerCycle(); !slices.Contains(m.Status().Alarms, agent.AlarmClone) {
		t.Fatal("the copy has taken the slot with no alarm")
	}
}
