package filter

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/rules"
)

// A flow is forgotten after a silence as long as in Linux's and gVisor's connection trackers.
const (
	openLasts  = 5 * 24 * time.Hour // an open TCP connection
	otherLasts = 2 * time.Minute
)

// A peer may have maxFlows, or crowdedFlows while the machine has crowdedAt in all. It never loses one to another peer's.
const maxFlows, crowdedFlows, crowdedAt = 1 << 14, 64, 1 << 20

// A flowKey has the port of each end. An ICMP echo's identifier serves as both.
type flowKey struct {
	ports    [2]uint16
	protocol rules.Protocol
}

type flow struct {
	key flowKey
	// first is the end that began it, and told is the last verdict on it that was told.
	first Direction
	told  Verdict
	// opening is the number of this machine's SYN.
	opening uint32
	// reset says that its last segment was a reset. Ended says that the filter has reset it.
	reset, ended bool
	ends         [2]end
	// used is the uptime at which a packet last passed.
	used time.Duration
}

// An end is what one side of a flow has done. All but called is for TCP.
type end struct {
	called, acknowledged, finished bool
	// expects is the last number that it acknowledged. It heeds a reset only with that number.
	expects uint32
}

func (f *flow) isOpen() bool {
	return f.ends[Out].acknowledged && f.ends[In].acknowledged && !f.isClosed()
}

func (f *flow) expiry() time.Duration {
	if f.isOpen() {
		return f.used + openLasts
	}
	return f.used + otherLasts
}

// follow takes a segment that passes. A reset may be ignored by its receiver, so any later segment undoes it.
func (f *flow) follow(d Direction, tcp header.TCP, now time.Duration) {
	flags, sender := tcp.Flags(), &f.ends[d]
	if flags.Contains(header.TCPFlagAck) {
		sender.acknowledged, sender.expects = true, tcp.AckNumber()
	}
	sender.finished = sender.finished || flags.Contains(header.TCPFlagFin)
	f.reset, f.ended, f.used = flags.Contains(header.TCPFlagRst), false, now
}

// allowedBy reports whether either end has made a call that some access allows.
func (f *flow) allowedBy(access *rules.Access) bool {
	return f.allowedCall(access, f.first) || f.allowedCall(access, f.first.Back())
}

// allowedCall reports whether one end has called, and may. Without TCP's opening, nothing shows which of two ends that have
// both sent is the caller. So either will do, and rules that allow one's datagrams do so whichever came first.
func (f *flow) allowedCall(access *rules.Access, d Direction) bool {
	return f.ends[d].called && mayCall(access, d, f.key) && !f.onlyAnswers(access, d)
}

// Linux gives a program that asks for no port one from this range.
const firstLent, lastLent = 32768, 60999

// onlyAnswers reports whether an end's datagrams answer the other's call, although it may call their port. That is so if the other
// began from a lent port, and the rule has all of those. Otherwise a rule such as "*" would keep forbidden calls the other way going.
func (f *flow) onlyAnswers(access *rules.Access, d Direction) bool {
	if access == nil || d == f.first || f.key.ports[f.first] < firstLent || f.key.ports[In] == f.key.ports[Out] {
		return false
	}
	hasPort := func(port uint16) bool { return mayCall(access, d, flowKey{[2]uint16{port, port}, f.key.protocol}) }
	return hasPort(firstLent) && hasPort(lastLent)
}

// A flowTable needs no timer: it drops what has expired whenever it has doubled.
type flowTable struct {
	byKey map[flowKey]*flow
	// latest saves a look-up for each packet of a train.
	latest  *flow
	sweepAt int
	// total counts the flows of all the machine's tables.
	total *int
}

func (t *flowTable) find(key flowKey, now time.Duration) *flow {
	if t.latest == nil || t.latest.key != key {
		t.latest = t.byKey[key]
	}
	if t.latest == nil || now-t.latest.used >= otherLasts && now >= t.latest.expiry() {
		return nil
	}
	return t.latest
}

