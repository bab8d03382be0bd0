// Package relay keeps the overlay: the standing links on which heads and denials travel.
//
// Every link is dialled by the machine that depends on it, so one that can only dial out hears
// everything. A machine follows a parent in its depot and keeps a spare with other ancestors. The two
// that have no such pair are the depot's heads: they follow the replicas, and keep spares to other depots.
// Signers keep spares to machines. Each works out its own place from the roster, so nobody configures it.
//
//	links.go, tie.go      the repair loop, for machines and signers
//	relay.go, chart.go    which links a machine wants
//	search.go, needs.go   the one search for other sources, and what makes it urgent
//	bypass.go             the way past a frozen parent, for traffic that waits
//	pings.go, calls.go    datagrams, which show whom to dial
//	hails.go              peers of which one is cut off
//	broadcast.go          datagrams that carry a denial past the dead
//	doors.go, served.go   the machines through which a depot hears the outside, and the other end of their links
//	relays.go, rings.go   links to the named relays, and a ring's way to the callee
//	onward.go             the links that more than six relays need
//	mobile.go, mates.go   a machine that is away from its depot's site
//	bearings.go           the relays' end of its links
//	crowd.go              many machines of a depot that are denied at once
//	oldparents.go         what parents of 0.9.1 ask
//	placing.go            asking the replicas for a place, without a roster
//	survey.go             counting answers after a start
//	timing.go             every interval, and why
package relay

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A head keeps farSpares to other depots.
	farSpares = 2
	// In a fleet of more than manyDepots, one of under smallDepot machines that can only dial out follows another depot.
	manyDepots, smallDepot = 64, 4
)

// Config describes the machine.
type Config struct {
	Slot  uint32
	Depot string
	// Verifier checks the relays' signatures on rings.
	Verifier *trust.Verifier
	// Direct makes the machine follow the replicas, whatever its place, and keep no spare.
	Direct bool
	// Coordinators are tried besides those of the head, which may be too old
	// to know where the replicas are now.
	Coordinators []trust.Coordinator
	// Neighbours are machines that it knew of when it last had a roster.
	Neighbours []netip.AddrPort
	// Guide, if set, is an open link to a replica, on which it first asks for its place. The link's owner calls Direct.
	Guide node.Link
	// Hint, if set, gets the datagrams that ask or tell whether a machine has moved.
	Hint func(from netip.AddrPort, probe *wire.HintProbe)
	// Rung, if set, gets word of a call that waits for this machine at a relay.
	Rung func(wire.Ringer)
	// Onward, if set, gets the rings that another relay has passed to this one.
	Onward func(wire.Message)
	// Roaming, if set, gets the link that a mobile machine keeps to this one, and nil once that has closed.
	Roaming func(slot uint32, link node.Link)
	// Spares, if set, says whether there is time to check the signature of a ring that has come past the tree.
	Spares func() bool
	// Heard, if set, follows each message on a link that the relay has dialled.
	Heard func()
	// CutOff, if set, is told from time to time whether the machine's heads are stale, or overdue while no replica answers.
	CutOff func(bool)
	// HostHas, if set, reports whether the host has an IP address now.
	HostHas func(netip.Addr) bool
	// Address is where the machine listens at first: see Relocate. Stationary says that it is never mobile.
	Address    netip.AddrPort
	Stationary bool
	// Pulse, if set, is called with each pulse of a mobile machine, and reports whether that has traffic.
	Pulse func() (busy bool)
	// Placed, if set, is called when the machine has found out where it is.
	Placed func()
}

// A Relay keeps one machine's feed supplied.
type Relay struct {
	Links
	config     Config
	depot      roster.Depot
	chart      chart
	pings      pings
	hails      hails
	placing    placing
	broadcasts broadcasts
	doors      doors
	rings      rings
	search     search
	crowd      crowd
	mobility   mobility
	guests     guests
	onward     onward
	survey     *survey // nil unless it has just started or woken

	// served are the links that doors of other depots keep to this machine.
	served   []node.Link
	servedTo map[trust.PublicKey]node.Link

	// head is set while the machine has no two links up into its depot.
	head      bool
	headSince time.Duration
	epoch     uint32
	wasLevel  bool

	// reach may rest on another depot's word, which does for placing the machine. replicaSaid is a replica's last.
	reach, replicaSaid Reach
	knockDue, callsDue time.Duration
	// Until letDownUntil, the machine does not rely on other depots for its heads.
	letDownUntil time.Duration
}

// Reach says whether a machine can be dialled from outside its depot.
type Reach string

// A machine finds out by asking another to dial it back.
const (
	ReachUnknown Reach = ""
	Reachable    Reach = "reachable"
	DialsOutOnly Reach = "dials-out-only"
)

