package filter

import (
	"cmp"
	"maps"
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

// maxFlows is for one peer, which can therefore crowd out only its own.
const maxFlows = 1 << 14

// A flowKey has the port of each end. An ICMP echo's identifier serves as both.
type flowKey struct {
	ports    [2]uint16
	protocol rules.Protocol
}

type flow struct {
	key flowKey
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
	return f.ends[Out].acknowledged && f.ends[In].acknowledged && !f.reset && (!f.ends[Out].finished || !f.ends[In].finished)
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

// A flowTable needs no timer: it drops what has expired whenever it has doubled.
type flowTable struct {
	byKey map[flowKey]*flow
	// latest saves a look-up for each packet of a train.
	latest  *flow
	sweepAt int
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

// add begins a flow, in place of any with its key.
func (t *flowTable) add(key flowKey, now time.Duration) *flow {
	if t.byKey == nil {
		t.byKey = map[flowKey]*flow{}
	}
	if len(t.byKey) >= t.sweepAt {
		t.expire(now)
		t.makeRoom()
		t.sweepAt = min(2*len(t.byKey)+8, maxFlows)
	}
	t.latest = &flow{key: key, used: now}
	t.byKey[key] = t.latest
	return t.latest
}

func (t *flowTable) expire(now time.Duration) {
	t.latest = nil
	maps.DeleteFunc(t.byKey, func(_ flowKey, f *flow) bool { return now >= f.expiry() })
}

// makeRoom frees a quarter of the table, by dropping the flows that would expire first.
func (t *flowTable) makeRoom() {
	excess := len(t.byKey) - maxFlows*3/4
	if excess <= 0 {
		return
	}
	flows := slices.SortedFunc(maps.Values(t.byKey), func(a, b *flow) int { return cmp.Compare(a.expiry(), b.expiry()) })
	for _, f := range flows[:excess] {
		delete(t.byKey, f.key)
	}
}
