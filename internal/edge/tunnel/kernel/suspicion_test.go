package kernel

import (
	"net/netip"
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Each word is a round: c is a new call, r the last one repeated, a an answer to the host's call, d data,
// p a packet that the firewall lets by, and ? a count that cannot be read. The host is deaf after those with a !.
func TestAHostIsDeafOnlyWhilePeersKeepCallingAndNothingPasses(t *testing.T) {
	for _, rounds := range []string{
		"- c - c a! c! d",
		"cp c c! c! cp c c!",
		"p - - c c!",
		"cp cp cp cp",
		"ccc - ccc -",
		"crrr rr r r",
		"c - p crrr rr r",
		"crrr rr - r - crrr rr!",
		"c? c? c? c?",
		"c c! c? c c!",
	} {
		var h handovers
		var passed uint64
		s, caller := suspect(tally{known: true}), successors
		for i, round := range strings.Fields(rounds) {
			for _, event := range round {
				if event == 'c' || event == 'a' {
					caller.peer = netip.AddrPortFrom(caller.peer.Addr(), caller.peer.Port()+1)
				}
				h.gets(caller, map[rune]header.TCPFlags{'c': header.TCPFlagSyn, 'r': header.TCPFlagSyn, 'a': header.TCPFlagSyn | header.TCPFlagAck, 'd': header.TCPFlagAck}[event])
			}
			passed += uint64(strings.Count(round, "p"))
			if deaf := s.nothingGetsIn(tally{h.knocks, passed, !strings.Contains(round, "?")}); deaf != strings.Contains(round, "!") {
				t.Errorf("%q: after round %d it is deaf: %t", rounds, i+1, deaf)
			}
		}
	}
}
