package kernel

import (
	"net/netip"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestAnEndedConnectionIsResetUntilANewOneHasItsPorts(t *testing.T) {
	own, other, peer := netip.MustParseAddrPort("100.64.0.1:4000"), netip.MustParseAddrPort("100.64.0.1:4001"), netip.MustParseAddrPort("100.64.0.2:80")
	var e ended
	e.add(flow{own.Port(), peer})
	passed, resets := e.sift([][]byte{segment(own, peer, header.TCPFlagAck, 1, 77), segment(other, peer, header.TCPFlagAck, 1, 2)})
	if len(passed) != 1 || len(resets) != 1 || string(resets[0]) != string(segment(peer, own, header.TCPFlagRst, 77, 0)) {
		t.Fatalf("%x passed, and the resets are %x", passed, resets)
	}
	if passed, _ := e.sift([][]byte{segment(own, peer, header.TCPFlagSyn, 1, 0), segment(own, peer, header.TCPFlagAck, 2, 5)}); len(passed) != 2 {
		t.Error("a new connection is held up")
	}
}
