package exchange

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/circuit"
)

const (
	// The tree has answerSlack more than the round trips that a callee's answer needs, and longestAnswer at most.
	answerSlack, longestAnswer = 30 * time.Millisecond, 500 * time.Millisecond
	// It has lateFactor times its recent lateness on top, and longestLateness at most. That counts for latenessLife.
	// A depot that is short of processor time or of uplink would only be slowed by eight more rings for each call.
	lateFactor, longestLateness, latenessLife = 4, 2 * time.Second, 3 * time.Second
)

// A depotRecord is what a relay has learnt of a depot from the datagrams of its machines.
type depotRecord struct {
	// udpUntil is how long the last one shows that the depot has UDP, and linksUntil is the same for one that came on a link.
	udpUntil, linksUntil time.Duration
	// lateness is how much longer than answerTime its answers have taken, on average, until lateUntil.
	lateness, lateUntil time.Duration
	// repeatsUntil is how long the rings that were repeated in vain count against it.
	repeatsUntil time.Duration
}

func (x *Exchange) depotOf(slot uint32) roster.Depot { return x.cfg.Feed.Sight().Location(slot).Depot }

// noteWay follows a request from the machine in a slot.
func (x *Exchange) noteWay(slot uint32, by way) {
	record, until := x.depots[x.depotOf(slot)], x.env.Uptime()+circuit.UDPProofLife
	if by.carrier == nil {
		record.udpUntil = until
	} else {
		record.linksUntil = until
	}
	x.depots[x.depotOf(slot)] = record
}

func (x *Exchange) hasUDP(slot uint32) bool {
	return x.env.Uptime() < x.depots[x.depotOf(slot)].udpUntil
}

// onLinks reports whether a machine's depot has lately sent requests, and all of them on links.
func (x *Exchange) onLinks(slot uint32) bool {
	return x.env.Uptime() < x.depots[x.depotOf(slot)].linksUntil && !x.hasUDP(slot)
}

// noteAnswer follows an answer that came some time after the callee's last ring.
func (x *Exchange) noteAnswer(callee uint32, took time.Duration) {
	record := x.depots[x.depotOf(callee)]
	record.lateness = (x.lateness(callee) + max(0, took-x.answerTime(callee, 1))) / 2
	record.lateUntil = x.env.Uptime() + latenessLife
	x.depots[x.depotOf(callee)] = record
}

// chargeRepeat takes one repeat from the allowance of a callee's depot, if any is left.
func (x *Exchange) chargeRepeat(callee uint32) bool {
	record, now := x.depots[x.depotOf(callee)], x.env.Uptime()
	if record.repeatsUntil = max(record.repeatsUntil, now) + repeatEvery; record.repeatsUntil-now > repeatBurst*repeatEvery {
		return false
	}
	x.depots[x.depotOf(callee)] = record
	return true
}

func (x *Exchange) refundRepeat(callee uint32) {
	record := x.depots[x.depotOf(callee)]
	record.repeatsUntil -= repeatEvery
	x.depots[x.depotOf(callee)] = record
}

func (x *Exchange) lateness(callee uint32) time.Duration {
	if record := x.depots[x.depotOf(callee)]; x.env.Uptime() < record.lateUntil {
		return record.lateness
	}
	return 0
}

// allowance returns how much longer than answerTime a callee has, because its depot has been slow.
func (x *Exchange) allowance(callee uint32) time.Duration {
	return min(lateFactor*x.lateness(callee), longestLateness)
}

// answerTime returns how long a callee needs for an answer that takes some round trips. Any one link may have been opened in a crowd.
func (x *Exchange) answerTime(callee uint32, trips time.Duration) time.Duration {
	wait := longestAnswer
	doors := x.doorsOf(x.depotOf(callee))
	if link := x.mobile[callee]; link != nil {
		doors = []door{{link: link}}
	}
	for _, d := range doors {
		wait = min(wait, trips*d.link.RoundTrip()*5/4+answerSlack)
	}
	return wait
}
