package daemon

import (
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/edgetest"
	"meshlock/internal/role/agent"
)

func TestTheNextStartLearnsTheLastMachineInEachSlot(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, strings.Repeat("d", 63), 5)
	first, successor, other := net.Credential(machines[1]), *net.Credential(machines[2]), net.Credential(machines[4])
	successor.Slot, successor.Name = first.Slot, strings.Repeat("n", 63)
	path := filepath.Join(t.TempDir(), "met")
	written := &metFile{path: path}
	written.note(first)
	written.note(other)
	written.note(&successor)
	edgetest.Eventually(t, "both are read back", func() bool {
		met := (&metFile{path: path}).read()
		return len(met) == 2 && *met[0] == successor && *met[1] == *other
	})
}

func TestConnectionsFromBeforeTheStartEndWithTheirMachine(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, "north", 3)
	stays, revoked, replaced := net.Credential(machines[0]), net.Credential(machines[1]), net.Credential(machines[2])
	addresses := []netip.Addr{stays.MeshAddress(), revoked.MeshAddress(), replaced.MeshAddress(), trust.HostAddress(9)} // the last is newer than any head
	var parted []netip.Addr
	observer := new(metFile).observer(func() []netip.Addr { return addresses }, func(p netip.Prefix) { parted = append(parted, p.Addr()) })
	observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
	net.Commit(net.Rotate(machines[0]), net.Revoke(0, machines[1]))
	observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
	net.Commit(net.Revoke(0, machines[2]))
	net.Enrol(0, "south", 2) // into the same slots
	observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
	if !slices.Equal(parted, addresses[1:3]) {
		t.Errorf("parted from %v, of %v", parted, addresses)
	}
}
