package gate_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/gate"
)

// resolves wants a machine's name to give an error, or with nil its address.
func resolves(t *testing.T, when string, v gate.View, k *trust.Credential, want error) {
	t.Helper()
	if got, err := v.AddressOf(k.NameHash()); !errors.Is(err, want) || err == nil && got != k.MeshAddress() {
		t.Errorf("%s, %s at %s resolves to %s, %v: want %v", when, k.Name, k.MeshAddress(), got, err, want)
	}
}

func TestA5ANameResolvesUntilItsMachineIsDenied(t *testing.T) {
	net, m := trusttest.New(1, 4), newMachine()
	members := net.Enrol(0, "north", 2)
	met, stranger, v := net.Credential(members[0]), net.Credential(members[1]), viewOf(net)
	resolves(t, "before any contact", v, met, nil)
	m.meet(t, net, v, members[:1])
	m.Idle(met.Host())
	if name, err := m.NameAt(v, met.Host()); name != met.Name {
		t.Errorf("a former peer is called %q, %v", name, err)
	}
	trusttest.Must(v.Denials.Add(net.Verifier, denialOf(net, 0, members[0])))
	resolves(t, "once denied", v, met, trust.ErrNoSuchMachine)
	resolves(t, "once another is denied", v, stranger, nil)
	for _, k := range []*trust.Credential{met, stranger} {
		if name, err := m.NameAt(v, k.Host()); !errors.Is(err, gate.ErrNameUnknown) {
			t.Errorf("%s is called %q, %v", k.MeshAddress(), name, err)
		}
	}
	net.Commit(net.Revoke(0, members[0]))
	resolves(t, "once revoked", viewOf(net), met, trust.ErrNoSuchMachine)

	rebuilt := net.NewMachine("north")
	rebuilt.Application = trust.NewApplication(net.ID, rebuilt.Identity, met.Name, "north", rebuilt.Application.NodeKey, rebuilt.Application.Address)
	net.Commit(net.Admit(0, net.NewMachine("north"), rebuilt))
	resolves(t, "once rebuilt", viewOf(net), net.Credential(rebuilt), nil)
}

func TestA5AViewThatCannotTellDeniesNoName(t *testing.T) {
	net := trusttest.New(1, 4)
	members := net.Enrol(0, "north", roster.PageSlots+1)
	gone, stays, v := net.Credential(members[0]), net.Credential(members[roster.PageSlots]), viewOf(net)
	newcomer := net.Credential(net.Enrol(0, "north", 1)[0])
	net.Commit(net.Revoke(0, members[0]))

	lost := v
	lost.Floor = net.State.Height()
	resolves(t, "below a head that was lost", lost, gone, gate.ErrNameUnknown)
	resolves(t, "below a head that was lost", lost, newcomer, gate.ErrNameUnknown)

	v.Head = trusttest.Must(v.Head.Learn(net.Verifier, net.State.Prove(gone.Slot, v.Head.Height())))
	resolves(t, "with its newer page", v, gone, gate.ErrNameUnknown)
	resolves(t, "without its newer page", v, newcomer, gate.ErrNameUnknown)
	resolves(t, "with its older page", v, stays, nil)

	old := trusttest.New(1, 4, trusttest.FirstRules)
	unbound := old.Credential(old.Enrol(0, "north", 1)[0])
	resolves(t, "without bindings", viewOf(old), unbound, gate.ErrNameUnknown)
}

// BenchmarkLookUpAmong400000Machines asks for a member three times in four. A view has no way to reach a server.
func BenchmarkLookUpAmong400000Machines(b *testing.B) {
	const machines, rotations = 400_000, 4000
	random, draft := rand.New(rand.NewPCG(1, 0)), roster.Roster{}.Edit()
	name := func(i uint32) roster.NameHash { return trust.NameHashOf(fmt.Sprint("machine-", i)) }
	for slot := range uint32(machines) {
		draft.Set(slot, roster.Entry{Depot: 1, Address: netip.MustParseAddrPort("192.0.2.1:1"), Binding: roster.Binding{Host: roster.SlotHost(slot), Name: name(slot)}})
	}
	draft = draft.Finish().Edit()
	for range rotations { // which leave as many patches as a running roster has on average
		slot := random.Uint32N(machines)
		entry := draft.Entry(slot)
		entry.Fingerprint[0]++
		draft.Set(slot, entry)
	}
	v := viewOf(trusttest.New(1, 4))
	v.Head = &trust.Sight{Trail: v.Head.Trail, Known: draft.Finish().Part()}
	lookUp := func() time.Duration {
		slot, began := random.Uint32N(machines*4/3), time.Now()
		got, err := v.AddressOf(name(slot))
		if slot < machines && got != trust.HostAddress(roster.SlotHost(slot)) || slot >= machines && !errors.Is(err, trust.ErrNoSuchMachine) {
			b.Fatalf("machine %d resolves to %s, %v", slot, got, err)
		}
		return time.Since(began)
	}
	first := lookUp()
	var times []time.Duration
	for b.Loop() {
		times = append(times, lookUp())
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(first.Microseconds()), "first-µs")
}
