package forwarder

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit/lane"
)

var (
	caller   = lane.Origin{From: netip.MustParseAddrPort("192.0.2.1:1")}
	callee   = lane.Origin{From: netip.MustParseAddrPort("192.0.2.2:2")}
	stranger = lane.Origin{From: netip.MustParseAddrPort("192.0.2.3:3")}
)

func packet(tag lane.Tag) []byte {
	datagram := append([]byte{4}, make([]byte, 40)...)
	tag.Mark(datagram)
	return datagram
}

func routed() *Forwarder {
	f := New(nil)
	f.SetRoute(1, lane.Route{From: caller.From, To: callee, Tag: 2})
	f.SetRoute(3, lane.Route{From: caller.From, Tag: 4})
	return f
}

func TestOnlyARoutesOwnAddressIsForwardedAndInBatches(t *testing.T) {
	f := routed()
	var batches []int
	stranded := 0
	events := lane.Events{Stranded: func(_ lane.Tag, run [][]byte) { stranded += len(run) }}
	send := func(to lane.Origin, run [][]byte) {
		if batches = append(batches, len(run)); to != callee || !bytes.Equal(run[len(run)-1], packet(2)) {
			t.Errorf("sent %x to %v", run, to)
		}
	}
	f.forward([][]byte{packet(1), packet(1), packet(1), packet(1), packet(9), packet(3), packet(1)},
		[]lane.Origin{caller, caller, caller, stranger, caller, caller, caller}, 0, events, send)
	f.DropRoute(1)
	f.forward([][]byte{packet(1)}, []lane.Origin{caller}, 0, events, send)
	if !slices.Equal(batches, []int{3, 1}) || stranded != 1 {
		t.Errorf("batches %v, %d stranded", batches, stranded)
	}
}

func FuzzAStrangerGetsNothingForwarded(f *testing.F) {
	f.Add(packet(1), packet(3))
	f.Add([]byte{}, append([]byte{byte(lane.Note)}, packet(1)[1:]...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		routed().forward([][]byte{first, second}, []lane.Origin{stranger, stranger}, 0,
			lane.Events{Requested: func(lane.Origin, []byte, time.Duration) {}, Stranded: func(lane.Tag, [][]byte) { t.Error("stranded") }},
			func(lane.Origin, [][]byte) { t.Error("forwarded") })
	})
}

func TestABatchIsGatheredByReceiverInOrder(t *testing.T) {
	var g gathering
	for round := range lane.Tag(2) { // the second reuses the first one's memory
		g.add(callee, [][]byte{packet(round + 1)})
		g.add(caller, [][]byte{packet(round + 2)})
		g.add(callee, [][]byte{packet(round + 3), packet(round + 4)})
		want := []tunnel.Run{
			{To: callee, Datagrams: [][]byte{packet(round + 1), packet(round + 3), packet(round + 4)}},
			{To: caller, Datagrams: [][]byte{packet(round + 2)}},
		}
		if got := g.take(); !reflect.DeepEqual(got, want) {
			t.Errorf("round %d gave %v", round, got)
		}
	}
}
