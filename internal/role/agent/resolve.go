package agent

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/gate"
)

// A reverse look-up waits spellingPatience for a replica to spell a name. While maxSpelling do that, any other fails.
const spellingPatience, maxSpelling = 500 * time.Millisecond, 64

// ServesNames reports whether the machine can tell which members have which names.
func (a *Agent) ServesNames() bool { return a.ready() == nil && a.head.Settings().Binds }

// ServerAddresses returns each address at which the machine may dial a replica or a relay.
func (a *Agent) ServerAddresses() (addresses []string) {
	replicas := slices.Concat(a.keys.pinned, a.override.Replicas)
	if a.head != nil {
		replicas = slices.Concat(replicas, a.head.Authority().Coordinators, a.extraCoordinators())
		for _, relay := range a.head.Settings().Relays {
			addresses = append(addresses, relay.Places()...)
		}
	}
	for _, replica := range replicas {
		addresses = append(addresses, replica.Address)
	}
	return addresses
}

// ByName finds the member with a name, and asks nobody.
func (a *Agent) ByName(name roster.NameHash) gate.Finding {
	if a.head == nil || a.self.credential == nil || a.self.gone || a.keys.departed || !a.ServesNames() {
		return gate.Finding{}
	}
	return a.gateView().ByName(name)
}

// AddressOfIdentity returns the mesh address that the roster has for an identity, if any. Unless that is a peer's, it reads every entry.
func (a *Agent) AddressOfIdentity(identity trust.PublicKey) netip.Addr {
	if p := a.peers.Find(func(k *trust.Credential) bool { return k.Identity == identity }); p != nil {
		return p.Credential.MeshAddress()
	}
	for slot := range a.head.Summary.Slots {
		if e := a.head.Entry(slot); e.Occupied() && e.Binding.Bound() && e.Binding.Identity == [8]byte(identity[:]) {
			return trust.HostAddress(e.HostIn(slot))
		}
	}
	return netip.Addr{}
}

// ByAddress finds the member with a mesh address, and spells its name if it can. The roster holds only the name's hash.
// So the spelling comes from a credential that is at hand, or else from a replica, and counts only if it has that hash.
func (a *Agent) ByAddress(address netip.Addr, done func(found gate.Finding, spelt string)) {
	host, _ := trust.HostOf(address) // no machine has a host outside the range
	answer := func(hints ...*trust.Credential) (found gate.Finding, spelt string) {
		if a.ServesNames() {
			found = a.gateView().ByHost(host)
		}
		for _, k := range hints {
			if k != nil && trust.NameHashOf(k.Name) == found.Name {
				spelt = k.Name
			}
		}
		return found, spelt
	}
	found, spelt := answer(a.self.credential, a.peers.Met(host))
	if spelt != "" || !found.Address.IsValid() {
		done(found, spelt)
		return
	} else if a.names.spelling == maxSpelling {
		done(gate.Finding{}, "")
		return
	}
	var deadline node.Timer
	end := func(k *trust.Credential) bool {
		a.names.spelling--
		deadline.Stop()
		done(answer(k))
		return true
	}
	a.names.spelling++
	call := a.client.Lookup(a.slotOf(host), "", end)
	deadline = a.env.After(spellingPatience, func() { call.Cancel(); end(nil) })
}

// ReachName is ByName once the member has passed the gate. It follows the name if the head moves on meanwhile, as after a sleep.
func (a *Agent) ReachName(name roster.NameHash, done func(gate.Finding, error)) {
	found := a.ByName(name)
	if !found.Address.IsValid() || found.Address == a.self.credential.MeshAddress() {
		done(found, nil)
		return
	}
	host, _ := trust.HostOf(found.Address) // a member's is in the range
	moved := func() bool { return a.ByName(name) != found }
	a.awaitPeer(a.slotOf(host), host, waiter{moot: moved, done: func(_ Peer, err error) {
		if moved() {
			a.ReachName(name, done)
		} else {
			done(found, err)
		}
	}})
}
