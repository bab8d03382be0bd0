package signer

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
)

const (
	// A survey has a round each surveyRound, in which it dials a machine in each of up to surveyDepots depots.
	surveyRound  = 250 * time.Millisecond
	surveyDepots = 128
	// surveyTries is how many machines of a depot are dialled.
	surveyTries = 8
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
	// listed is the furthest head. Each depot's slots are in random order, and tried counts those dialled.
	listed  depotList
	tried   map[roster.Depot]int
	answers confirm.Canvass
	// quietAt is when the last inquiry will have had its time.
	quietAt time.Duration
}

// Survey asks machines in every depot for their heads. It changes nothing.
func (s *Signer) Survey(done func(Survey)) {
	v := &survey{Signer: s, done: done, deadline: s.env.Uptime() + surveyLimit}
	v.round()
}

func (v *survey) round() {
	now, bridge := v.env.Uptime(), v.recovering.bridge
	bridge.Announce()
	from := bridge.Furthest()
	if v.listed.follow(from) {
		v.tried, v.quietAt = map[roster.Depot]int{}, now+inquiryTime
		for _, depot := range v.listed.depots {
			slots := v.listed.slots[depot]
			v.env.Rand().Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
		}
	}
	// A higher claim counts once it is proved, and its roster is asked in turn.
	silent := v.listed.without(func(depot roster.Depot) bool {
		return v.answers.Vouches(depot, from.Height()) || from == v.state() && v.canvass.Vouches(depot, from.Height())
	})
	v.dial(silent)
	shown := v.feed.Shown()
	fetching := shown != nil && (shown.Height() > from.Height() || v.feed.Lost() == nil)
	// With nothing known to be lost, the start-up wait gets its chance to end by itself.
	asking := now < v.quietAt && (len(silent) > 0 || from == v.state())
	if now < v.deadline && !v.sound() && (fetching || asking) {
		v.env.After(surveyRound, v.round)
		return
	}
	v.done(v.result(silent))
}

// dial gives each depot a turn before any has another.
func (v *survey) dial(depots []roster.Depot) {
	depots = slices.DeleteFunc(slices.Clone(depots), func(depot roster.Depot) bool {
		return v.tried[depot] == min(len(v.listed.slots[depot]), surveyTries)
	})
	slices.SortStableFunc(depots, func(a, b roster.Depot) int { return v.tried[a] - v.tried[b] })
	for _, depot := range depots[:min(len(depots), surveyDepots)] {
		v.inquire(v.listed.head, v.listed.slots[depot][v.tried[depot]], func(height uint64) { v.answers.Add(depot, height) })
		v.tried[depot]++
		v.quietAt = v.env.Uptime() + inquiryTime
	}
}

func (v *survey) result(silent []roster.Depot) Survey {
	from := v.listed.head
	result := Survey{Held: v.state().Height(), From: from.Height(), Machines: from.Summary.Machines, Heard: len(v.listed.depots) - len(silent)}
	names := map[roster.Depot]string{}
	for k := range v.ledger.Credentials() {
		names[trust.DepotOf(k.Depot)] = k.Depot
	}
	for _, depot := range silent {
		slots := v.listed.slots[depot]
		result.Unheard = append(result.Unheard, SilentDepot{cmp.Or(names[depot], trust.UnknownDepot(depot)), len(slots), from.Roster.Entry(slices.Min(slots)).Address})
	}
	slices.SortFunc(result.Unheard, func(a, b SilentDepot) int { return cmp.Compare(a.Depot, b.Depot) })
	return result
}
