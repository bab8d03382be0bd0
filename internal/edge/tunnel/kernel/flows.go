package kernel

import (
	"container/list"
	"encoding/binary"
	"iter"
	"net/netip"
	"os"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// A flow is a TCP connection from this machine's mesh address.
type flow struct {
	port uint16
	peer netip.AddrPort
}

// A stage is how far a flow has come. Unless it is open, it is just beginning or is over.
type stage uint8

const (
	known stage = 1 << iota
	open
	sentFIN
	gotFIN
	wasOpen
	// ended marks an open flow whose machine has gone.
	ended
	// retried marks an ended flow whose ports a new connection has asked for. The mark of the old one stands until the new one sends again.
	retried
)

// A caller is the end that opened a flow. It is zero in the records of 0.9.1.
type caller uint8

const (
	thisHost caller = iota + 1
	thePeer
)

// Beyond these numbers the flow that has been quiet for longest is forgotten. So open ones give way only to each other.
const mostOpen, mostBrief = 1 << 18, 1 << 16

// A flowTable holds the flows that have begun. Its file has a record for each.
// Failures to write are ignored: after the next start a lost flow passes unwatched.
type flowTable struct {
	places map[flow]*list.Element
	// latest is the place that was last looked up. Packets come in trains.
	latest *list.Element
	// opened and brief hold *entry, the quietest first.
	opened, brief list.List
	// inheritedCuts holds the single addresses, or the whole mesh, that an agent of 0.8.0 has cut since the host started. That release
	// forgot the flows that it ended, and reused addresses soon. So a flow with such an address has ended unless it is on record.
	inheritedCuts map[netip.Prefix]bool
	parted        partedSockets

	path    string
	file    *os.File
	records int64
	free    []int64
}

type entry struct {
	flow
	stage  stage
	caller caller
	record int64
	origin origin
	// last is of the last segment that it sent. It is stored only with a change of stage, and is fresh once this run has seen one.
	last  position
	fresh bool
}

// A position is the numbers of a TCP segment.
type position struct{ Number, Acknowledged uint32 }

func positionOf(tcp header.TCP) position { return position{tcp.SequenceNumber(), tcp.AckNumber()} }

// A record is a flow if it has a Stage, a range that 0.8.0 cut if it has Bits, a parted socket if it has a Protocol, and else free.
// A socket's Last holds its inode and its namespace.
type record struct {
	Address        [4]byte
	Port, PeerPort uint16
	Stage          stage
	Bits           uint8
	Origin         origin
	Last           position
	Protocol       uint8
	Caller         caller
}

const recordSize = 32

func (t *flowTable) load(path string) {
	*t = flowTable{path: path, places: map[flow]*list.Element{}, inheritedCuts: map[netip.Prefix]bool{}, parted: newPartedSockets()}
	data, _ := os.ReadFile(path) // there is none before the first flow
	for encoded := range slices.Chunk(data, recordSize) {
		var r record
		_, _ = binary.Decode(encoded, binary.BigEndian, &r) // a short one is free
		address := netip.AddrFrom4(r.Address)
		switch f := (flow{r.Port, netip.AddrPortFrom(address, r.PeerPort)}); {
		case r.Protocol != 0:
			t.parted.add(r.socket(), t.records)
		case r.Bits != 0:
			t.inheritedCuts[netip.PrefixFrom(address, int(r.Bits))] = true
		case r.Stage != 0 && t.places[f] == nil:
			t.places[f] = t.queue(r.Stage).PushBack(&entry{flow: f, stage: r.Stage, caller: r.Caller, record: t.records, origin: r.Origin, last: r.Last})
		default:
			t.free = append(t.free, t.records)
		}
		t.records++
	}
}

func (t *flowTable) inheritsCut(address netip.Addr) bool {
	return t.inheritedCuts[netip.PrefixFrom(address, 32)] || t.inheritedCuts[trust.MeshPrefix]
}

func (t *flowTable) close() {
	t.file.Close() // a nil file refuses every call
	t.path = ""
}

func (t *flowTable) write(at int64, r record) {
	if t.file == nil && t.path != "" {
		t.file, _ = disk.OpenShared(t.path)
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, r) // it has a fixed size
	_, _ = t.file.WriteAt(encoded, at*recordSize)
}

func (t *flowTable) freeRecord() (at int64) {
	if last := len(t.free) - 1; last >= 0 {
		at, t.free = t.free[last], t.free[:last]
		return at
	}
	t.records++
	return t.records - 1
}

func (t *flowTable) place(f flow) *list.Element {
	if t.latest == nil || t.latest.Value.(*entry).flow != f {
		t.latest = t.places[f]
	}
	return t.latest
}

func (t *flowTable) entry(f flow) *entry {
	if place := t.place(f); place != nil {
		return place.Value.(*entry)
	}
	return nil
}

// open yields the flows that are open and have not been ended.
func (t *flowTable) open() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for place := t.opened.Front(); place != nil; place = place.Next() {
			if e := place.Value.(*entry); e.stage&ended == 0 && !yield(e) {
				return
			}
		}
	}
}