// Start begins to keep a machine's links. It takes the node's probes.
func Start(env node.Env, f *feed.Feed, config Config) *Relay {
	r, now := &Relay{config: config, depot: trust.DepotOf(config.Depot), servedTo: map[trust.PublicKey]node.Link{}}, env.Uptime()
	r.search = search{relay: r, budget: newBudget()}
	r.Links = Links{env: env, feed: f, owner: r, hostHas: config.HostHas, failures: map[string]failure{}, resolved: map[string]netip.AddrPort{}, searchBegan: now, started: now}
	r.chart, r.placing = chart{env: env, feed: f, slot: config.Slot, depot: r.depot}, placing{Relay: r, since: now}
	r.hails, r.rings = hails{Relay: r, peers: map[uint32]*hail{}}, newRings(r)
	r.doors = newDoors(r)
	r.mobility, r.guests = mobility{Relay: r, presence: Settled, address: config.Address}, guests{Relay: r, byKey: map[trust.PublicKey]*guest{}}
	r.pulse = r.mobility.sendPulse
	r.knockDue, r.callsDue = r.knockIn(knockAfter), now+node.Jitter(env, callEvery/2, callEvery)
	f.SetDepot(r.depot)
	f.SetMobile(false, false)
	f.SetUnsure(false) // an earlier relay may have been stopped in its survey
	r.placing.askGuide()
	r.startPings()
	r.startBroadcasts()
	f.Watch(r.advanced)
	f.PollDoors(r.Doors)
	f.OnSeek(r.awaitEntry)
	f.WatchDenials(func(d trust.Denial) {
		r.countCrowd()
		if r.denyAtDoors(d); !r.stopped && r.chart.noteDenial() {
			r.repairIn(0)
		}
	})
	r.repair()
	return r
}

// Stop closes the links, and those of other depots' doors.
func (r *Relay) Stop() {
	r.Links.Stop()
	for _, link := range r.served {
		link.Close()
	}
	r.served = nil
	clear(r.servedTo)
}

// Leave is Stop for a machine that will hear no more. Those that depend on it are hung up on, once they have its last head.
func (r *Relay) Leave() {
	r.Stop()
	r.env.After(hedge, r.dismissDependants)
}

func (r *Relay) dismissDependants() {
	for _, link := range r.feed.Dependants() {
		r.feed.Detach(link)
		link.Close()
	}
}

// Status describes a machine's place in the overlay.
type Status struct {
	// Source is the address that it follows, or empty.
	Source      string
	FromReplica bool
	// Spares counts its other standing links that are alive, and Followers those that follow it.
	Spares, Followers int
	Reach             Reach
	// Relays counts its live links to the relays that the log names. ShortOfRelays is set if its depot needs two of those, and it has fewer.
	Relays        int
	ShortOfRelays bool
	// Door says that the machine is one of those through which its depot hears the outside.
	Door bool
	// Mobile says that it is away from its depot's site.
	Mobile bool
}

// Status returns the machine's place in the overlay.
func (r *Relay) Status() Status {
	source := r.source()
	status := Status{Followers: r.feed.Followers(), Reach: r.Reach(), Door: r.doors.linked, Mobile: r.Presence() == Mobile}
	status.Spares = r.count(func(t *tie) bool { return t.wanted && t != source && t.use != quiet && t.live() })
	status.Relays = r.count(func(t *tie) bool { return t.relays && t.wanted && t.live() })
	status.ShortOfRelays = r.head && !status.Mobile && status.Reach == DialsOutOnly && status.Relays < 2
	if source != nil {
		status.Source, status.FromReplica = source.address, source.replica()
	}
	return status
}

// Reach takes only a replica's word that the machine can be dialled, since another depot may be behind the same NAT.
func (r *Relay) Reach() Reach {
	if r.reach == Reachable {
		return r.replicaSaid
	}
	return r.reach
}

// WasLevel reports whether the machine has at some time had all that its source had.
func (r *Relay) WasLevel() bool { return r.wasLevel }

// Placed reports whether it was started for that slot and depot.
func (r *Relay) Placed(slot uint32, depot string) bool { return r.is(slot) && r.config.Depot == depot }

func (r *Relay) is(slot uint32) bool { return slot == r.config.Slot }

// advanced runs the loop only if the head may have moved the machine, which few do.
func (r *Relay) advanced() {
	if r.config.CutOff != nil {
		r.config.CutOff(false)
	}
	state, first := r.feed.State(), r.chart.height == 0 && !r.placing.over
	vacated := func(t *tie) bool { return t.far && !state.Roster.Entry(t.slot).Occupied() }
	if r.chart.outdate() || r.count(vacated) > 0 || first || state.Authority().Epoch != r.epoch {
		if r.epoch = state.Authority().Epoch; first {
			r.callsDue, r.placing.over = 0, true // its children may be as empty as it was
			r.placing.endHurry()
		}
		r.repairIn(0)
	}
}

