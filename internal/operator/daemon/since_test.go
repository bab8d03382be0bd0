package daemon

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent"
)

func TestJustThePeersAdmittedSinceTheRecordBeganAreDoubtedWhateverRestarts(t *testing.T) {
	net, path := trusttest.New(1, 4), filepath.Join(t.TempDir(), "since")
	var doubted []netip.Addr
	start := func() agent.Observer {
		inner := agent.Observer{Enforced: func(agent.Enforcement) {}, PeerAdded: func(agent.Peer, *trust.Sight) {}}
		observer := doubting(inner, path, func(address netip.Addr) { doubted = append(doubted, address) })
		observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
		return observer
	}
	early := net.Credential(net.Enrol(0, "north", 1)[0])
	start()
	late := net.Credential(net.Enrol(0, "south", 1)[0])
	again := start()
	again.PeerAdded(agent.Peer{Credential: early}, nil)
	again.PeerAdded(agent.Peer{Credential: late}, nil)
	if !slices.Equal(doubted, []netip.Addr{late.MeshAddress()}) {
		t.Errorf("doubted %v", doubted)
	}
}