func (t *flowTable) queue(s stage) *list.List {
	if s&open != 0 {
		return &t.opened
	}
	return &t.brief
}

func (t *flowTable) forget(place *list.Element) {
	e := place.Value.(*entry)
	t.queue(e.stage).Remove(place)
	delete(t.places, e.flow)
	t.latest = nil
	t.write(e.record, record{})
	t.free = append(t.free, e.record)
}

// put places a flow at a stage.
func (t *flowTable) put(f flow, s stage) *entry {
	place := t.place(f)
	if place == nil {
		return t.add(&entry{flow: f, stage: s, record: t.freeRecord()})
	}
	e := place.Value.(*entry)
	if e.stage == s {
		t.queue(s).MoveToBack(place)
		return e
	}
	t.queue(e.stage).Remove(place)
	e.stage = s
	return t.add(e)
}

func (t *flowTable) add(e *entry) *entry {
	t.places[e.flow], t.latest = t.queue(e.stage).PushBack(e), nil
	t.write(e.record, record{Address: e.peer.Addr().As4(), Port: e.port, PeerPort: e.peer.Port(), Stage: e.stage, Origin: e.origin, Last: e.last, Caller: e.caller})
	if t.opened.Len() > mostOpen {
		t.forget(t.opened.Front())
	} else if t.brief.Len() > mostBrief {
		t.forget(t.brief.Front())
	}
	return e
}

func (t *flowTable) begin(f flow, from origin, syn header.TCP) {
	s, by := known, thisHost
	if syn.Flags().Contains(header.TCPFlagAck) {
		by = thePeer
	}
	if place := t.places[f]; place != nil {
		old := place.Value.(*entry)
		if old.stage&ended != 0 {
			s = old.stage | retried
		}
		if old.caller == thisHost && old.last.Number == syn.SequenceNumber() { // the peer has met the host's SYN with its own
			by = thisHost
		}
		t.forget(place)
	}
	t.add(&entry{flow: f, stage: s, caller: by, record: t.freeRecord(), origin: from, last: positionOf(syn), fresh: true})
}

// A connection's numbers move by up to firstFlight before it is answered, and by up to anyFlight between two segments.
const firstFlight, anyFlight = 1 << 16, 1 << 25

func (p position) near(other position) bool {
	return p.Number-other.Number+anyFlight < 2*anyFlight && p.Acknowledged-other.Acknowledged+anyFlight < 2*anyFlight
}

// find returns the entry of a segment's connection, or nil. Its numbers are as this end would send them. An older connection may have
// the same ports as one that is over or was never answered, so for those the numbers must fit too.
func (t *flowTable) find(f flow, at position) *entry {
	switch e := t.entry(f); {
	case e == nil || e.stage&open != 0:
		return e
	case e.stage&wasOpen == 0 && at.Number-e.last.Number < firstFlight:
		return e
	case e.stage&wasOpen != 0 && at.near(e.last):
		return e
	}
	return nil
}

// follow takes a segment other than a SYN, whose FIN would mean fin.
func (t *flowTable) follow(e *entry, flags header.TCPFlags, fin stage) {
	s := e.stage | open | wasOpen
	if flags.Contains(header.TCPFlagFin) {
		s |= fin
	}
	if flags.Contains(header.TCPFlagRst) {
		s = e.stage &^ open
	} else if s&sentFIN != 0 && s&gotFIN != 0 {
		s &^= open
	}
	t.put(e.flow, s)
}
