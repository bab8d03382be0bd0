package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A mobile machine links to as many relays as a door does, and to the same ones, since callers try those. It would notice
// their silence only at its next pulse, so any that may fail together must leave it one. With fewer than fewestRelays it does not rest.
const mobileRelays, fewestRelays = circuit.PerDepot, 2

// A Presence says where a machine is.
type Presence uint8

// Only a new address leads back to Unsure.
const (
	// Unsure is a machine that is looking for its depot. It takes its place in the tree meanwhile.
	Unsure Presence = iota
	// Settled is a machine that is at a site of its depot, or can be dialled, or has no relay to turn to.
	Settled
	// Mobile is a machine that is alone behind a NAT or a firewall.
	Mobile
)

// mobility finds out the machine's Presence, and keeps its links while it is mobile: it follows one relay, and the others are its spares.
//
// Invariants:
//   - Any one sign of a site settles the machine. It is mobile only on a relay's word, and while it finds no such sign.
//   - A machine at its logged address, in a subnet with another of its depot, is settled without sending anything.
//   - A mobile machine sends everything routine at one moment, its pulse, so that its radio can sleep in between.
//   - A machine that has lost all its relays, or their news, looks for other sources as any other does.
type mobility struct {
	*Relay
	presence Presence
	// address is where the machine listens. It began to look for its depot from there at since.
	address netip.AddrPort
	since   time.Duration
	// judged says that the machine has looked for its depot in the roster. Nearby are the addresses that it found.
	judged bool
	nearby []netip.AddrPort
	// named are the mates of a relay's last Bearings, and hidden says that a relay has failed to dial the machine.
	named  []netip.AddrPort
	hidden bool

	// nonce is in the MateProbes from this address. They have gone out rounds times, and next do at probeAt.
	nonce   [8]byte
	rounds  int
	probeAt time.Duration

	// gait is that of the last pulse, and the next is due at pulseAt. The machine stays awake until awakeUntil.
	gait                wire.Gait
	pulses              int
	pulseAt, awakeUntil time.Duration
	// servedAt is when the machine last had a relay, or began to dial them. widenAt is when a stale one may next try the others.
	servedAt, widenAt time.Duration
	// testAt is when a peer's silence may next have the links tested.
	testAt time.Duration
	// datedAt is when a date that seems old may next be checked.
	datedAt time.Duration
}

// Presence returns where the machine is.
func (r *Relay) Presence() Presence { return r.mobility.presence }

// Relocate gives the machine's address, whenever that has changed. A mobile machine stays so until it finds its depot.
func (r *Relay) Relocate(address netip.AddrPort) {
	m, now := &r.mobility, r.env.Uptime()
	presence := m.presence
	if presence == Settled && m.applies() {
		presence = Unsure
	}
	*m = mobility{Relay: r, presence: presence, address: address, since: now, servedAt: now, gait: m.gait, awakeUntil: m.awakeUntil}
	m.closeLinks()
	r.repairIn(0)
}

// Stir is for a machine that is about to have traffic. Its relays pass on what they hold, and then every wave.
// Its carrier may have dropped those links while it rested, so it is not Surveyed until one answers. Retry is as for Survey.
func (r *Relay) Stir(retry func()) {
	m, now := &r.mobility, r.env.Uptime()
	if m.awakeUntil = now + pulseEvery/2; m.gait != wire.Resting {
		return
	}
	if r.survey == nil && m.count(func(t *tie) bool { return t.answered && t.link.Silence() < pingTime }) == 0 {
		r.survey = &survey{retry: retry, since: now, doubted: slices.Clone(m.ties)}
	}
	m.pulse()
}

// hurry is for traffic that waits on a survey. That may end before the machine would have given its relays up, so it asks the replicas first.
func (m *mobility) hurry(s *survey) {
	if m.presence == Settled {
		return
	}
	if len(s.doubted) > 0 {
		m.TestWayOut()
	}
	reaches := func(t *tie) bool { return t.roams && t.opened && !slices.Contains(s.doubted, t) }
	if s.begun && m.env.Uptime() >= s.until-surveyLimit+relaysLead && m.count(reaches) == 0 {
		m.search.guessReplicas(routine, true)
	}
}

