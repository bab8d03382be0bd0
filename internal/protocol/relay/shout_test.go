package relay_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// expectDenial has a node revoke a machine, and waits for all that are running to refuse that one.
func (f *fleet) expectDenial(from *feedtest.Node, victim int, limit time.Duration) {
	f.t.Helper()
	credential := f.network.Credential(f.keys[victim])
	if err := from.Feed.Deny(f.network.Deny(0, credential.Target())); err != nil {
		f.t.Fatal(err)
	}
	unaware := func(n *feedtest.Node) bool {
		return n.Up() && !n.Paused() && n.Feed.Blocklist().Refuses(credential) == nil
	}
	if !f.RunUntil(limit, func() bool { return !slices.ContainsFunc(f.machines, unaware) }) {
		i := slices.IndexFunc(f.machines, unaware)
		f.t.Fatalf("machine %d has not heard after %v, with %+v", i, limit, f.relays[i].Status())
	}
}

func TestAFrozenRootOrRelayCostsADenialNothing(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		for _, frozen := range []int{0, 1, 2, 3, 150, 151} {
			f.machines[frozen].Pause()
			f.expectDenial(f.replicas[frozen%3], frozen+5, 20*time.Millisecond)
			f.machines[frozen].Resume()
			f.Run(time.Second)
		}
	})
}

func TestADenialReachesDepotsBehindNATWithoutTheReplicas(t *testing.T) {
	mostlyHidden(t, 30, 6, func(f *fleet) {
		signer := f.addSigner()
		f.Run(20 * time.Second)
		for _, replica := range f.replicas {
			replica.Pause()
		}
		f.expectDenial(signer, 9, 20*time.Millisecond)
	})
}

func TestTheSurvivorsHearADenialWhenMostMachinesDieAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := layOut(t, seed, append(slices.Repeat([]depot{{size: 40}}, 9), depot{size: 200}), false)
			f.Network.Delay = 30 * time.Millisecond
			signer := f.addSigner()
			f.Run(10 * time.Second)
			for _, i := range f.Rand().Perm(len(f.machines))[:len(f.machines)*7/10] {
				f.machines[i].PowerOff()
			}
			for _, replica := range f.replicas {
				signer.Link(replica, 0)
			}
			f.expectDenial(signer, 0, 2*time.Second)
			f.seal(f.replicas)
			f.expectHead("on new links", f.machines, 8*time.Second)
		})
	}
}

func TestADepotAtWorkIsShoutedToOnce(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		broadcasts := map[*sim.Node]int{}
		f.Meter = func(from, to *sim.Node, kind sim.Traffic, size int) {
			if kind == sim.Probe && size > 64 && to == f.machines[149].Node && slices.ContainsFunc(f.machines[:150], func(n *feedtest.Node) bool { return n.Node == from }) {
				broadcasts[from]++
			}
		}
		f.expectDenial(f.replicas[0], 9, 20*time.Millisecond)
		if f.Run(2 * time.Second); len(broadcasts) != 1 || broadcasts[f.machines[0].Node] != 1 {
			f.t.Fatalf("a machine on the third level got %v", broadcasts)
		}
	})
}

// Each depot on a broadcast's way adds its wait, so a longer one keeps the last survivors waiting for seconds.
func TestAShoutFromAbroadIsPassedOnWithoutWaitingForTheLinksAgain(t *testing.T) {
	eachSeed(t, false, func(f *fleet) {
		f.machines[0].PowerOff()
		f.machines[1].PowerOff()
		denial := f.network.Deny(0, f.network.Credential(f.keys[9]).Target())
		broadcast := &wire.Broadcast{Network: wire.BroadcastTag(f.network.ID), Route: wire.ShoutAbroad, Denials: []trust.Denial{denial}}
		f.machines[160].Env().SendProbe(f.machines[20].Address(), codec.Encode(broadcast))
		if f.Run(410 * time.Millisecond); f.machines[21].Feed.Blocklist().Len() == 0 {
			f.t.Fatal("the depot has not heard")
		}
	})
}

// A large roster's list of a depot is kept for many seconds, and a root that has just caught up had made it from an old one.
func TestARootShoutsToAMachineThatItsKeptListLacks(t *testing.T) {
	f := layOut(t, 1, []depot{{size: 10}}, false)
	var absent []*trusttest.Machine
	for range 4000 {
		absent = append(absent, f.network.NewMachine("elsewhere"))
	}
	for batch := range slices.Chunk(absent, trust.MaxItems) {
		f.commit(f.replicas, f.network.Admit(0, batch...))
	}
	f.Run(10 * time.Second)
	f.commit(f.replicas, f.network.Admit(0, f.network.NewMachine("elsewhere")))
	f.expectHead("before", f.machines, 5*time.Second)
	f.expectDenial(f.replicas[0], 8, time.Second)
	f.Run(300 * time.Millisecond) // its shout makes the list

	newcomer, shouts := f.network.NewMachine("0"), 0
	f.commit(f.replicas, f.network.Admit(0, newcomer))
	f.expectHead("after", f.machines[:1], 5*time.Second)
	tag := wire.BroadcastTag(f.network.ID)
	f.Add("newcomer", newcomer.Application.Address, newcomer.Identity.Public(), func(env node.Env) error {
		env.AcceptProbes(func(_ netip.AddrPort, datagram []byte) {
			if bytes.HasPrefix(datagram, tag[:]) {
				shouts++
			}
		})
		return nil
	}).Restart()
	f.expectDenial(f.replicas[0], 9, time.Second)
	if f.Run(time.Second); shouts == 0 {
		t.Fatal("nobody shouted to the newcomer")
	}
}
