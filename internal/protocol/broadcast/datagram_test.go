package broadcast_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// hop is the delay between any two nodes in the tests that count hops.
const hop = 30 * time.Millisecond

// hops allows for that many, and no more.
func (f *fleet) hops(count int) time.Duration {
	f.World.Network.Delay, f.World.Network.Jitter = hop, 0
	return time.Duration(count)*hop + hop/2
}

// A tally counts the datagrams that are large enough for a denial, and the denials on links, that reach one node.
type tally struct{ datagrams, frames int }

func (f *fleet) watch(n *feedtest.Node) *tally {
	seen := new(tally)
	f.Meter = func(_, to *sim.Node, kind sim.Traffic, size int) {
		switch {
		case to != n.Node || size < 80:
		case kind == sim.Probe:
			seen.datagrams++
		default:
			seen.frames++
		}
	}
	return seen
}

func TestADenialTakesOneHopIntoEachDepotAndOneForEachLevel(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		for _, replica := range f.replicas {
			replica.Pause()
		}
		for _, frozen := range []int{0, 1, 2, 3, 150, 151} {
			f.machines[frozen].Pause()
			f.revoke(f.hops(3), frozen+10)
			f.machines[frozen].Resume()
			f.Run(time.Second)
		}
	})
}

func TestASignerFindsTheFirstMachinesThatRun(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		for i, n := range f.machines {
			if i < 150 || (i-150)%20 < 2 {
				n.PowerOff()
			}
		}
		f.Run(70 * time.Second)
		f.revoke(f.hops(2), 9)
	})
}

func TestALeafIsSentNoMoreOnASlowHost(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		leaf := f.machines[160]
		seen := f.watch(leaf)
		f.revoke(20*time.Millisecond, 9)
		if seen.datagrams != 2 {
			f.t.Fatalf("at first a leaf got %+v", *seen)
		}
		f.Run(2 * time.Second)
		quick := *seen
		*seen = tally{}
		leaf.Pause()
		f.revoke(time.Second, 10)
		leaf.Resume()
		f.Run(time.Second)
		if seen.datagrams > quick.datagrams || seen.frames > quick.frames {
			f.t.Fatalf("a slow leaf got %+v, and a quick one %+v", *seen, quick)
		}
	})
}

func TestABurstSharesDatagrams(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		seen := f.watch(f.machines[150])
		f.signer.Restart() // which leaves it no link
		f.revoke(20*time.Millisecond, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
		if seen.datagrams > 3 {
			f.t.Fatalf("a root got eleven denials in %+v", *seen)
		}
	})
}

func TestABurstSharesShouts(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		f.machines[2].Pause()
		f.machines[3].Pause()
		seen := f.watch(f.machines[149]) // which has those two for its parents
		f.revoke(300*time.Millisecond, 10, 11, 12, 13, 14, 15, 16, 17)
		if seen.datagrams > 4 { // one is from its own depot, and the rest from others
			f.t.Fatalf("a leaf got eight denials in %+v", *seen)
		}
	})
}

func TestLinksRepairWhatDatagramsDoNotBring(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		for _, n := range f.machines[4:] {
			n.Env().AcceptProbes(func(netip.AddrPort, []byte) {})
		}
		for _, replica := range f.replicas {
			f.signer.Link(replica, 0)
		}
		f.revoke(520*time.Millisecond, 9)
	})
}

func TestT6ForgedDatagramsCrowdOutNoDenial(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		forged := new(*f.denialOf(9))
		forged.Signature[0]++
		datagram := codec.Encode(&wire.Broadcast{Network: wire.BroadcastTag(f.ID), Route: wire.FromParent, Denials: []trust.Denial{forged}})
		leaf := f.machines[160]
		for i := range 500 {
			f.After(time.Duration(i)*50*time.Microsecond, func() { f.machines[229].Env().SendProbe(leaf.Address(), datagram) })
		}
		f.Run(10 * time.Millisecond)
		if leaf.Feed.Blocklist().Len() != 0 {
			f.t.Fatal("a forged denial was taken")
		}
		f.machines[150].Pause() // so no repair comes from the parent
		f.revoke(10*time.Millisecond, 9)
	})
}

func TestNoDatagramShowsADisablementSecret(t *testing.T) {
	secret := trust.Secret{7}
	eachSeed(t, func(f *fleet) {
		for _, n := range append(f.machines[140:150:150], f.machines[151]) {
			n.Env().AcceptProbes(func(_ netip.AddrPort, datagram []byte) {
				if bytes.Contains(datagram, secret[:]) {
					f.t.Error("a datagram holds the secret")
				}
			})
		}
		if err := f.signer.Feed.Deny(&trust.Disablement{Secret: secret}); err != nil {
			f.t.Fatal(err)
		}
		f.Run(2 * time.Second)
		if !f.machines[149].Feed.Blocklist().LockOff() {
			f.t.Fatal("the links have not brought the secret")
		}
	}, func(a *trust.Authority) { a.Disablements = []trust.Hash{secret.Hash()} })
}

// Both copies from the signer go to the frozen roots, so this rests on the shouts of other depots.
func TestADepotWhoseRootsHaveJustFrozenHearsWithoutTheReplicas(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		for _, n := range append(f.replicas[:3:3], f.machines[150], f.machines[151]) {
			n.Pause()
		}
		f.revoke(700*time.Millisecond, 9)
	})
}

func TestDatagramsServeALeafAgainOnceTheForgeriesEnd(t *testing.T) {
	eachSeed(t, func(f *fleet) {
		forged := new(*f.denialOf(9))
		forged.Signature[0]++
		datagram := codec.Encode(&wire.Broadcast{Network: wire.BroadcastTag(f.ID), Route: wire.FromParent, Denials: []trust.Denial{forged}})
		leaf := f.machines[160]
		for i := range 500 {
			f.After(time.Duration(i)*50*time.Microsecond, func() { f.machines[229].Env().SendProbe(leaf.Address(), datagram) })
		}
		f.Run(2 * time.Second)
		seen := f.watch(leaf)
		f.revoke(10*time.Millisecond, 9)
		if seen.datagrams != 2 {
			f.t.Fatalf("the leaf got %+v", *seen)
		}
	})
}