func (r *Relay) choose() {
	r.feed.Twin([2]node.Link{})
	if r.mobility.review() {
		r.head = false
		r.feed.SetTop(true)
		r.feed.SetRank(0)
		r.feed.Waves().Review()
		return
	}
	parents, known := r.parents()
	if !known {
		return
	}
	up := r.keepParents(parents)
	r.feed.SetTop(r.head && up == 0)
	if r.head && (!r.reached(r.turnOutside()) || r.mobility.sparesReplicas()) {
		return
	}
	if r.feed.SetRank(r.chart.rank); r.head {
		r.feed.SetRank(0)
		r.keepOutside(up)
	}
	if r.Presence() != Mobile {
		r.doors.review()
	}
	r.rings.review()
	r.feed.Waves().Review()
	if r.listed() && r.Presence() != Mobile {
		r.call()
		r.askToBeDialled()
	}
}

// listed reports whether the machine's roster has it in it.
func (r *Relay) listed() bool { return r.feed.State().Roster.Location(r.config.Slot).Occupied() }

// parents lists the machines to link to in the depot, best first. Those that a replica has named
// do until the machine has read its roster, which a fleet that starts empty does not do all at once.
func (r *Relay) parents() (list []candidate, known bool) {
	if r.config.Direct {
		return nil, true
	}
	due := r.chart.placeDue != 0 && r.reached(r.chart.placeDue)
	if r.chart.height == 0 && len(r.placing.named) > 0 && (!r.head || r.feed.State().Height() == 0) && !due {
		return r.placing.named, r.reached(r.placing.turn)
	}
	if due || r.chart.height == 0 {
		r.chart.place()
	}
	if r.chart.rank == 0 && r.feed.State().Roster.Slots() <= r.config.Slot { // the roster may be older than the depot
		return r.placing.named, r.placing.ask()
	}
	return r.chart.parents, true
}

// keepParents keeps two links up into the depot, or makes the machine a head.
func (r *Relay) keepParents(parents []candidate) (live int) {
	want, rest := 2, orphanRest
	if r.feed.State().Height() == 0 {
		want = 1 // a second source would double the work of a fleet that starts empty
	}
	if r.count(func(t *tie) bool { return t.use != trial && t.live() }) >= want {
		rest = longRest
	}
	up, dialling := r.keep(parents, want, followed, rest)
	wasHead := r.head
	if r.head = len(up) < want && (r.head || !dialling || len(parents) < want); r.head && !wasHead {
		r.headSince, r.searchBegan, r.roundAt = r.now, r.now, 0
		r.chart.moved(0)
		r.reached(r.chart.placeDue)
	}
	r.twin(up)
	return len(up)
}

func (r *Relay) twin(up []*tie) {
	if len(up) == 2 {
		r.feed.Twin([2]node.Link{up[0].link, up[1].link})
	}
}

// keepOutside keeps a head's links to a replica and to other depots.
func (r *Relay) keepOutside(parents int) {
	start, beat, rest := int(r.depot)+r.chart.rank%feed.Roots, uint8(replicaBeat), headRest
	if r.config.Direct || parents == 0 && r.chart.rank >= firstRanks || r.chart.height == 0 && len(r.placing.named) > 0 {
		start, beat, rest = int(r.config.Slot), machineBeat, orphanRest // many may be here at once
	}
	hasReplica := r.count(func(t *tie) bool { return t.replica() && t.supplies() }) > 0
	// A high rank is a head mostly for a moment, while its depot starts.
	if r.listed() && !r.config.Direct && (r.chart.rank < smallDepot || r.reached(r.headSince+detourTime)) {
		abroad := r.chart.abroad()
		if len(r.far(true)) > 0 { // the first head to get through tells the others
			rest = min(max(rest, time.Duration(abroad.depots)*restPerDepot), crowdedHedge)
		}
		search := func() { r.pings.seekFar(abroad) }
		mayDetour := abroad.depots > manyDepots && abroad.own < smallDepot && r.replicaSaid != Reachable
		needsReplica := mayDetour && r.needsReplica()
		if !mayDetour || needsReplica && hasReplica {
			r.roam(min(farSpares, len(abroad.slots)), spare, search)
		} else { // also while it dials a replica, since a spare brings no beacons and no polls
			up := r.roam(farSpares, followed, search)
			r.twin(up)
			if !needsReplica && (len(up) > 0 || r.source() == nil && !r.reached(r.searchBegan+detourTime+r.slack)) {
				return // the depot that it follows can be dialled, and so follows a replica
			}
		}
	}
	if hasReplica {
		rest = longRest
	}
	r.keep(r.replicas(start, beat), 1, followed, rest)
}

