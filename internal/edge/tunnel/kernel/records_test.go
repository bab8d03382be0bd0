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
	"meshlock/internal/edge/tunnel/filter"
)

var successors = flow{4000, netip.AddrPortFrom(trust.HostAddress(2), 80)}

// restarted returns a Device without an interface, which has read what the last one left at path.
func restarted(t *testing.T, path string) *Device {
	d := new(Device)
	d.Recall(path)
	t.Cleanup(d.record.close)
	return d
}

func (d *Device) passes(packet []byte) bool {
	passed, _ := d.record.sift([][]byte{packet})
	return len(passed) == 1
}

func TestAKeepAliveHasTheNumbersThatItsResetNeeds(t *testing.T) {
	d, f := restarted(t, ""), successors
	d.passes(filter.Segment(f.own(), f.peer, header.TCPFlagSyn, 100, 0))
	d.passes(filter.Segment(f.own(), f.peer, header.TCPFlagAck, 101, 700))
	got := d.record.keepAlives(f.own().Addr(), []netip.Addr{f.peer.Addr()})
	if len(got) != 1 || string(got[0]) != string(filter.Segment(f.own(), f.peer, header.TCPFlagAck, 100, 700)) {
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
				d.record.cut(netip.PrefixFrom(successors.peer.Addr(), 32))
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
	client, server := netip.AddrPortFrom(trust.HostAddress(1), 68), netip.AddrPortFrom(trust.HostAddress(2), 67)
	for leased, own := range map[[4]byte]bool{{127, 0, 0, 1}: true, {192, 0, 2, 77}: false, {}: false} {
		for _, hops := range []uint8{63, 64, 128} {
			if got := renewalIn(datagram(client, server, hops, 0, append(make([]byte, 12), leased[:]...))); (got != nil) != own {
				t.Errorf("a renewal of %v with %d hops gives %v", leased, hops, got)
			}
		}
	}
}
