package kernel

import (
	"container/list"
	"encoding/binary"
	"net/netip"
	"os"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// A flow is a connection from this machine's mesh address.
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
)

// Beyond these numbers the flow that has been quiet for longest is forgotten. So open ones give way only to each other.
const mostOpen, mostBrief = 1 << 18, 1 << 16

// A flowTable holds the addresses that were cut, and the flows that have begun with them since. Its file has a record for each.
// Failures to write are ignored: at the next start a lost flow is reset, and a lost address is open to every flow.
type flowTable struct {
	wasCut map[netip.Prefix]bool
	places map[flow]*list.Element
	// opened and brief hold *entry, the quietest first.
	opened, brief list.List

	path    string
	file    *os.File
	records int64
	free    []int64
}

type entry struct {
	flow
	stage  stage
	record int64
}

// A record is a flow if it has a Stage, a range that was cut if it has Bits, and else free.
type record struct {
	Address        [4]byte
	Port, PeerPort uint16
	Stage          stage
	Bits           uint8
	_              [6]byte
}

const recordSize = 16

func (t *flowTable) load(path string) {
	*t = flowTable{path: path, wasCut: map[netip.Prefix]bool{}, places: map[flow]*list.Element{}}
	data, _ := os.ReadFile(path) // there is none before the first cut
	for encoded := range slices.Chunk(data, recordSize) {
		var r record
		_, _ = binary.Decode(encoded, binary.BigEndian, &r) // a short one is free
		address := netip.AddrFrom4(r.Address)
		switch f := (flow{r.Port, netip.AddrPortFrom(address, r.PeerPort)}); {
		case r.Bits != 0:
			t.wasCut[netip.PrefixFrom(address, int(r.Bits))] = true
		case r.Stage != 0 && t.places[f] == nil:
			t.places[f] = t.queue(r.Stage).PushBack(&entry{f, r.Stage, t.records})
		default:
			t.free = append(t.free, t.records)
		}
		t.records++
	}
}

func (t *flowTable) close() {
	t.file.Close() // a nil file refuses every call
	t.path = ""
}

func (t *flowTable) write(at int64, r record) {
	if t.file == nil && t.path != "" {
		t.file, _ = os.OpenFile(t.path, os.O_WRONLY|os.O_CREATE, 0o600)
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

// cut takes single addresses, and any wider range for the whole mesh.
func (t *flowTable) cut(gone []netip.Prefix) {
	now := map[netip.Prefix]bool{}
	for _, p := range gone {
		if !p.IsSingleIP() {
			p = trust.MeshPrefix
		}
		if now[p] = true; !t.wasCut[p] {
			t.wasCut[p] = true
			t.write(t.freeRecord(), record{Address: p.Addr().As4(), Bits: uint8(p.Bits())})
		}
	}
	for f, place := range t.places {
		if now[trust.MeshPrefix] || now[netip.PrefixFrom(f.peer.Addr(), 32)] {
			t.forget(place)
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
	t.write(e.record, record{})
	t.free = append(t.free, e.record)
}

// put places a flow at a stage.
func (t *flowTable) put(f flow, s stage) {
	e := &entry{flow: f, stage: s}
	if place := t.places[f]; place == nil {
		e.record = t.freeRecord()
	} else if old := place.Value.(*entry); old.stage == s {
		t.queue(s).MoveToBack(place)
		return
	} else {
		e.record = old.record
		t.queue(old.stage).Remove(place)
	}
	t.places[f] = t.queue(s).PushBack(e)
	t.write(e.record, record{Address: f.peer.Addr().As4(), Port: f.port, PeerPort: f.peer.Port(), Stage: s})
	if t.opened.Len() > mostOpen {
		t.forget(t.opened.Front())
	} else if t.brief.Len() > mostBrief {
		t.forget(t.brief.Front())
	}
}

func (t *flowTable) begin(f flow) { t.put(f, known) }

// follow takes a segment other than a SYN, whose FIN would mean fin. It reports whether the flow is known.
func (t *flowTable) follow(f flow, flags header.TCPFlags, fin stage) bool {
	place := t.places[f]
	if place == nil {
		return false
	}
	s := place.Value.(*entry).stage | open
	if flags.Contains(header.TCPFlagFin) {
		s |= fin
	}
	if flags.Contains(header.TCPFlagRst) || s&sentFIN != 0 && s&gotFIN != 0 {
		s &^= open
	}
	t.put(f, s)
	return true
}
