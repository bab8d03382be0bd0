package agent

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/relay"
)

// shortestOutage is how long a settled machine may be without an address, and keep its peers. Its links would still bring what it has missed.
const shortestOutage = 2 * time.Second

var errNewNetwork = errors.New("this machine's network has changed")

// roaming notices that the machine has lost its network or has a new one. No peer outlasts that, since a revocation may have been missed.
type roaming struct {
	agent *Agent
	// address is where the machine was at the last look, and has been since an uptime. If the host has had no network since lostAt, only last is set.
	address, last netip.AddrPort
	since, lostAt time.Duration
	// former is an address from which it has moved, while the host still has that.
	former netip.Addr
	// parted says that the peers were removed for the present outage, and peers lists them.
	parted bool
	peers  []roster.Host
}

// NetworkChanged says that the host's addresses or routes may have. Without it the agent finds out within a few seconds.
func (a *Agent) NetworkChanged() {
	if a.relay != nil {
		a.moving.check()
	}
}

// An earlyPinger is a Tunnel that can keep its silent connections while the radio is awake anyway.
type earlyPinger interface {
	PingEarly() (allQuiet bool)
}

// pulse reports whether a mobile machine has traffic.
func (a *Agent) pulse() (busy bool) {
	if tunnel, can := a.cfg.Tunnel.(earlyPinger); can {
		return !tunnel.PingEarly()
	}
	return a.peers.Len() > 0
}

// placed follows the machine's finding out whether it is mobile.
func (a *Agent) placed() {
	a.moving.check()
	a.bulletins.review()
}

// here returns where the machine listens, or nothing. For one that nobody can dial, that is on the network by which it gets out.
func (r *roaming) here(hidden bool) netip.AddrPort {
	a, m := r.agent, &r.agent.moving
	known := m.address()
	if m.isNamed() || a.cfg.Usable == nil || a.self.credential == nil || known == a.self.credential.Address && !hidden {
		return known
	}
	versions := []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()}
	if a.self.credential.Address.Addr().Is6() {
		slices.Reverse(versions)
	}
	for _, version := range versions {
		if ip := m.usable(version); ip.IsValid() && !ip.IsUnspecified() {
			return netip.AddrPortFrom(ip, a.cfg.Address.Port())
		}
	}
	return known
}

// start follows each start of the machine's relay.
func (r *roaming) start() netip.AddrPort {
	r.address = r.here(false)
	r.last = r.address
	return r.address
}

func (r *roaming) look() {
	a, was, now := r.agent, r.address, r.agent.env.Uptime()
	mobile := a.relay.Presence() == relay.Mobile
	r.address = r.here(a.relay.Reach() == relay.DialsOutOnly)
	switch {
	case !r.address.IsValid():
		if was.IsValid() {
			r.lostAt = now
		}
		if r.lostAt > 0 && (mobile || now-r.lostAt >= shortestOutage) {
			r.part()
		}
	case r.address != was, r.former.IsValid() && !a.moving.usable(r.former).IsValid():
		a.relay.Relocate(r.address)
		if r.address != r.last {
			r.since, r.former = now, r.last.Addr()
		}
		if r.parted || r.former.IsValid() && (mobile || !a.moving.usable(r.former).IsValid()) {
			r.former = netip.Addr{}
			r.rejoin()
		} else if r.lostAt > 0 {
			a.relay.Moved() // its dials have failed meanwhile
		}
	}
	if r.address.IsValid() {
		r.last, r.lostAt = r.address, 0
	}
}

// part also has new contacts wait for a survey, which begins when the machine next reaches anything.
func (r *roaming) part() {
	if a := r.agent; !r.parted {
		r.parted, r.peers = true, a.peers.Clear(errNewNetwork)
		a.relay.Survey(a.reconsider)
	}
}

func (r *roaming) rejoin() {
	a := r.agent
	a.env.Log().Info("the machine has a new network, and asks what it has missed", "address", r.address.Addr())
	r.parted = false
	a.relay.Moved()
	a.rejoin(append(r.peers, a.peers.Clear(errNewNetwork)...))
	r.peers = nil
	if a.relay.Presence() == relay.Mobile { // it may have left its site only now
		a.bulletins.review()
	}
}

// rejoin holds all traffic until others have said what the machine missed, and calls its former peers meanwhile.
func (a *Agent) rejoin(peers []roster.Host) {
	a.relay.Survey(a.reconsider)
	a.meetings.Moved()
	a.redial(peers)
}
