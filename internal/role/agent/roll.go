package agent

import (
	"net/netip"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/protocol/wire"
)

// A machine that calls in makes contact with callInRelays, and with callInMates of its depot.
const callInRelays, callInMates = 2, 8

// callInTurns is the number of times, within one pace, at which machines call in.
const callInTurns = 512

// presence shows the signers that the machine runs, so that they do not end it as idle.
//
// It answers their roll calls. If too few reach it, as behind a firewall or with `--direct`, it calls in:
// it makes a contact with a few machines that roll calls may reach, and those then speak for it.
type presence struct {
	roll.Machine
	agent *Agent
	// missed is the time for which the machine has run since its last summons or call, as of the uptime looked.
	missed, looked time.Duration
	timer          node.Timer
	sightings      sightings
}

// A silenceTimer is a Tunnel that knows when each peer last sent a packet.
type silenceTimer interface {
	Silence(address netip.Addr) (_ time.Duration, heard bool)
}

func (p *presence) init(a *Agent) {
	p.agent = a
	p.Machine = roll.Machine{
		Links: roll.Links{Head: a.Head, Members: a.guard.Members, Upper: func(link node.Link) bool { return a.feed.Upper(link) }},
		Env:   a.env, Verifier: a.verifier, Identity: a.identity, Self: p.self, Peers: p.peers,
	}
}

func (p *presence) self() (slot uint32, site wire.Site, in bool) {
	a := p.agent
	if a.self.credential == nil || a.self.gone {
		return 0, site, false
	}
	return a.self.credential.Slot, a.bulletins.here(), true
}

func (p *presence) peers(yield func(uint32, time.Duration) bool) {
	tunnel, can := p.agent.cfg.Tunnel.(silenceTimer)
	if !can {
		return
	}
	for peer := range p.agent.peers.All() {
		if silence, heard := tunnel.Silence(peer.Address()); heard && !yield(peer.Credential.Slot, silence) {
			return
		}
	}
}

// Term returns the machine's own end, as far as its head shows.
func (a *Agent) Term() roster.Term {
	if slot, _, in := a.presence.self(); in && a.head != nil && a.self.credential.Owns(a.head.Entry(slot)) {
		return a.head.Entry(slot).Binding.Term
	}
	return roster.Term{}
}

// review follows each head and each new credential, which may come in either order. A machine that may stay away for ever keeps no timer.
func (p *presence) review() {
	a := p.agent
	if tell := a.cfg.Observer.Ephemeral; tell != nil {
		tell(a.Term().Idle > 0 && !a.keys.cloned)
	}
	if p.timer != nil || a.head == nil || a.self.credential == nil || a.self.gone {
		return
	}
	limit := roll.Seconds(a.head.Settings().IdleLimit(a.Term()))
	if limit == 0 {
		return
	}
	pace, now := roll.Pace(limit), a.env.Uptime()
	step := min(pace/2, time.Minute)
	if p.missed += min(now-p.looked, 2*step); p.Summoned() > p.looked { // time asleep does not count
		p.missed = now - p.Summoned()
	}
	// A whole fleet misses the same summonses while the signers are away, so each slot has a turn.
	turn := pace / callInTurns * time.Duration(a.self.credential.Slot%callInTurns)
	if p.looked = now; p.missed > 2*pace+turn && a.ready() == nil {
		p.missed = 0
		p.callIn()
	}
	p.sightings.review(a, pace/2)
	later(a.env, &p.timer, step, p.review)
}

// callIn takes half of its mates from the depot's lowest slots, which are the likeliest to be parents, and draws the rest.
// No poll seeks an ephemeral machine, so without relays that also tries the lowest slots of other depots, which every summons then crosses.
func (p *presence) callIn() {
	a := p.agent
	own, table := a.self.credential.Slot, a.State().Roster
	var slots, outsiders []uint32
	for slot, depot := range table.Depots() {
		switch {
		case slot == own || table.Entry(slot).Standing.Suspended():
		case depot == table.Entry(own).Depot:
			slots = append(slots, slot)
		case len(outsiders) < callInMates/2:
			outsiders = append(outsiders, slot)
		}
	}
	drawn := slots[min(len(slots), callInMates/2):]
	a.env.Rand().Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	slots = slots[:min(len(slots), callInMates)]
	relays := circuit.Ranked(a.head, table.Entry(own).Depot)
	for _, r := range relays[:min(len(relays), callInRelays)] {
		slots = append(slots, r.Machine.Slot)
	}
	if len(relays) == 0 && a.Term().Idle > 0 {
		slots = append(slots, outsiders...)
	}
	for _, slot := range slots {
		a.needed(table.Entry(slot).HostIn(slot))
	}
}
