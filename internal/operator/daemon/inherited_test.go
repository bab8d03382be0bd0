package daemon

import (
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent"
)

func TestConnectionsFromBeforeTheStartEndWithTheirMachine(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, "north", 3)
	stays, revoked, replaced := net.Credential(machines[0]), net.Credential(machines[1]), net.Credential(machines[2])
	addresses := []netip.Addr{trust.MeshAddress(stays.Slot), trust.MeshAddress(revoked.Slot), trust.MeshAddress(replaced.Slot)}
	var parted []netip.Addr
	h := &inherited{connected: func() []netip.Addr { return addresses }, part: func(p netip.Prefix) { parted = append(parted, p.Addr()) }}
	h.enforced(&net.State.Sight)
	net.Commit(net.Rotate(machines[0]), net.Revoke(0, machines[1]))
	h.enforced(&net.State.Sight)
	h.met(agent.Peer{Credential: net.Credential(machines[0])}, nil)
	h.met(agent.Peer{Credential: &trust.Credential{Slot: replaced.Slot, Admitted: net.State.Height() + 1}}, nil)
	if !slices.Equal(parted, addresses[1:]) {
		t.Errorf("parted from %v, of %v", parted, addresses)
	}
}
