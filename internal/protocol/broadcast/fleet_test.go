package broadcast_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A fleet has one depot of 150 machines, which needs three levels, and four of 20. Its signer has no link to a replica.
type fleet struct {
	*sim.World
	*trusttest.Network
	t        *testing.T
	keys     []*trusttest.Machine
	slots    map[trust.PublicKey]uint32
	signer   *feedtest.Node
	replicas []*feedtest.Node
	machines []*feedtest.Node
}

func eachSeed(t *testing.T, test func(*fleet), edits ...func(*trust.Authority)) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newFleet(t, seed, edits))
		})
	}
}

func newFleet(t *testing.T, seed uint64, edits []func(*trust.Authority)) *fleet {
	f := &fleet{World: sim.NewWorld(seed), Network: trusttest.New(seed, 1, edits...), t: t, slots: map[trust.PublicKey]uint32{}}
	for depot, size := range []int{150, 20, 20, 20, 20} {
		f.keys = append(f.keys, f.Enrol(0, fmt.Sprint(depot), size)...)
	}
	for _, k := range f.State.Authority().Coordinators {
		f.replicas = append(f.replicas, f.addServer(k.Address, k.Key, nil))
	}
	for _, m := range f.keys {
		k := f.Credential(m)
		f.slots[k.Identity] = k.Slot
		f.machines = append(f.machines, feedtest.Add(f.World, k.Address, k.Identity, f.State, func(n *feedtest.Node, env node.Env) {
			env.Accept(memberHandler{n, f})
			relay.Start(memberEnv{env, f}, n.Feed, relay.Config{Slot: k.Slot, Depot: k.Depot})
		}))
		f.Run(time.Millisecond)
	}
	f.signer = f.addServer("127.0.2.1:1", f.Signers[0].Sealing.Public(), func(n *feedtest.Node, env node.Env) { relay.ForSigner(env, n.Feed) })
	f.Run(8 * time.Second)
	return f
}

func (f *fleet) addServer(address string, key trust.PublicKey, started func(*feedtest.Node, node.Env)) *feedtest.Node {
	n := feedtest.Add(f.World, netip.MustParseAddrPort(address), key, f.State, started)
	n.WholeLog = true
	n.Restart()
	return n
}

func (f *fleet) denialOf(machine int) *trust.Hold {
	return f.Deny(0, f.Credential(f.keys[machine]).Target()).(*trust.Hold)
}

// revoke has the signer deny some machines, and waits for all that are running to block them.
func (f *fleet) revoke(limit time.Duration, victims ...int) {
	f.t.Helper()
	var targets []trust.Target
	for _, victim := range victims {
		d := f.denialOf(victim)
		targets = append(targets, f.Credential(f.keys[victim]).Target())
		if err := f.signer.Feed.Deny(d); err != nil {
			f.t.Fatal(err)
		}
	}
	f.Run(limit)
	for i, n := range f.machines {
		if n.Up() && !n.Paused() && slices.ContainsFunc(targets, func(t trust.Target) bool { return !n.Feed.Blocklist().Blocks(t) }) {
			f.t.Fatalf("machine %d has not heard after %v", i, limit)
		}
	}
}

// These stand in for package access, which tells a machine who is at the other end of each link.
type (
	memberEnv struct {
		node.Env
		fleet *fleet
	}
	memberHandler struct {
		node.Handler
		fleet *fleet
	}
	memberLink struct {
		node.Link
		fleet *fleet
	}
)

func (e memberEnv) Dial(address string, peer trust.PublicKey, h node.Handler) node.Link {
	return memberLink{e.Env.Dial(address, peer, memberHandler{h, e.fleet}), e.fleet}
}

func (h memberHandler) Opened(l node.Link)            { h.Handler.Opened(memberLink{l, h.fleet}) }
func (h memberHandler) Closed(l node.Link, err error) { h.Handler.Closed(memberLink{l, h.fleet}, err) }
func (h memberHandler) Received(l node.Link, m wire.Message) {
	h.Handler.Received(memberLink{l, h.fleet}, m)
}

func (l memberLink) Member() (uint32, bool) {
	slot, proved := l.fleet.slots[l.Peer()]
	return slot, proved
}
