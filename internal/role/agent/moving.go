package agent

import (
	"cmp"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

const (
	addressInterval  = 2 * time.Second
	announceInterval = 10 * time.Second
	// A new address is logged once it has lasted for firstHold. Each one that is logged doubles that, until the address has been the same for
	// calmAfter. So a link that keeps changing it costs a few blocks in all, and hints keep the machine findable.
	firstHold, calmAfter = 2 * time.Second, time.Hour
	// A mobile machine that has had one address for stayedFor logs it with its next key, since it may have moved for good.
	stayedFor = 24 * time.Hour
	// One that cannot tell whether it is mobile takes itself for settled once other nodes have served it for unsureFor.
	unsureFor = 10 * time.Second
)

// moving keeps the machine findable when its address is not the one in the roster.
type moving struct {
	agent *Agent
	// seenAs is its IP address on its latest link to a replica, and held the one that it had at the last check.
	seenAs, held netip.Addr
	// lost is the last address in the roster that the host lost, and better is one to take although the present one is there.
	lost, better netip.Addr
	probe        *client.Call
	announcing   node.Timer
	// heldSince is when held last changed, and logged counts the addresses that were logged since it was last calm.
	heldSince time.Duration
	logged    int
	// servedSince is when a machine that is unsure where it is last had no source.
	servedSince time.Duration
	deliveries  map[delivery]*deliveryState
}

// address is where the machine is now, as far as it knows.
func (m *moving) address() netip.AddrPort {
	a := m.agent
	port := a.cfg.Address.Port()
	if m.isNamed() {
		return netip.AddrPortFrom(a.cfg.Address.Addr().Unmap(), port)
	}
	own := a.self.credential
	if own == nil {
		return netip.AddrPortFrom(cmp.Or(m.usable(m.seenAs), m.seenAs), port)
	}
	for _, known := range []netip.Addr{m.better, own.Address.Addr(), m.seenAs} {
		if ip := m.usable(known); ip.IsValid() {
			return netip.AddrPortFrom(ip, port)
		}
	}
	return netip.AddrPort{}
}

// isNamed reports whether the machine's settings give its IP address.
func (m *moving) isNamed() bool {
	ip := m.agent.cfg.Address.Addr().Unmap()
	return ip.IsValid() && !ip.IsUnspecified()
}

// toLog returns the address for a new key's claim, or nothing. A mobile machine keeps the one that it will come back to.
func (m *moving) toLog() netip.AddrPort {
	switch a := m.agent; {
	case m.isNamed() || a.relay.Presence() != relay.Mobile:
		return m.address()
	case m.hasStayed():
		return a.roaming.address
	}
	return netip.AddrPort{}
}

func (m *moving) hasStayed() bool { return m.agent.env.Uptime()-m.agent.roaming.since >= stayedFor }

func (m *moving) hasLoggedAddress() bool {
	return m.usable(m.agent.self.credential.Address.Addr()).IsValid()
}

func (m *moving) usable(ip netip.Addr) netip.Addr {
	a := m.agent
	switch {
	case !ip.IsValid() || a.cfg.Usable == nil:
		return ip
	case a.head == nil:
		return a.cfg.Usable(ip, a.keys.pinned)
	}
	return a.cfg.Usable(ip, a.head.Authority().Coordinators)
}

// addressOn is where the other end of a link can dial this machine.
func (m *moving) addressOn(link node.Link) netip.AddrPort {
	a := m.agent
	if address := m.address(); address.IsValid() {
		return address
	}
	return netip.AddrPortFrom(link.Local().Addr().Unmap(), a.cfg.Address.Port())
}

// check notices that the machine has moved.
func (m *moving) check() {
	a := m.agent
	if a.self.credential == nil || a.self.gone {
		return
	}
	m.lookForBetter()
	if a.roaming.look(); a.ready() != nil {
		return
	}
	m.leaveSecondAddress()
	if now := m.address().Addr(); now != m.held {
		if a.env.Uptime()-m.heldSince >= calmAfter {
			m.logged = 0
		}
		m.held, m.heldSince = now, a.env.Uptime()
	}
	if a.relay.Stranded() {
		a.env.Post(a.relay.CloseStranded)
	}
	if m.address() == a.self.credential.Address || m.mayBeMobile() {
		return
	}
	if m.announcing == nil {
		m.announce()
	}
	switch {
	case a.joining != nil || a.keys.credential != a.self.credential: // the next key waits for the disk, which a hint does not
	case m.address().IsValid():
		if a.keys.submitted() == nil && !a.rotation.wanted && m.isStable() {
			m.logged++
			a.rotation.wanted = true
			a.rotation.pursue()
		}
	case m.probe == nil:
		// Any request opens a link to a replica, which shows the new address.
		m.probe = a.client.Lookup(a.self.credential.Slot, "", func(*trust.Credential) bool {
			m.probe = nil
			return true
		})
	}
}

// mayBeMobile reports whether the machine keeps its address to itself. Callers then find it through its relays.
func (m *moving) mayBeMobile() bool {
	a, now := m.agent, m.agent.env.Uptime()
	presence := a.relay.Presence()
	if presence != relay.Unsure || a.relay.Source() == nil {
		m.servedSince = now
	}
	return presence == relay.Mobile || presence == relay.Unsure && now-m.servedSince < unsureFor
}

// isStable reports whether the machine's address is worth a block. One that its settings name always is.
func (m *moving) isStable() bool {
	a := m.agent
	if m.isNamed() {
		return true
	}
	const mostDoublings = 11 // which passes calmAfter
	return a.env.Uptime()-m.heldSince >= min(firstHold<<min(m.logged, mostDoublings), calmAfter)
}

// lookForBetter brings a machine back from a standby link. It takes the address from which it now reaches
// a replica only if it has lost that one before or cannot be dialled, since a new uplink may be behind NAT.
func (m *moving) lookForBetter() {
	a, listed := m.agent, m.agent.self.credential.Address.Addr()
	if m.better = (netip.Addr{}); a.cfg.Usable == nil {
		return
	}
	if !m.usable(listed).IsValid() {
		m.lost = listed
		return
	}
	if hidden := a.relay.Reach() == relay.DialsOutOnly; hidden || m.lost.IsValid() {
		version := netip.IPv6Unspecified()
		if listed.Is4() {
			version = netip.IPv4Unspecified()
		}
		if preferred := m.usable(version); hidden || preferred == m.lost {
			m.better = preferred
		}
	}
}

// announce leaves a hint with each keeper, for as long as the roster is wrong.
func (m *moving) announce() {
	a := m.agent
	own := a.self.credential
	if a.ready() != nil || m.address() == own.Address || m.mayBeMobile() {
		return
	}
	later(a.env, &m.announcing, announceInterval, m.announce)
	for _, keeper := range keepers(a.older, own.Slot) {
		a.runErrand(keeper, func(link node.Link) wire.Message { return m.signHint(own, m.addressOn(link)) }, func(wire.Message) {})
	}
}

func (m *moving) signHint(own *trust.Credential, address netip.AddrPort) *wire.Whereabouts {
	hint := &wire.Whereabouts{Credential: *own, Address: address}
	hint.Signature = m.agent.identity.Sign(hint.Statement(m.agent.keys.network))
	return hint
}