// TestWayOut follows a peer's silence. A mobile machine's carrier may have dropped its links too, which would not show until its next pulse.
func (r *Relay) TestWayOut() {
	if m, now := &r.mobility, r.env.Uptime(); m.presence == Mobile && now >= m.testAt {
		m.testAt = now + answerTime
		r.testRelays()
		r.repairIn(0)
	}
}

// review is the first part of the repair loop. It reports whether the machine needs no other links.
func (m *mobility) review() (enough bool) {
	if m.presence == Settled && m.judged {
		return false
	}
	if !m.applies() {
		m.become(Settled)
		m.judged = false
		return false
	}
	if !m.judged {
		m.since, m.servedAt = m.now, m.now
		if m.presence == Settled {
			m.presence = Unsure
		}
	}
	if m.atSite() {
		m.become(Settled)
		return false
	}
	m.probe()
	if m.presence == Unsure && m.rounds < 2 { // a mate answers before a relay is worth dialling
		return false
	}
	if m.presence == Unsure && m.hidden && m.rounds > mateRounds {
		m.become(Mobile)
	}
	served := m.keepLinks()
	if served {
		m.servedAt = m.now
	}
	if m.presence != Mobile {
		return false
	}
	if m.reached(m.pulseAt) {
		m.pulse()
		m.reached(m.pulseAt)
	}
	if m.count(func(t *tie) bool { return t.roams && t.live() }) < fewestRelays { // one silent fault would leave it deaf until its next pulse
		m.watchRelay(machineBeat * time.Second)
	}
	m.widen()
	m.checkDate()
	return served || !m.reached(m.servedAt+detourTime+m.slack)
}

// applies reports whether the machine could be mobile at all. Agents of 0.9.1 would neither answer as mates nor serve as relays.
func (m *mobility) applies() bool {
	head := m.feed.Sight()
	if m.config.Direct || m.config.Stationary || !head.Settings().OldAgentsEnded || len(head.Settings().Relays) == 0 || !m.listed() {
		return false
	}
	_, relays := circuit.Named(head, m.config.Slot)
	return !relays
}

// sparesReplicas reports whether a machine that has found no parent is to wait for its relays' word before it dials a replica.
func (m *mobility) sparesReplicas() bool {
	return m.presence == Unsure && m.count((*tie).supplies) == 0 && !m.reached(m.since+bearingsTime+m.slack)
}

func (m *mobility) become(next Presence) {
	was := m.presence
	if was == next {
		return
	}
	if m.presence = next; next == Mobile {
		m.env.Log().Info("this machine is away from its depot, and is mobile")
		m.head, m.reach, m.replicaSaid, m.pulseAt = false, DialsOutOnly, DialsOutOnly, 0
		m.doors = newDoors(m.Relay)
		m.dismissDependants()
	} else if was == Mobile {
		m.env.Log().Info("this machine is no longer mobile")
		m.gait, m.knockDue = wire.Asking, m.knockIn(knockAfter)
		m.feed.SetMobile(false, false)
		m.chart.moved(0)
		clear(m.failures)
	}
	if next == Settled {
		m.closeLinks()
	}
	if m.config.Placed != nil && (was == Mobile || next == Mobile || m.rounds > 0) {
		m.env.Post(m.config.Placed)
	}
}

// closeLinks ends those that carry pulses. A relay judges such a link by its first, and never takes it for a door's.
func (m *mobility) closeLinks() {
	for _, t := range slices.Clone(m.ties) {
		if t.roams {
			t.close()
		}
	}
}

// refuses reports whether the machine is no source for one that has dialled it. One of its own depot has shown that it is at a site.
func (m *mobility) refuses(link node.Link) bool {
	if m.presence == Mobile && m.isChild(link) {
		m.become(Settled)
		m.repairIn(0)
	}
	return m.quiet()
}

