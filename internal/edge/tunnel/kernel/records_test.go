package kernel

import (
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

var heirs = flow{4000, netip.AddrPortFrom(trust.MeshAddress(1), 80)}

// restarted returns a Device without an interface, which has read what the last one left at path.
func restarted(t *testing.T, path string) *Device {
	d := new(Device)
	d.Recall(path)
	t.Cleanup(d.handovers.close)
	return d
}

func (d *Device) passes(packet []byte) bool {
	passed, _ := d.handovers.sift([][]byte{packet})
	return len(passed) == 1
}

func TestAnOlderConnectionDoesNotPassUnderTheRecordOfOneThatHadItsPorts(t *testing.T) {
	const syn, ack, fin, rst = header.TCPFlagSyn, header.TCPFlagAck, header.TCPFlagFin, header.TCPFlagRst
	for seed := range uint32(64) {
		path, f, own, theirs := filepath.Join(t.TempDir(), "flows"), heirs, seed<<26-5, seed*77777777
		d := restarted(t, path)
		send := func(flags header.TCPFlags, n uint32) bool {
			return d.passes(segment(f.own(), f.peer, flags, own+n, theirs))
		}
		get := func(flags header.TCPFlags, n uint32) {
			d.handovers.watch([][]byte{segment(f.peer, f.own(), flags, theirs, own+n)}, 0)
		}
		d.handovers.cut(netip.PrefixFrom(f.peer.Addr(), 32))
		switch send(syn, 0); seed % 4 {
		case 0:
			get(rst|ack, 1)
		case 1:
			get(ack, 1<<30) // the heir's guess
		case 2:
			send(ack, 1)
			send(ack|fin, 5<<20)
			get(ack|fin, 1)
		}
		if seed%8 < 4 {
			d = restarted(t, path)
		}
		if send(ack, 1<<30) || !send(ack, 1) {
			t.Errorf("seed %d: the older connection passes, or the newer does not", seed)
		}
	}
}

func TestADoubtStopsWhatWasHeldForConnectionsThatAreNotOnRecord(t *testing.T) {
	d, unknown := restarted(t, ""), flow{4001, heirs.peer}
	held := [][]byte{
		segment(heirs.own(), heirs.peer, header.TCPFlagSyn, 1, 0), segment(heirs.own(), heirs.peer, header.TCPFlagAck, 2, 9), segment(unknown.own(), unknown.peer, header.TCPFlagAck, 2, 9),
	}
	for _, packet := range held {
		if !d.passes(packet) || d.Stale(packet) {
			t.Fatalf("%x is stopped without a doubt", packet)
		}
	}
	d.Doubt(heirs.peer.Addr())
	for i, packet := range held {
		if stale := i == 2; d.Stale(packet) != stale || d.passes(packet) == stale {
			t.Errorf("packet %d should be stopped: %t", i, stale)
		}
	}
}

func TestAKeepAliveHasTheNumbersThatItsResetNeeds(t *testing.T) {
	d, f := restarted(t, ""), heirs
	d.passes(segment(f.own(), f.peer, header.TCPFlagSyn, 100, 0))
	d.passes(segment(f.own(), f.peer, header.TCPFlagAck, 101, 700))
	got := d.handovers.keepAlives(f.own().Addr(), []netip.Addr{f.peer.Addr()})
	if len(got) != 1 || string(got[0]) != string(segment(f.own(), f.peer, header.TCPFlagAck, 100, 700)) {
		t.Errorf("the keep-alives are %x", got)
	}
}

func guestsDatagram(from, to netip.AddrPort, number uint16) header.IPv4 {
	ip := newPacket(tcpip.AddrFrom4(from.Addr().As4()), tcpip.AddrFrom4(to.Addr().As4()), header.UDPProtocolNumber, header.UDPMinimumSize)
	ip.SetTTL(ownHops - 1)
	ip.SetID(number)
	header.UDP(ip.Payload()).Encode(&header.UDPFields{SrcPort: from.Port(), DstPort: to.Port(), Length: header.UDPMinimumSize})
	return ip
}

func TestAGuestsConnectedSocketIsRefusedForGoodAndOthersAreNot(t *testing.T) {
	for seed := range uint64(40) {
		random, path, now := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "flows"), time.Now()
		d, number, loose := restarted(t, path), uint16(random.Uint32()), flow{4001, heirs.peer}
		refused := func(f flow, step int, pause time.Duration) bool {
			number, now = number+uint16(step), now.Add(pause)
			refused, _ := d.handovers.siftDatagram(guestsDatagram(f.own(), f.peer, number), now)
			return refused
		}
		if refused(loose, 0, 0) || refused(heirs, 0, 0) {
			t.Fatalf("seed %d: a datagram is refused before the cut", seed)
		}
		d.handovers.cut(netip.PrefixFrom(heirs.peer.Addr(), 32))
		for step := range 100 {
			lost := 0
			if step%10 == 3 {
				lost = random.IntN(1000)
			} else if step%25 == 0 {
				d, lost = restarted(t, path), random.IntN(1<<16)
			}
			if !refused(heirs, 1+lost, time.Second<<random.IntN(16)) {
				t.Fatalf("seed %d: the connected socket passed at step %d", seed, step)
			}
		}
		fragment := guestsDatagram(heirs.own(), heirs.peer, number)
		if fragment.SetFlagsFragmentOffset(0, 1200); d.passes(fragment) || !d.handovers.isForEnded(guestsDatagram(heirs.peer, heirs.own(), 0), now) {
			t.Errorf("seed %d: a later fragment or the heir's datagram passes", seed)
		}
		if refused(heirs, longestLoss+1+random.IntN(1<<15), time.Second) || refused(heirs, 1, 0) {
			t.Errorf("seed %d: a new socket with the same port is refused", seed)
		}
		for range leapsOfLoose + 1 { // in bursts
			refused(loose, 2+random.IntN(200), time.Second)
			refused(loose, 1, 0)
		}
		if refused(loose, 1, 0) {
			t.Errorf("seed %d: an unconnected socket is still refused", seed)
		}
	}
}
