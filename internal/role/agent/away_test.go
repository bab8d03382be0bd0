package agent_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/sim"
)

// robbed returns a mobile machine that has had traffic with a thief, among so many hidden machines that a guess finds no source.
func (w *wan) robbed() (van, thief *site) {
	thief = w.leaf("centre", "public")
	van, _ = w.driver(4)
	w.hidden("leeds", 40)
	w.stream(van, thief, 3*time.Second)
	return van, thief
}

// revokeUnknownTo seals the thief's revocation while the van is cut off, and keeps the thief from ever hearing of it.
func (w *wan) revokeUnknownTo(van, thief *site) (machines []*sim.Node) {
	for _, m := range w.machines {
		if m != van.m && m != thief.m {
			machines = append(machines, m.node)
		}
	}
	others := append([]*sim.Node{w.replica}, machines...)
	w.world.Partition(nodesOf(van, thief), others)
	w.commit(w.net.Revoke(0, thief.m.keys))
	w.world.Run(time.Second)
	w.world.Heal()
	w.world.Partition(nodesOf(thief), others)
	return machines
}

func (w *wan) expectNoPacket(van, thief *site) {
	w.Helper()
	got := thief.got
	if w.stream(van, thief, 6*time.Second); thief.got > got {
		w.Errorf("%d packets passed", thief.got-got)
	}
}

func TestAHandheldThatReachesNoRelayAsksAReplicaBeforeAnyPacket(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*site){
		"on a new network": (*site).roam,
		"after a start":    func(van *site) { van.m.flush(); van.m.node.Restart() },
		"after a freeze": func(van *site) {
			van.roam() // which sets timers that the freeze makes late
			van.wan.world.Run(290 * time.Millisecond)
			van.m.node.Pause()
			van.wan.world.Run(3 * time.Second)
			van.m.node.Resume()
			van.wan.world.Run(time.Millisecond)
			van.roam()
		},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				w := newWAN(t, seed, 2)
				van, thief := w.robbed()
				w.world.Partition(nodesOf(van), w.revokeUnknownTo(van, thief))
				comeBack(van)
				w.expectNoPacket(van, thief)
			})
		}
	}
}

func TestAHandheldWhoseLinksWereDroppedWhileItRestedCallsNoRevokedPeer(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 1, 2)
	thief, server := w.leaf("centre", "public"), w.leaf("leeds", "public")
	van, _ := w.driver(4)
	nat := w.carrier()
	van.moveTo(nat, netip.MustParseAddr("10.200.0.2"))
	w.keepFresh(time.Minute)
	nat.ChangeLine()
	w.revokeUnknownTo(van, thief)
	w.expectNoPacket(van, thief)

	w.keepFresh(time.Minute)
	if van.m.Status().Relay.Relays != 2 {
		t.Fatal("it has not got its links back")
	}
	w.flows(van, server, 4*roundTrip, "direct") // links that work cost a call nothing
}

func TestAHandheldWithoutUDPIsCalledAndKeepsItsTraffic(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 1, 2)
	caller := w.leaf("leeds", "easy")
	van, _ := w.driver(4)
	for i, rest := range []time.Duration{time.Minute, 0} {
		nat := w.carrier()
		nat.NoSockets = true
		van.moveTo(nat, netip.AddrFrom4([4]byte{10, 200, byte(i), 2}))
		w.keepFresh(rest)
		if gap := w.stream(caller, van, 5*time.Second); gap > 2*time.Second {
			t.Errorf("on network %d, no reply for %v", i, gap)
		}
	}
}
