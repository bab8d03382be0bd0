package ends

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/role/signer/view"
)

// A judge says which machines this signer would end now.
type judge struct {
	view     *view.View
	register *register
	recalled [trust.Causes]finding
}

// A finding is the machines that were due at a head. It is good until an uptime.
type finding struct {
	head  *trust.State
	until time.Duration
	slots []uint32
}

// recall is due for a question by mail. Anyone can repeat that, so it goes through the register only a few times a second.
func (j *judge) recall(cause trust.Cause) []uint32 {
	f, now := &j.recalled[cause], j.view.Env.Uptime()
	if f.head != j.view.Head() || now >= f.until {
		f.head, f.until = j.view.Head(), now+ballotWait
		f.slots, _ = j.due(cause)
	}
	return f.slots
}

// due returns their slots in rising order, and the time until the next term is over, if that is within the longest sleep.
func (j *judge) due(cause trust.Cause) (slots []uint32, next time.Duration) {
	switch cause {
	case trust.CauseTime:
		return j.overTime()
	case trust.CauseIdle:
		slots = j.register.withinRate(j.view.Head().Settings(), j.silent(0), j.register.now())
		slices.Sort(slots)
		return slots, longestSleep
	default:
		// A machine that is cut off looks like one that is off. So only people revoke one that lasts.
		return slices.DeleteFunc(j.silent(roster.Idleness), func(slot uint32) bool { return !j.register.at(slot).ephemeral() }), longestSleep
	}
}

// overTime goes by the earlier of the signer's own clock and that of most signers.
func (j *judge) overTime() (slots []uint32, next time.Duration) {
	now, unsure := j.register.clock.Now()
	if own := j.view.Env.Now(); own.Before(now) {
		now = own
	}
	next = longestSleep
	for slot, m := range j.register.all {
		if m.term.Until == 0 || unsure != nil {
			continue
		} else if left := time.Unix(int64(m.term.Until), 0).Sub(now); left > 0 {
			next = min(next, left)
		} else {
			slots = append(slots, slot)
		}
	}
	return slots, next
}

// silent returns the machines with a holder that have been silent for their limits, and have just missed another roll call.
func (j *judge) silent(holder roster.Holder) (slots []uint32) {
	head, now := j.view.Head(), j.view.Env.Uptime()
	for slot, m := range j.register.all {
		limit := roll.Seconds(head.Settings().IdleLimit(m.term))
		if limit > 0 && m.silent >= limit && now <= m.dueUntil && m.standing.Holder == holder &&
			!head.Settings().NamesRelay(trust.RefAt(slot, head.Roster.Entry(slot), head.Height())) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// rates returns how many lasting machines of each depot may be suspended in a day.
func (g *register) rates(settings *trust.Settings) map[roster.Depot]float64 {
	rates := map[roster.Depot]float64{}
	for _, m := range g.all {
		if !m.ephemeral() && !m.idle() {
			rates[m.depot]++
		}
	}
	for depot, size := range rates {
		rates[depot] = math.Ceil(size * float64(cmp.Or(settings.ExpireRate, trust.DefaultExpireRate)) / 100)
	}
	return rates
}

// drain follows some time for which the signer has watched.
func (g *register) drain(settings *trust.Settings, watched time.Duration) {
	rates := g.rates(settings)
	for depot := range g.expired {
		if g.expired[depot] -= max(rates[depot], 1) * watched.Hours() / 24; g.expired[depot] <= 0 {
			delete(g.expired, depot)
		}
	}
}

// withinRate keeps the ephemeral machines, and in each depot as many others as its rate has room for. All signers take them
// in one order, whatever they are asked about. So ballots that have yet to be sealed name the same machines, and cannot add up to more.
// The order changes daily, so a machine that only some signers find silent does not hold up the rest for good.
func (g *register) withinRate(settings *trust.Settings, slots []uint32, now time.Time) []uint32 {
	if len(slots) == 0 {
		return nil
	}
	room, order := g.rates(settings), uint32(rand.NewPCG(uint64(now.Unix()/(24*60*60)), 0).Uint64())
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(a^order, b^order) })
	return slices.DeleteFunc(slots, func(slot uint32) bool {
		m := &g.machines[slot]
		if m.ephemeral() {
			return false
		}
		room[m.depot]--
		return room[m.depot] < g.expired[m.depot]
	})
}
