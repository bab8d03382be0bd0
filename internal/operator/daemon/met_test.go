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

func TestAConnectionWithNoRecordEndsOnlyForAMachineThatWasAdmittedSince(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, "north", 3)
	stored := net.State.Sight
	stays, successor, recorded := net.Credential(machines[0]), *net.Credential(machines[1]), *net.Credential(machines[2])
	successor.Admitted, recorded.Admitted = stored.Height()+1, stored.Height()+1
	open := []netip.Addr{stays.MeshAddress(), successor.MeshAddress(), recorded.MeshAddress()}
	path := filepath.Join(t.TempDir(), "met")
	await := func(met, strangers int) {
		edgetest.Eventually(t, "the records are written", func() bool {
			f := &metFile{path: path}
			return len(f.read()) == met && len(f.strangers) == strangers
		})
	}
	var parted []netip.Addr
	start := func(head *trust.Sight) agent.Observer {
		observer := (&metFile{path: path}).observer(func() []netip.Addr { return open }, func(gone netip.Prefix) { parted = append(parted, gone.Addr()) })
		observer.Enforced(agent.Enforcement{Head: head})
		return observer
	}
	(&metFile{path: path}).note(&recorded)
	await(1, 0)
	start(&stored)
	await(1, 2)
	net.Enrol(0, "south", 1)
	again := start(&net.State.Sight)
	for _, k := range []*trust.Credential{stays, &successor, &recorded, &successor} {
		again.PeerAdded(agent.Peer{Credential: k}, nil)
	}
	if await(3, 0); !slices.Equal(parted, open[1:2]) {
		t.Errorf("parted from %v, of %v", parted, open)
	}
}

func TestAConnectionWithNoRecordThatHasClosedCostsTheHeirNothing(t *testing.T) {
	net := trusttest.New(1, 4)
	successor := *net.Credential(net.Enrol(0, "north", 1)[0])
	successor.Admitted = net.State.Height() + 1
	open := []netip.Addr{successor.MeshAddress()}
	observer := new(metFile).observer(func() []netip.Addr { return open }, func(gone netip.Prefix) { t.Errorf("parted from %s", gone) })
	observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
	open = nil
	observer.PeerAdded(agent.Peer{Credential: &successor}, nil)
}

func TestConnectionsFromBeforeTheStartEndWithTheirMachine(t *testing.T) {
	net := trusttest.New(1, 4)
	machines := net.Enrol(0, "north", 3)
	stays, revoked, replaced := net.Credential(machines[0]), net.Credential(machines[1]), net.Credential(machines[2])
	addresses := []netip.Addr{stays.MeshAddress(), revoked.MeshAddress(), replaced.MeshAddress()}
	var parted []netip.Addr
	observer := new(metFile).observer(func() []netip.Addr { return addresses }, func(p netip.Prefix) { parted = append(parted, p.Addr()) })
	observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
	net.Commit(net.Rotate(machines[0]), net.Revoke(0, machines[1]))
	observer.Enforced(agent.Enforcement{Head: &net.State.Sight})
	observer.PeerAdded(agent.Peer{Credential: net.Credential(machines[0])}, nil)
	observer.PeerAdded(agent.Peer{Credential: &trust.Credential{Slot: replaced.Slot, Admitted: net.State.Height() + 1}}, nil)
	if !slices.Equal(parted, addresses[1:]) {
		t.Errorf("parted from %v, of %v", parted, addresses)
	}
}
