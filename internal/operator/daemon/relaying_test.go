package daemon

import (
	"errors"
	"net/netip"
	"testing"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/role/agent"
)

// unrelayed has no path through a relay, and has a peer at every address or at none.
type unrelayed struct {
	peerPaths
	live bool
}

func (u unrelayed) PeerAt(netip.Addr) (agent.Peer, bool) { return agent.Peer{}, u.live }
func (unrelayed) Via(netip.Addr) (circuit.Via, bool)     { return circuit.Via{}, false }

func TestAPeerThatHasJustGoneIsNotCalledDirect(t *testing.T) {
	for live, want := range map[bool]error{true: nil, false: errPeerGone} {
		if via, err := pathTo(unrelayed{live: live}, netip.MustParseAddr("100.64.0.1")); via != nil || !errors.Is(err, want) {
			t.Errorf("live %v: %v, %v", live, via, err)
		}
	}
}
