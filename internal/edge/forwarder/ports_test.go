package forwarder

import (
	"io"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/circuit/lane"
)

// A fakeHost opens a port of the system's choice for any that is asked for, except one that is taken for UDP.
type fakeHost struct {
	sockets.OS
	taken uint16
}

func (*fakeHost) Address() netip.AddrPort              { return netip.MustParseAddrPort("127.0.0.1:7411") }
func (*fakeHost) ListenAlso(uint16) (io.Closer, error) { return io.NopCloser(nil), nil }

func (h *fakeHost) ListenPacket(address netip.AddrPort) (sockets.PacketConn, error) {
	if address.Port() == h.taken {
		return nil, syscall.EADDRINUSE
	}
	return h.OS.ListenPacket(netip.AddrPortFrom(address.Addr(), 0))
}

func TestTheFirstPortIsOpenForUDPOrIsNamed(t *testing.T) {
	host := &fakeHost{taken: 7413}
	f := New(host)
	f.Network = host
	defer f.Close()
	if err := f.Open([]uint16{7413, 443}, lane.Events{}); err == nil || !strings.Contains(err.Error(), "UDP port 7413") {
		t.Errorf("with the first port taken: %v", err)
	}
	host.taken = 0
	for _, ports := range [][]uint16{{7413, 443}, {443, 7413}} {
		if err := f.Open(ports, lane.Events{}); err != nil || f.udp.number != ports[0] {
			t.Errorf("of %v it opened %+v: %v", ports, f.udp, err)
		}
	}
}