// open returns the flow of a TCP segment by which this machine calls or answers. Only a copy of the last keeps the flow that there is.
func (t *flowTable) open(key flowKey, caller Direction, number uint32, now time.Duration) *flow {
	flow := t.find(key, now)
	if flow == nil || flow.first != caller || flow.opening != number {
		flow = t.add(key, caller, now)
		flow.opening = number
	}
	return flow
}

// add begins a flow, in place of any with its key.
func (t *flowTable) add(key flowKey, caller Direction, now time.Duration) *flow {
	if t.byKey == nil {
		t.byKey = map[flowKey]*flow{}
	}
	limit := maxFlows
	if *t.total >= crowdedAt {
		limit = crowdedFlows
	}
	if len(t.byKey) >= min(t.sweepAt, limit) {
		t.expire(now)
		t.shrinkTo(limit * 3 / 4)
		t.sweepAt = 2*len(t.byKey) + 8
	}
	if t.byKey[key] == nil {
		*t.total++
	}
	t.latest = &flow{key: key, first: caller, used: now}
	t.latest.ends[caller].called = true
	t.byKey[key] = t.latest
	return t.latest
}

func (t *flowTable) drop(gone func(*flow) bool) {
	before := len(t.byKey)
	maps.DeleteFunc(t.byKey, func(_ flowKey, f *flow) bool { return gone(f) })
	t.latest, *t.total = nil, *t.total-before+len(t.byKey)
}

func (t *flowTable) expire(now time.Duration) {
	t.drop(func(f *flow) bool { return now >= f.expiry() })
}

// isClosed reports whether a TCP connection seems over. If it is not, its next segment is taken up again.
func (f *flow) isClosed() bool { return f.reset || f.ends[Out].finished && f.ends[In].finished }

// shrinkTo drops closed connections, and then the flows that would expire first.
func (t *flowTable) shrinkTo(size int) {
	excess := len(t.byKey) - size
	if excess <= 0 {
		return
	}
	worth := func(f *flow) time.Duration {
		if f.isClosed() {
			return f.used - openLasts
		}
		return f.expiry()
	}
	flows := slices.SortedFunc(maps.Values(t.byKey), func(a, b *flow) int { return cmp.Compare(worth(a), worth(b)) })
	t.byKey, *t.total = make(map[flowKey]*flow, size), *t.total-excess // a map never gives memory back
	for _, f := range flows[excess:] {
		t.byKey[f.key] = f
	}
}

// A Stream is a UDP flow, as it outlasts the filter.
type Stream struct {
	// Ports and Called are by Direction.
	Ports  [2]uint16
	Called [2]bool
	First  Direction
	// Quiet is the time since its last packet.
	Quiet time.Duration
}

// Streams returns the UDP flows that may go on.
func (f *Filter) Streams(now time.Duration) (streams []Stream) {
	for key, flow := range f.flows.byKey {
		if key.protocol == rules.UDP && now < flow.expiry() {
			streams = append(streams, Stream{key.ports, [2]bool{flow.ends[Out].called, flow.ends[In].called}, flow.first, now - flow.used})
		}
	}
	return streams
}

// Resume takes up a flow of an earlier filter. Its packets pass only if the rules allow it still.
func (f *Filter) Resume(s Stream, now time.Duration) {
	if s.First > In || s.Quiet < 0 || s.Quiet >= otherLasts {
		return
	}
	flow := f.flows.add(flowKey{s.Ports, rules.UDP}, s.First, now)
	flow.ends[Out].called, flow.ends[In].called, flow.used, flow.told = s.Called[Out], s.Called[In], now-s.Quiet, Accepted
}

// A Connection is an open TCP connection that is older than the filter, at a port whose use does not show which end called.
type Connection struct {
	Peer   netip.AddrPort
	Port   uint16
	Caller Direction
}

// Recall takes up such a connection. Its segments pass only if the rules allow it still.
func (f *Filter) Recall(c Connection, now time.Duration) {
	flow := f.flows.add(flowKey{[2]uint16{Out: c.Port, In: c.Peer.Port()}, rules.TCP}, c.Caller, now)
	flow.ends[Out].acknowledged, flow.ends[In].acknowledged, flow.told = true, true, Accepted
}
