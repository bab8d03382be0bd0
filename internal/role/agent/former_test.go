package agent_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

// watchParting restarts a machine, and returns whether it has since ended its connections with an address.
func (f *fleet) watchParting(m *machine) (parted func(netip.Addr) bool) {
	var ranges []netip.Prefix
	m.config.Observer.Parted = func(gone netip.Prefix) { ranges = append(ranges, gone) }
	m.powerCycle()
	f.awaitHead(m)
	return func(address netip.Addr) bool {
		return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(address) })
	}
}

func TestConnectionsEndWithAMachineWhetherOrNotItIsAPeerThen(t *testing.T) {
	t.Parallel()
	pauses := map[string]func(f *fleet, m, peer *machine){
		"live":        func(*fleet, *machine, *machine) {},
		"idle":        func(_ *fleet, m, peer *machine) { m.tunnel.events.Idle(peer.tunnel.address) },
		"it rotated":  func(f *fleet, _, peer *machine) { f.rotate(peer) },
		"own new key": func(f *fleet, m, peer *machine) { peer.node.Pause(); f.rotate(m) },
		"restarted": func(_ *fleet, m, peer *machine) {
			peer.node.Pause()
			m.config.Observer.Met = []*trust.Credential{peer.Status().Credential}
			m.powerCycle()
		},
		"asleep": func(_ *fleet, m, peer *machine) { peer.node.Pause(); m.node.Skew += time.Hour },
	}
	ends := map[string]func(f *fleet, m, peer *machine){
		"revoked":        func(f *fleet, _, peer *machine) { f.commit(f.net.Revoke(0, peer.keys)) },
		"denied":         func(f *fleet, m, peer *machine) { m.deny(f.denialOf(0, peer)) },
		"itself revoked": func(f *fleet, m, _ *machine) { f.commit(f.net.Revoke(0, m.keys)) },
		"itself denied":  func(f *fleet, m, _ *machine) { m.deny(f.denialOf(0, m)) },
	}
	for paused, pause := range pauses {
		for ended, end := range ends {
			t.Run(paused+"/"+ended, func(t *testing.T) {
				f := newFleet(t, 1, 2)
				m, peer := f.machines[0], f.enrol(0, "south", 1)[0]
				parted, address := f.watchParting(m), peer.tunnel.address
				f.talk(m, peer)
				pause(f, m, peer)
				if f.world.Run(10 * time.Second); parted(address) {
					t.Fatal("the connections ended with the session")
				}
				end(f, m, peer)
				f.await(30*time.Second, "the connections end", func() bool { return parted(address) })
			})
		}
	}
}

func TestARevouchEndsNoSessionAndACutOffEndsConnections(t *testing.T) {
	f := newFleet(t, 1, 1)
	m, cutOff := f.machines[0], f.net.State.Height()
	late := f.enrol(3, "south", 2)
	kept, lost := late[0], late[1]
	parted := f.watchParting(m)
	f.talk(m, kept)
	f.talk(m, lost)
	m.tunnel.events.Idle(lost.tunnel.address)
	f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, kept.keys)))
	for range 500 {
		if f.world.Run(10 * time.Millisecond); !f.send(m, kept) || !f.send(kept, m) {
			t.Fatal("a kept machine's traffic was interrupted")
		}
	}
	if peer, _ := m.PeerAt(kept.tunnel.address); *peer.Credential != *f.net.Credential(kept.keys) {
		t.Error("the peer is not known by its new credential")
	}
	if parted(kept.tunnel.address) || !parted(f.net.Credential(lost.keys).MeshAddress()) {
		t.Errorf("parted from the kept machine: %t; from the other: %t", parted(kept.tunnel.address), parted(lost.tunnel.address))
	}
}

func TestAStoredHeadDoesNotCountAsBeingInTouch(t *testing.T) {
	f := newFleet(t, 1, 3)
	m := f.machines[0]
	m.node.PowerOff()
	f.churn(3)
	f.world.Isolate(m.node)
	m.node.Restart()
	began := f.world.Elapsed()
	if f.world.Run(3 * time.Second); m.InTouchWithin(3 * time.Second) {
		t.Fatal("it is in touch before it has reached anyone")
	}
	f.world.Heal()
	if f.await(30*time.Second, "being in touch", func() bool { return m.InTouchWithin(f.world.Elapsed() - began) }); m.Head().Height() != f.net.State.Height() {
		t.Error("it is in touch at an old head")
	}
}
