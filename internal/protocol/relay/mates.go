package relay

import (
	"io"
	"net/netip"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/protocol/wire"
)

// This file has the signs that a machine is at a site of its depot. A forged one only keeps it in the tree.

const (
	// maxNearby bounds the mates of the machine's own subnet that it probes.
	maxNearby = 8
	// A new address is probed from mateRounds times, a moment apart, and then with each pulse.
	mateRounds = 3
	// Mates in other subnets are probed with one pulse in farMatesEvery, in case the way to them was only down.
	farMatesEvery = 12
)

// sameSubnet guesses, since the roster has no prefix lengths. Equal addresses are at two sites, unless they are one host's.
func sameSubnet(own, other netip.AddrPort) bool {
	bits := 64
	if own.Addr().Is4() {
		bits = 24
	}
	subnet, _ := own.Addr().WithZone("").Prefix(bits) // an invalid one contains nothing
	return own != other && subnet.Contains(other.Addr().WithZone(""))
}

// has reports whether the host has an IP address.
func (m *mobility) has(ip netip.Addr) bool {
	return ip == m.address.Addr() || m.hostHas != nil && m.hostHas(ip)
}

// atSite looks for the signs that need no datagram. A depot of one is wherever its machine is.
func (m *mobility) atSite() bool {
	logged := m.feed.State().Roster.Entry(m.config.Slot).Address
	beside := func(t *tie) bool {
		return t.leadsUp() && sameSubnet(m.address, m.feed.State().Roster.Entry(t.slot).Address)
	}
	first := !m.judged
	if m.judged = true; m.count(beside) > 0 || m.replicaSaid == Reachable && logged == m.address {
		return true
	}
	if !first && (m.presence == Unsure || m.now < m.pulseAt) { // a mobile machine reads the roster once for each pulse
		return false
	}
	mates := m.addresses(m.chart.members())
	m.nearby = nil
	for _, mate := range mates {
		if m.has(logged.Addr()) && sameSubnet(logged, mate) {
			return true
		}
		if len(m.nearby) < maxNearby && sameSubnet(m.address, mate) {
			m.nearby = append(m.nearby, mate)
		}
	}
	return len(mates) == 0
}

// mates lists the addresses to probe. The depot's first machines stand for a site that has several subnets.
func (m *mobility) mates() []netip.AddrPort {
	list := slices.Concat(m.nearby, m.named)
	members := m.chart.members()
	if m.rounds > mateRounds && m.pulses%farMatesEvery != 0 {
		return list
	}
	return append(list, m.addresses(members[:min(len(members), wire.MaxDoors)])...)
}

// probe makes the first rounds from a new address. The count goes one higher once the last has had its time.
func (m *mobility) probe() {
	if m.rounds > mateRounds || !m.reached(m.probeAt) {
		return
	}
	if m.rounds == 0 {
		_, _ = io.ReadFull(m.env.Entropy(), m.nonce[:]) // it never fails
	}
	if m.rounds < mateRounds {
		m.sendProbes()
	}
	m.rounds, m.probeAt = m.rounds+1, m.now+moment
	m.reached(m.probeAt)
}

func (m *mobility) sendProbes() {
	m.env.SendProbes(m.mates(), codec.Encode(&wire.MateProbe{Network: wire.MateTag(m.feed.State().Network), Slot: m.config.Slot, Nonce: m.nonce}))
}

// probed answers a machine of the depot, or takes an answer.
func (m *mobility) probed(from netip.AddrPort, probe *wire.MateProbe) {
	switch {
	case !probe.Answer && !m.is(probe.Slot) && m.feed.Sight().Entry(probe.Slot).Depot == m.depot:
		if m.pings.answers.AllowN(m.clock(), 1) {
			probe.Answer, probe.Seen = true, from.Addr().As16()
			m.env.SendProbe(from, codec.Encode(probe))
		}
	case probe.Answer && m.rounds > 0 && probe.Nonce == m.nonce && m.presence != Settled && m.has(netip.AddrFrom16(probe.Seen).Unmap()):
		m.become(Settled)
		m.repairIn(0)
	}
}