// keepLinks reports whether a relay serves the machine. It follows the best, unless it has another place meanwhile.
func (m *mobility) keepLinks() (served bool) {
	first := spare
	if m.presence == Mobile {
		first = followed
	}
	// A lost relay is replaced only to make up the fewest, or its whole share of the fleet would dial the others at once.
	relays := m.rankedRelays()
	served = m.keepRelays(relays[:min(len(relays), mobileRelays)], mobileRelays, len(relays), first)
	if m.count(func(t *tie) bool { return t.relays && t.wanted && t.live() }) < fewestRelays {
		served = m.keepRelays(relays, fewestRelays, len(relays), first)
	}
	for _, t := range m.ties {
		if t.relays && t.wanted && !t.roams {
			t.roams = true
			m.sendPulse(t)
		}
	}
	return served
}

// pulse asks every relay at once.
func (m *mobility) pulse() {
	now := m.env.Uptime()
	m.gait, m.pulseAt = wire.Resting, now+node.Jitter(m.env, pulseEvery-pingTime, pulseEvery)
	busy := m.config.Pulse != nil && m.config.Pulse()
	if busy || now < m.awakeUntil {
		m.gait = wire.Awake
	}
	m.feed.SetMobile(true, m.gait == wire.Resting)
	for _, t := range m.ties {
		if t.roams {
			if m.sendPulse(t); t.answered && t.pingedAt <= t.heard() {
				t.pingedAt = now
			}
		}
	}
	if m.pulses++; m.rounds > mateRounds {
		m.sendProbes()
	}
	m.repairIn(0)
}

// sendPulse also shows a spare the machine's head, of which no wave tells it.
func (m *mobility) sendPulse(t *tie) {
	if t.use == spare && t.answered {
		m.feed.Compare(t.link)
	}
	node.Send(t.link, &wire.Pulse{Gait: m.gait, Address: m.address})
}

// widen has a machine whose relays bring no news visit the other relays, and soon after that look further.
func (m *mobility) widen() {
	if !m.reached(m.now+feed.StaleAfter-m.feed.Age()+1) || !m.reached(m.widenAt) {
		return
	}
	m.widenAt = m.now + longRest
	for _, relay := range m.rankedRelays() {
		if m.count(func(t *tie) bool { return t.relays && t.slot == relay.Machine.Slot }) > 0 {
			continue
		}
		for i, address := range relay.Places() { // a visited network may block the first
			m.search.add(candidate{address: address, beat: machineBeat}, routine, time.Duration(i)*moment, m.feed.Stale)
		}
	}
	m.env.After(hedge, func() {
		if !m.quiet() {
			m.pings.look(true)
		}
	})
}

// checkDate tries a replica now and then while only the wall clock says that the relays' news is old. The clock may be what is wrong.
func (m *mobility) checkDate() {
	due := func() bool { return m.env.Uptime() >= m.datedAt && m.feed.Dated() && !m.feed.Stale() }
	if !due() {
		return
	}
	m.search.add(m.otherReplica(), routine, answerTime, func() bool { // the relays get time to bring a sleeper up to date
		useful := due()
		if useful {
			m.datedAt = m.env.Uptime() + datedEvery
		}
		return useful
	})
}

// quiet reports whether the machine leaves it to its relays to bring news.
func (m *mobility) quiet() bool {
	return m.presence == Mobile && !m.head && m.feed.Age() <= feed.StaleAfter+hedge
}

// heard takes a relay's word.
func (m *mobility) heard(from *tie, bearings *wire.Bearings) {
	if s := m.survey; s != nil && slices.Contains(s.doubted, from) {
		m.endSurvey(s)
	}
	if !from.roams || m.presence == Settled {
		return
	}
	fresh := !slices.Equal(m.named, bearings.Mates) && len(bearings.Mates) > 0
	if fresh {
		m.named = bearings.Mates
		m.sendProbes()
	}
	if bearings.Dialable {
		m.become(Settled)
	} else if m.hidden || bearings.Pending {
		return
	}
	m.hidden = true
	m.repairIn(0)
}

// surveyed reports whether a mobile machine has heard from two relays, or the network's only one, and from one that is not the peer.
func (m *mobility) surveyed(answered []*tie, others int) bool {
	relays := 0
	for _, t := range answered {
		if t.roams {
			relays++
		}
	}
	return m.presence == Mobile && others > 0 && relays >= min(fewestRelays, len(m.feed.Sight().Settings().Relays))
}
