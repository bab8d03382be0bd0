package tunnel_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/tunneltest"
)

func TestAFloodForOnePeerHoldsUpNoOther(t *testing.T) {
	a, b, c, _ := newHub(t, nil)
	returns(t, func() {
		for range 10_000 {
			a.send(b, string(make([]byte, 1000)))
		}
	})
	exchange(a, c)
}

func TestAPeerWhoseFloodWasDroppedGetsPacketsAgain(t *testing.T) {
	a, b, _, j := newHub(t, nil)
	for range 5000 {
		a.send(b, "flood")
	}
	j.end()
	edgetest.Eventually(t, "a later packet arrives", func() bool {
		a.send(b, "later")
		for len(b.received) > 0 {
			if <-b.received == "later" {
				return true
			}
		}
		return false
	})
}

func TestAddressesThatDoNotAnswerGiveWayToANewOne(t *testing.T) {
	for _, size := range []int{1, tunnel.MaxPayload} { // which fill the list of addresses, and the room for packets
		a, b := pair(t)
		for to, i := netip.MustParseAddr("100.65.0.0"), 0; i < 5000; to, i = to.Next(), i+1 {
			check(a.port.Send(to, make([]byte, size)))
		}
		first := fmt.Sprintf("%*s", tunnel.MaxPayload, "first")
		a.send(b, first)
		tunneltest.Contact(a.End, b.End)
		b.expect(first)
	}
}

// A rawDevice sends whatever packets a test makes.
type rawDevice struct {
	*tunnel.Port
	send func(packets [][]byte)
}

func (d *rawDevice) Start(send func(packets [][]byte)) { d.send = send }

func udpPacket(from, to netip.Addr, payload []byte) header.IPv4 {
	ip := append(make(header.IPv4, 28), payload...)
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), Protocol: 17, Flags: header.IPv4FlagDontFragment})
	copy(ip[12:], append(from.AsSlice(), to.AsSlice()...))
	ip.SetChecksum(^ip.CalculateChecksum())
	header.UDP(ip.Payload()).Encode(&header.UDPFields{DstPort: 7, Length: uint16(8 + len(payload))})
	return ip
}

func TestSixteenPacketsAreHeldHoweverManyPiecesTheyMake(t *testing.T) {
	t.Parallel()
	device := &rawDevice{Port: tunnel.NewPort(nil)}
	a, b := newMachine(t, 1, tunnel.Config{Device: device}), newMachine(t, 2, tunnel.Config{})
	missing := map[string]bool{}
	var packets [][]byte
	for i := range 16 {
		payload := fmt.Sprintf("%1300d", i)
		missing[payload], packets = true, append(packets, udpPacket(a.Peer.Address, b.Peer.Address, []byte(payload)))
	}
	device.send(packets)
	tunneltest.Contact(a.End, b.End)
	for len(missing) > 0 {
		delete(missing, edgetest.Next(t, b.received))
	}
}

// The run is long enough for the packets' numbers to come round.
func TestAPacketArrivesWholeIfAllItsPiecesDoWhateverWasLostBefore(t *testing.T) {
	random, from, to := rand.New(rand.NewPCG(1, 2)), netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("100.64.0.2")
	var joiner tunnel.Joiner
	for i := range 70_000 {
		payload := bytes.Repeat(fmt.Appendf(nil, "%100d", i), 13+random.IntN(25))
		pieces := tunnel.Narrow([][]byte{udpPacket(from, to, payload)})
		random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
		came := slices.DeleteFunc(slices.Clone(pieces), func([]byte) bool { return random.IntN(20) == 0 })
		var whole header.IPv4
		for _, piece := range came {
			whole = joiner.Add(piece)
		}
		if (whole != nil) != (len(came) == len(pieces)) || whole != nil && (!whole.IsChecksumValid() || !bytes.Equal(whole.Payload()[8:], payload)) {
			t.Fatalf("%d of the %d pieces of packet %d made %d bytes", len(came), len(pieces), i, len(whole))
		}
	}
}

func TestPiecesLeftOfAnEarlierPacketWithTheSameNumberSpoilNoLaterOne(t *testing.T) {
	from, to := netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("100.64.0.2")
	split := func(fill byte, number uint16) [][]byte {
		ip := udpPacket(from, to, bytes.Repeat([]byte{fill}, 2000))
		ip.SetFlagsFragmentOffset(0, 0)
		ip.SetID(number)
		return tunnel.Narrow([][]byte{ip})
	}
	// The piece that is left either overlaps the first to come, or is long past.
	for left, between := range []int{0, 200} {
		var joiner tunnel.Joiner
		joiner.Add(split('a', 7)[left])
		for n := range uint16(between) {
			for _, piece := range split('b', 100+n) {
				joiner.Add(piece)
			}
		}
		later := split('c', 7)
		early, whole := joiner.Add(later[0]), joiner.Add(later[1])
		if early != nil || len(whole) < 2000 || bytes.Count(whole[28:], []byte{'c'}) != 2000 {
			t.Errorf("with piece %d left, the packets have %d and %d bytes", left, len(early), len(whole))
		}
	}
}

func TestNoPacketPassesOnAContactFromBeforeASuspension(t *testing.T) {
	t.Parallel()
	a, b := connected(t)
	a.Suspend(time.Hour)
	a.send(b, "held")
	b.send(a, "stale")
	edgetest.Next(t, a.silent)
	for _, m := range []*machine{a, b} {
		for len(m.received) > 0 {
			if got := <-m.received; got == "held" || got == "stale" {
				t.Fatalf("%q passed", got)
			}
		}
	}
	tunneltest.Contact(a.End, b.End)
	b.expect("held")
}
