package kernel

import (
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
)

var successors = flow{4000, netip.AddrPortFrom(trust.MeshAddress(1), 80)}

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
		path, f, own, theirs := filepath.Join(t.TempDir(), "flows"), successors, seed<<26-5, seed*77777777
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
			get(ack, 1<<30) // the successor's guess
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
	d, unknown := restarted(t, ""), flow{4001, successors.peer}
	held := [][]byte{
		segment(successors.own(), successors.peer, header.TCPFlagSyn, 1, 0), segment(successors.own(), successors.peer, header.TCPFlagAck, 2, 9), segment(unknown.own(), unknown.peer, header.TCPFlagAck, 2, 9),
	}
	for _, packet := range held {
		if !d.passes(packet) || d.Stale(packet) {
			t.Fatalf("%x is stopped without a doubt", packet)
		}
	}
	d.Doubt(successors.peer.Addr())
	for i, packet := range held {
		if stale := i == 2; d.Stale(packet) != stale || d.passes(packet) == stale {
			t.Errorf("packet %d should be stopped: %t", i, stale)
		}
	}
}

func TestAKeepAliveHasTheNumbersThatItsResetNeeds(t *testing.T) {
	d, f := restarted(t, ""), successors
	d.passes(segment(f.own(), f.peer, header.TCPFlagSyn, 100, 0))
	d.passes(segment(f.own(), f.peer, header.TCPFlagAck, 101, 700))
	got := d.handovers.keepAlives(f.own().Addr(), []netip.Addr{f.peer.Addr()})
	if len(got) != 1 || string(got[0]) != string(segment(f.own(), f.peer, header.TCPFlagAck, 100, 700)) {
		t.Errorf("the keep-alives are %x", got)
	}
}

func datagram(from, to netip.AddrPort, hops uint8, number uint16, payload []byte) header.IPv4 {
	ip := append(make(header.IPv4, header.IPv4MinimumSize+header.UDPMinimumSize), payload...)
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip)), ID: number, TTL: hops, Protocol: uint8(header.UDPProtocolNumber),
		SrcAddr: tcpip.AddrFrom4(from.Addr().As4()), DstAddr: tcpip.AddrFrom4(to.Addr().As4()),
	})
	header.UDP(ip.Payload()).Encode(&header.UDPFields{SrcPort: from.Port(), DstPort: to.Port(), Length: uint16(len(ip.Payload()))})
	return ip
}

// A recorder is an interface that counts what it is given.
type recorder struct {
	tunnel.Device
	written int
}

func (r *recorder) Write(buffers [][]byte, _ int) (int, error) {
	r.written += len(buffers)
	return len(buffers), nil
}

// Nothing in a datagram shows which socket sent it, so any refusal may lock a member out.
func TestNoDatagramIsRefusedWhateverCutsAndRestarts(t *testing.T) {
	for seed := range uint64(40) {
		random, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "flows")
		d, hops := restarted(t, path), []uint8{63, 64, 128}[seed%3]
		for step := range uint16(100) {
			switch random.IntN(10) {
			case 0:
				d.handovers.cut(netip.PrefixFrom(successors.peer.Addr(), 32))
			case 1:
				d = restarted(t, path)
			}
			host := new(recorder)
			d.tun.Store(new(tunnel.Device(host)))
			if d.deliver(datagram(successors.peer, successors.own(), 64, step, nil)); host.written != 1 || !d.passes(datagram(successors.own(), successors.peer, hops, step, nil)) {
				t.Fatalf("seed %d: a datagram is refused at step %d", seed, step)
			}
		}
	}
}

func TestARenewalIsTheHostsByItsLeaseWhateverItsHops(t *testing.T) {
	client, server := netip.AddrPortFrom(trust.MeshAddress(0), 68), netip.AddrPortFrom(trust.MeshAddress(1), 67)
	for leased, own := range map[[4]byte]bool{{127, 0, 0, 1}: true, {192, 0, 2, 77}: false, {}: false} {
		for _, hops := range []uint8{63, 64, 128} {
			if got := renewalIn(datagram(client, server, hops, 0, append(make([]byte, 12), leased[:]...))); (got != nil) != own {
				t.Errorf("a renewal of %v with %d hops gives %v", leased, hops, got)
			}
		}
	}
}