// needsReplica reports whether the head of a small depot must follow a replica whenever one answers.
// One that another depot can dial must, whatever the replicas find, or depots behind one NAT would follow each other in a ring.
func (r *Relay) needsReplica() bool {
	if r.feed.Stale() && len(r.far(true)) > 0 { // they give signs of life, and may be cut off all the same
		r.letDownUntil = r.now + letDownFor
	}
	dialled := r.count(func(t *tie) bool { return t.dialledBack }) > 0 || slices.ContainsFunc(r.feed.Dependants(), r.fromAbroad)
	return r.reach == Reachable || dialled || r.now < r.letDownUntil
}

// fromAbroad reports whether a link's other end has proved to be a machine of another depot.
func (r *Relay) fromAbroad(link node.Link) bool {
	slot, member := access.Member(link)
	return member && r.feed.Sight().Entry(slot).Depot != r.depot
}

// SetCoordinators replaces Config.Coordinators.
func (r *Relay) SetCoordinators(extra []trust.Coordinator) {
	r.config.Coordinators = extra
	if !r.stopped {
		r.repairIn(0)
	}
}

// replicas lists the coordinators from a starting point. The two roots start at
// neighbours and walk apart, so they still differ after one replica fails.
func (r *Relay) replicas(start int, beat uint8) (list []candidate) {
	known, step := r.feed.State().Authority().Coordinators, 1
	if r.chart.rank%feed.Roots == 0 {
		step = len(known) - 1
	}
	for i := range len(known) + len(r.config.Coordinators) {
		k := known[(start+i*step)%len(known)]
		if i >= len(known) {
			k = r.config.Coordinators[i-len(known)]
		}
		if c := (candidate{address: k.Address, key: k.Key, beat: beat}); !slices.Contains(list, c) {
			list = append(list, c)
		}
	}
	return list
}

func (r *Relay) anyReplica(beat uint8) candidate {
	list := r.replicas(0, beat)
	return list[r.env.Rand().IntN(len(list))]
}

func (r *Relay) knockIn(least time.Duration) time.Duration {
	spread := time.Duration(r.feed.State().Roster.Slots()+1) * knockPerSlot
	return r.env.Uptime() + node.Jitter(r.env, least, least+spread)
}

// askToBeDialled finds out the machine's Reach. A head also asks each far machine that it links to.
func (r *Relay) askToBeDialled() {
	turn := min(time.Duration(r.chart.rank)*dialGap, knockEvery) // a depot's line may be thin
	if r.reached(r.knockDue+turn) && r.feed.Downloading() {
		r.knockDue = r.knockIn(knockAfter)
	}
	if r.reached(r.knockDue + turn) {
		r.knockDue = r.knockIn(4 * longRest) // unless it is answered
		question := r.anyReplica(0)
		question.question = &wire.DialBack{Slot: r.config.Slot}
		r.dial(question).trialEnd = r.now + 2*answerTime
	}
	for _, t := range r.ties {
		if t.far && t.answered && t.use != quiet && !t.knocked && r.reach != Reachable {
			t.knocked = true
			node.Send(t.link, &wire.DialBack{Slot: r.config.Slot})
		}
	}
}

func (r *Relay) received(from *tie, message wire.Message) {
	switch m := message.(type) {
	case *wire.Sources:
		if from.question != nil {
			r.placing.directed(m, from)
		}
	case wire.Ringer, *wire.SignedRing:
		r.rings.rung(from, m)
	case *wire.Door:
		r.broadcasts.enter(from, m.Denials)
	case *wire.Poll:
		if from.use == quiet || from.roams {
			r.feed.PollAtDoor(from.link, m)
		}
		if from.roams && r.mobility.gait == wire.Resting && m.Height > r.feed.State().Height() {
			r.mobility.pulse()
		}
	case *wire.Front:
		r.echoed(from)
	case *wire.Bearings:
		r.mobility.heard(from, m)
	case *wire.Onward:
		from.onward = m
		r.repairIn(0)
	case *wire.Doors:
		r.doors.heard(from, m)
	case *wire.Depute:
		r.depute(from, m)
	case *wire.DialledBack:
		from.dialledBack = m.Reached
		if m.Reached {
			r.reach = Reachable
		} else if r.reach == ReachUnknown || from.replica() {
			r.reach = DialsOutOnly
		}
		if from.replica() {
			r.replicaSaid = r.reach
		}
		if from.question != nil {
			r.knockDue = r.knockIn(knockEvery)
			from.close()
		}
		r.repairIn(0)
	}
	if !r.wasLevel && from.use == followed && r.feed.Level(from.link) {
		r.wasLevel = true
		r.repairIn(0) // it may now be a door
	}
	if r.config.Heard != nil {
		r.config.Heard()
	}
	if r.startSurvey(); r.survey != nil && r.collect() {
		r.survey.retry()
	}
}
