package startup

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/wire"
)

const (
	// In each round a survey dials a machine in each of up to surveyDepots depots.
	surveyDepots = 128
	// surveyTries is how many machines of a depot are dialled.
	surveyTries = 8
)

// A Survey says what a recovery would go on from, and who may know of more.
type Survey struct {
	// Held is the last height that the signer has, and From the highest of which it has the roster.
	Held, From uint64
	// Sealed is the most that a signer says that it has held, if that is above From.
	Sealed   uint64
	Machines uint32
	// Answered counts those of its machines that have shown that they hold nothing later.
	Answered int
	// Heard counts the depots of that roster in which a machine has answered with its own key.
	Heard   int
	Unheard []SilentDepot
	// Unmoved names the signers that only a recovery in full would bring to vote, if a seal needs them.
	Unmoved []string
}

// A SilentDepot is one in which no machine has answered.
type SilentDepot struct {
	Depot    string
	Machines int
	// Address is that of one of them.
	Address netip.AddrPort
}

// A survey widens the canvass to every depot that it has not heard.
type survey struct {
	*Check
	// lacksBlocks and sound are the signer's: see Survey.
	lacksBlocks, sound func() bool
	done               func(Survey)
	deadline           time.Duration
	// tried counts the machines that were dialled in each depot of from.
	from  *trust.State
	tried map[roster.Depot]int
	// quietAt is when the last of them will have had its time to take the connection.
	quietAt time.Duration
	// polled is set once the machines that can only dial out have been asked about from.
	polled bool
}

// Survey asks machines in every depot for their heads. It changes nothing. LacksBlocks reports whether the signer
// knows of a sealed block that it does not hold, and sound whether its log runs without a recovery, which ends the survey.
func (c *Check) Survey(lacksBlocks, sound func() bool, done func(Survey)) {
	v := &survey{Check: c, lacksBlocks: lacksBlocks, sound: sound, done: done, deadline: c.env.Uptime() + confirm.Limit}
	v.round()
}

func (v *survey) round() {
	now, c := v.env.Uptime(), &v.canvass
	v.cfg.Bridge.Announce()
	// A higher claim counts once it is proved, and its roster is asked in turn.
	if v.followFurthest(); v.from != c.Head() {
		v.from, v.tried, v.polled = c.Head(), map[roster.Depot]int{}, false
	}
	fetching := v.HighestSealed() > v.from.Height() || v.cfg.Feed.Shown() != nil && v.cfg.Feed.Lost() == nil
	if now < v.deadline && !v.sound() {
		v.dialPaced(v.sampleLeft())
		v.poll()
		// With nothing known to be lost, this also gives the start-up wait its chance to end by itself.
		if v.dial(c.Silent()); fetching || v.listening() || v.VotesSoon() || len(c.Undialled()) > 0 || now < v.quietAt && len(c.Silent()) > 0 {
			v.env.After(round, v.round)
			return
		}
	}
	v.done(v.result())
}

// poll asks the whole fleet through the replicas.
func (v *survey) poll() {
	if v.polled || len(v.cfg.Replicas()) == 0 {
		return
	}
	seed := trust.GenerateKey(v.env.Entropy()).Seed()
	nonce := [16]byte(seed[:])
	if v.polled = v.cfg.Feed.Poll(wire.Poll{Nonce: nonce}, func(reports []wire.Report) { v.countReports(nonce, reports) }); v.polled {
		v.quietAt = v.env.Uptime() + confirm.Patience
	}
}

// dial gives each depot a turn before any has another.
func (v *survey) dial(depots []roster.Depot) {
	depots = slices.DeleteFunc(depots, func(depot roster.Depot) bool {
		return v.tried[depot] >= min(len(v.canvass.Machines(depot)), surveyTries)
	})
	slices.SortStableFunc(depots, func(a, b roster.Depot) int { return v.tried[a] - v.tried[b] })
	for _, depot := range depots[:min(len(depots), surveyDepots)] {
		slots := v.canvass.Machines(depot)
		v.inquire(slots[len(slots)-1-v.tried[depot]]) // the sample has the first
		v.tried[depot]++
		v.quietAt = v.env.Uptime() + confirm.Patience
	}
}

// unmoved goes by their word: one that has yet to vote, and does not say that it waits for machines, obeys no end of that wait.
func (v *survey) unmoved() (names []string) {
	authority, waiting := v.head().Authority(), v.Starters()
	votes := authority.TotalVotes()
	for _, id := range v.cfg.RollCall().Starters(v.head()) {
		if signer := &authority.Signers[id]; !slices.Contains(waiting, id) && signer.SealingKey != v.cfg.Key {
			names, votes = append(names, signer.Name), votes-authority.Weight(id)
		}
	}
	if !v.announced || v.lacksBlocks() || votes >= authority.Quorum() {
		return nil
	}
	return names
}

func (v *survey) result() Survey {
	silent := v.canvass.Silent()
	result := Survey{Held: v.head().Height(), From: v.from.Height(), Machines: v.from.Summary.Machines, Answered: v.canvass.Answered(), Heard: v.canvass.Depots() - len(silent)}
	if result.Unmoved = v.unmoved(); v.MostHeld() > result.From {
		result.Sealed = v.MostHeld()
	}
	names := map[roster.Depot]string{}
	for k := range v.cfg.Ledger.Credentials() {
		names[trust.DepotOf(k.Depot)] = k.Depot
	}
	for _, depot := range silent {
		slots := v.canvass.Machines(depot)
		result.Unheard = append(result.Unheard, SilentDepot{cmp.Or(names[depot], trust.UnknownDepot(depot)), len(slots), v.from.Roster.Entry(slices.Min(slots)).Address})
	}
	slices.SortFunc(result.Unheard, func(a, b SilentDepot) int { return cmp.Compare(a.Depot, b.Depot) })
	return result
}
