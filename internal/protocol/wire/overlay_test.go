package wire

import (
	"bytes"
	"net/netip"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func TestAShoutKeepsTheBytesThatOldAgentsRead(t *testing.T) {
	d := &trust.OldDenial{Kind: trust.DenySingleSigner, Targets: make([]trust.Target, 1)}
	got := codec.Encode(&Broadcast{Network: [4]byte{1, 2, 3, 4}, Route: ShoutAbroad, Denials: []trust.Denial{d}})
	if want := append([]byte{1, 2, 3, 4, 1}, codec.Encode(d)...); !bytes.Equal(got, want) {
		t.Fatalf("got %x, want %x", got, want)
	}
}

func FuzzBroadcast(f *testing.F) {
	d := &trust.OldDenial{Kind: trust.DenySingleSigner, Targets: make([]trust.Target, 1)}
	f.Add(codec.Encode(&Broadcast{Denials: []trust.Denial{d}}))
	f.Add(codec.Encode(&Broadcast{Route: FromParent, Denials: []trust.Denial{d, d}}))
	f.Add(codec.Encode(&Broadcast{Denials: []trust.Denial{d, d}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Broadcast
		if codec.Decode(data, &m) == nil && !bytes.Equal(codec.Encode(&m), data) {
			t.Fatalf("%x was accepted, but encodes as %x", data, codec.Encode(&m))
		}
	})
}

func FuzzSignedRing(f *testing.F) {
	f.Add(codec.Encode(&SignedRing{Ringer: &Ring{Relay: 1, Callee: 2, Ticket: 3}}))
	f.Add(codec.Encode(&SignedRing{Ringer: &DatagramRing{Name: "hub", From: netip.MustParseAddrPort("192.0.2.1:9"), Call: make([]byte, 640)}}))
	f.Fuzz(func(t *testing.T, body []byte) { checkOneEncoding(t, kindSignedRing, body) })
}

func FuzzMateProbe(f *testing.F) {
	f.Add(codec.Encode(&MateProbe{Slot: 7, Answer: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m MateProbe
		if codec.Decode(data, &m) == nil && len(data) != len(codec.Encode(&MateProbe{Slot: m.Slot})) {
			t.Fatalf("the answer to %x is not as long as the question", data)
		}
	})
}
