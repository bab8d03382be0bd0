package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/gate"
)

func TestA5AReverseLookUpTakesFromAReplicaOnlyTheTrueSpelling(t *testing.T) {
	f := newFleet(t, 1, 3)
	m, k := f.machines[0], f.machines[1].Status().Credential
	expect := func(when, want string) {
		t.Helper()
		answers := 0
		m.ByAddress(k.MeshAddress(), func(found gate.Finding, spelt string) {
			if answers++; spelt != want || found != m.ByName(k.NameHash()) || found.Address != k.MeshAddress() {
				t.Errorf("%s: %+v, spelt %q, want %q", when, found, spelt, want)
			}
		})
		if f.world.Run(time.Second); answers != 1 {
			t.Errorf("%s: %d answers", when, answers)
		}
	}
	expect("from a replica", k.Name)
	f.tamper = func(*trust.Credential) *trust.Credential { return f.machines[2].Status().Credential }
	expect("from a lying replica", "")
	f.replica.PowerOff()
	expect("without a replica", "")
	f.talk(m, f.machines[1])
	expect("of a peer", k.Name)
}

func TestA5ReverseLookUpsThatOverlapAreAllSpelt(t *testing.T) {
	f, spelt := newFleet(t, 1, 4), 0
	for _, other := range f.machines[1:] {
		k := other.Status().Credential
		f.machines[0].ByAddress(k.MeshAddress(), func(_ gate.Finding, name string) {
			if name == k.Name {
				spelt++
			}
		})
	}
	if f.world.Run(time.Second); spelt != 3 {
		t.Errorf("%d of 3 were spelt", spelt)
	}
}

func TestA5ARenamedPeerIsFoundOnlyByItsNewName(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer := f.machines[0], f.machines[1]
	old := *peer.Status().Credential
	f.talk(m, peer)
	if _, err := f.find(m, old.Name); err != nil {
		t.Fatal(err)
	}
	f.commit(f.net.Amendment(f.net.Relabel(peer.keys, "other", "")))
	f.awaitHead(m, peer)
	if found, err := f.find(m, old.Name); err == nil || m.ByName(old.NameHash()).Address.IsValid() {
		t.Errorf("the former name leads to %v", found)
	}
	if found := m.ByName(trust.NameHashOf("other")); found.Address != old.MeshAddress() {
		t.Errorf("the new name gives %+v", found)
	}
}
