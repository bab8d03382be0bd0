package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/sim"
)

func TestTwoSitesOfOneDepotWithTheSameAddressesEachHaveATree(t *testing.T) {
	f := layOut(t, 1, []depot{{size: 1}}, false)
	nats := []*sim.NAT{sim.NewNAT(netip.MustParseAddr("198.18.9.1")), sim.NewNAT(netip.MustParseAddr("198.18.9.2"))}
	var members []*trusttest.Machine
	for i := range 6 {
		m, private := f.network.NewMachine("both"), netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(1 + i/2)}), 7410)
		m.Application = trust.NewApplication(f.network.ID, m.Identity, m.Application.Name, "both", m.Application.NodeKey, private)
		members = append(members, m)
	}
	f.commit(f.replicas, f.network.Admit(0, members...))
	for i, m := range members {
		k := f.network.Credential(m)
		f.relays = append(f.relays, nil)
		n := feedtest.Add(f.World, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 1), k.Identity, f.network.State, func(n *feedtest.Node, env node.Env) {
			f.relays[1+i] = relay.Start(env, n.Feed, relay.Config{Slot: k.Slot, Depot: k.Depot})
		})
		n.Hide(nats[i%2])
		n.Move(k.Address)
		f.machines = append(f.machines, n)
	}
	f.Run(20 * time.Second)
	for i, r := range f.relays {
		if r.Status().Source == "" {
			t.Errorf("machine %d follows nobody", i)
		}
	}
}

func TestASignersDenialFindsTheFewMachinesThatRun(t *testing.T) {
	loneDepot(t, 4, false, func(f *fleet) {
		for _, replica := range f.replicas {
			replica.Crash()
		}
		signer := f.addSigner()
		f.Isolate(signer.Node)
		f.Run(5 * time.Minute)
		f.Heal()
		if err := signer.Feed.Deny(f.network.Deny(0, f.network.Credential(f.keys[3]).Target())); err != nil {
			f.t.Fatal(err)
		}
		if !f.RunUntil(30*time.Second, func() bool { return f.machines[0].Feed.Blocklist().Len() > 0 }) {
			f.t.Fatal("it has reached nobody")
		}
	})
}

// Depots behind NAT use the same private addresses, so one failed dial rules out many machines.
func TestASignersDenialFindsTheLastMachineThatRunsAmongManyAtOneAddress(t *testing.T) {
	f := layOut(t, 1, []depot{{size: 4}, {size: 4}}, false)
	absent, address := make([]*trusttest.Machine, 1000), netip.MustParseAddrPort("192.168.1.1:7410")
	for range 3 {
		for i := range absent {
			m := f.network.NewMachine("absent")
			m.Application = trust.NewApplication(f.network.ID, m.Identity, m.Application.Name, "absent", m.Application.NodeKey, address)
			absent[i] = m
		}
		f.commit(f.replicas, f.network.Admit(0, absent...))
	}
	f.expectHead("at the start", f.machines, 10*time.Second)
	for _, n := range append(f.machines[:7:7], f.replicas...) {
		n.Crash()
	}
	if err := f.addSigner().Feed.Deny(f.network.Deny(0, f.network.Credential(f.keys[0]).Target())); err != nil {
		t.Fatal(err)
	}
	if !f.RunUntil(3*time.Second, func() bool { return f.machines[7].Feed.Blocklist().Len() > 0 }) {
		t.Fatal("it has reached nobody")
	}
}
