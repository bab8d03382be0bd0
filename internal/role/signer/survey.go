package signer

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A survey has a round each surveyRound, in which it dials a machine in each of up to surveyDepots depots.
	surveyRound  = 250 * time.Millisecond
	surveyDepots = 128
	// surveyTries is how many machines of a depot are dialled, and inquiryTime how long each has.
	surveyTries = 8
	inquiryTime = 3 * time.Second
	// surveyLimit allows for blocks to be given up as lost, and for a roster to be fetched after that.
	surveyLimit = 20 * time.Second
)

// A Survey says what a recovery would go on from, and who may know of more.
type Survey struct {
	// Held is the last height that the signer has, and From the highest of which it has the roster.
	Held, From uint64
	Machines   uint32
	// Heard counts the depots of that roster in which a machine has answered with its own key.
	Heard   int
	Unheard []SilentDepot
}

// A SilentDepot is one in which no machine has answered.
type SilentDepot struct {
	Depot    string
	Machines int
	// Address is that of one of them.
	Address netip.AddrPort
}

type survey struct {
	*Signer
	done     func(Survey)
	deadline time.Duration
	// untried holds each depot's slots, in random order, in the roster of the height listed.
	listed  *trust.State
	untried map[roster.Depot][]uint32
	heard   map[roster.Depot]bool
	// quietAt is when the last inquiry will have had its time.
	quietAt time.Duration
}

// Survey asks machines in every depot for their heads. It changes nothing.
func (s *Signer) Survey(done func(Survey)) {
	v := &survey{Signer: s, done: done, deadline: s.env.Uptime() + surveyLimit, heard: map[roster.Depot]bool{}}
	v.round()
}

func membersOf(state *trust.State) map[roster.Depot][]uint32 {
	members := map[roster.Depot][]uint32{}
	for slot, depot := range state.Roster.Depots() {
		members[depot] = append(members[depot], slot)
	}
	return members
}

func (v *survey) round() {
	now, bridge := v.env.Uptime(), v.recovering.bridge
	bridge.Announce()
	if from := bridge.Furthest(); from != v.listed {
		v.listed, v.untried, v.quietAt = from, membersOf(from), now+inquiryTime
		for _, depot := range slices.Sorted(maps.Keys(v.untried)) {
			slots := v.untried[depot]
			v.env.Rand().Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
			v.untried[depot] = slots[:min(len(slots), surveyTries)]
		}
	}
	silent := slices.DeleteFunc(slices.Sorted(maps.Keys(v.untried)), func(depot roster.Depot) bool {
		return v.heard[depot] || v.listed == v.state() && v.canvass.Heard(depot)
	})
	v.dial(silent)
	shown := v.feed.Shown()
	fetching := shown != nil && (shown.Height() > v.listed.Height() || v.feed.Lost() == nil)
	// With nothing known to be lost, the start-up wait gets its chance to end by itself.
	asking := now < v.quietAt && (len(silent) > 0 || v.listed == v.state())
	if now < v.deadline && !v.sound() && (fetching || asking) {
		v.env.After(surveyRound, v.round)
		return
	}
	v.done(v.result(silent))
}

// dial gives each depot a turn before any has another.
func (v *survey) dial(depots []roster.Depot) {
	depots = slices.DeleteFunc(slices.Clone(depots), func(depot roster.Depot) bool { return len(v.untried[depot]) == 0 })
	slices.SortStableFunc(depots, func(a, b roster.Depot) int { return len(v.untried[b]) - len(v.untried[a]) })
	for _, depot := range depots[:min(len(depots), surveyDepots)] {
		slot := v.untried[depot][0]
		v.untried[depot], v.quietAt = v.untried[depot][1:], v.env.Uptime()+inquiryTime
		v.inquire(v.listed, slot, func(height uint64) {
			// A higher claim counts once it is proved, and its roster is asked in turn.
			v.heard[depot] = v.heard[depot] || height <= v.recovering.bridge.Furthest().Height()
		})
	}
}

func (v *survey) result(silent []roster.Depot) Survey {
	result := Survey{Held: v.state().Height(), From: v.listed.Height(), Machines: v.listed.Summary.Machines, Heard: len(v.untried) - len(silent)}
	names, members := map[roster.Depot]string{}, membersOf(v.listed)
	for k := range v.ledger.Credentials() {
		names[trust.DepotOf(k.Depot)] = k.Depot
	}
	for _, depot := range silent {
		slots := members[depot]
		result.Unheard = append(result.Unheard, SilentDepot{cmp.Or(names[depot], trust.UnknownDepot(depot)), len(slots), v.listed.Roster.Entry(slots[0]).Address})
	}
	slices.SortFunc(result.Unheard, func(a, b SilentDepot) int { return cmp.Compare(a.Depot, b.Depot) })
	return result
}

// An inquiry is a visit to a machine whose credential the signer may lack. The machine shows it.
type inquiry struct {
	*Signer
	entry  roster.Entry
	link   node.Link
	timer  node.Timer
	proved bool
	height *uint64
	answer func(height uint64)
}

// inquire calls answer with the height of the machine in a slot of a head, once its link has proved its identity.
func (s *Signer) inquire(head *trust.State, slot uint32, answer func(height uint64)) {
	q := &inquiry{Signer: s, entry: head.Roster.Entry(slot), answer: answer}
	var identity trust.PublicKey
	if k := s.ledger.Known(slot); k != nil && head.Holds(k.Target()) {
		identity, q.proved = k.Identity, true
	}
	q.link = s.env.Dial(q.entry.Address.String(), identity, q)
	s.feed.Attach(q.link, feed.Visit)
	node.Send(q.link, &wire.AskCredential{})
	q.timer = s.env.After(inquiryTime, q.review)
}

// review keeps a machine that is ahead for as long as a survey might want its roster.
func (q *inquiry) review() {
	if q.height != nil && *q.height > q.recovering.bridge.Furthest().Height() {
		q.height, q.timer = nil, q.env.After(surveyLimit, q.review)
		return
	}
	q.link.Close()
	q.feed.Detach(q.link)
}

func (*inquiry) Opened(node.Link) {}

func (q *inquiry) Closed(link node.Link, _ error) {
	q.timer.Stop()
	q.feed.Detach(link)
}

func (q *inquiry) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Found:
		k := m.Credential
		q.proved = q.proved || k != nil && k.Identity == link.Peer() && k.Fingerprint() == q.entry.Fingerprint
	case *wire.Have:
		q.height = &m.Height
	}
	if !q.recovering.bridge.Handle(link, message) {
		q.feed.Handle(link, message)
	}
	if answer := q.answer; answer != nil && q.proved && q.height != nil {
		q.answer = nil
		answer(*q.height)
	}
}
