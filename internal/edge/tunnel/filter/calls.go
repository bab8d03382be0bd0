package filter

import (
	"slices"
	"time"

	"meshlock/internal/core/rules"
)

// A Verdict is what became of a call.
type Verdict uint8

// The verdicts. WouldRefuse is for a call that passes only because the rules do no more than report.
// Ended is for an open TCP connection that new rules or tags forbid.
const (
	Accepted Verdict = iota + 1
	Refused
	WouldRefuse
	Ended
)

// A Call is a TCP connection, or a flow of another protocol. The filter tells of one that passes once the callee
// has accepted it or at its first datagram, and again for each change of access that would refuse or end it.
type Call struct {
	Verdict  Verdict
	Caller   Direction
	Protocol rules.Protocol
	// Port is the callee's. Both are zero unless the protocol is TCP or UDP.
	Port, CallersPort uint16
}

func callOf(verdict Verdict, caller Direction, key flowKey) Call {
	call := Call{Verdict: verdict, Caller: caller, Protocol: key.protocol}
	if key.protocol == rules.TCP || key.protocol == rules.UDP {
		call.Port, call.CallersPort = key.ports[caller.Back()], key.ports[caller]
	}
	return call
}

func (f *Filter) tellPassed(flow *flow) {
	switch {
	case f.tried != nil && flow.told != WouldRefuse && !flow.allowedBy(f.tried):
		flow.told = WouldRefuse
		f.tell(callOf(WouldRefuse, flow.first, flow.key))
	case flow.told == 0:
		flow.told = Accepted
		f.tell(callOf(Accepted, flow.first, flow.key))
	}
}

// recentRefusals keep a stream of refused packets from counting as many calls. The oldest comes first.
type recentRefusals []refusal

type refusal struct {
	key flowKey
	at  time.Duration
}

const maxRecentRefusals = 16

func (f *Filter) tellRefused(caller Direction, key flowKey, now time.Duration) {
	if slices.ContainsFunc(f.refused, func(r refusal) bool { return r.key == key && now-r.at < otherLasts }) {
		return
	}
	f.refused = append(slices.Delete(f.refused, 0, len(f.refused)/maxRecentRefusals), refusal{key, now})
	f.tell(callOf(Refused, caller, key))
}
