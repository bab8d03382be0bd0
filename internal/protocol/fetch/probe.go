package fetch

import (
	"slices"
	"time"

	"meshlock/internal/protocol/wire"
)

// Chunks stop when their fetcher has failed, and also when the uplink is so full that it loses packets. A second stream
// mends the first case and makes the second worse. A machine tells them apart by itself, with an empty request to the
// source that it is about to use. If the answer has stood in a queue, the machine waits again, until its trial at most.
// Each head of a depot gets one stream without a probe: where packets are lost, any one connection can stall for many seconds.

// A probe is the last such request to one source.
type probe struct {
	tag    uint32
	sentAt time.Duration
	// usual is the round trip that the source has on a free line.
	usual time.Duration
	// A probe is first unanswered. Its answer then finds room or not.
	answered, room bool
}

// mayJoin reports whether a source outside the depot may be used now that its wait is over. If not, a probe is under way.
func (s *Scheduler[S]) mayJoin(now time.Duration, source S, roundTrip, since time.Duration) bool {
	busy := slices.ContainsFunc(s.offers, (*Offer[S]).Crossing)
	fetching := slices.ContainsFunc(s.offers, func(o *Offer[S]) bool { return o.Way != Near && o.running() })
	if !busy || s.allSmall() || s.Rank == 0 && !fetching || now >= s.trialAt(since) {
		return true
	}
	p := s.probes[source]
	if p != nil && (!p.answered || p.room && now-p.sentAt < Patience) {
		return p.room
	}
	if now < s.probedAt+Hedge {
		return false
	}
	s.probedAt = now
	if s.probes == nil {
		s.probes = map[S]*probe{}
	}
	s.tag++
	s.probes[source] = &probe{tag: s.tag, sentAt: now, usual: roundTrip}
	s.unsent = append(s.unsent, Request[S]{source, wire.Get{Tag: s.tag}})
	return false
}

// takeProbe reports whether a piece is the answer to a probe.
func (s *Scheduler[S]) takeProbe(now time.Duration, from S, tag uint32) bool {
	p := s.probes[from]
	if p == nil || p.answered || p.tag != tag {
		return false
	}
	p.answered, p.room = true, now-p.sentAt < p.usual+targetQueue
	if !p.room {
		s.fullUntil = now + s.patience() + trialEvery
	}
	return true
}
