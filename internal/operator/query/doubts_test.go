package query

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// doubt asks about keeping what a text leads to, if signer 0 were removed as stolen.
func (f *fleet) doubt(text string, cutOff uint64) string {
	return f.doubtOf(text, trusttest.Must(f.Resolve([]string{text}))[0].Machine.Identity, cutOff)
}

func (f *fleet) doubtOf(text string, identity trust.PublicKey, cutOff uint64) string {
	q := control.Choices{Machines: []control.Choice{{Text: text, Identity: identity}}, Stolen: f.State.Authority().Signers[0].Name, CutOff: cutOff}
	return trusttest.Must(trusttest.Must(f.view().Doubts(q))())[0]
}

func (f *fleet) admitWithNodeKey(t *testing.T, name string, key trust.NodeKey) *trusttest.Machine {
	m := f.NewMachine("leeds")
	m.Application = trust.NewApplication(f.ID, m.Identity, name, "leeds", key, m.Application.Address)
	f.commit(t, f.Admit(0, m))
	return m
}

func identityOf(m *trusttest.Machine) string { return m.Identity.Public().String() }

func TestANameIsInDoubtIfAnotherMachineHeldItSinceTheCutOff(t *testing.T) {
	f := newFleet()
	first := f.admit(t, "Till")
	f.commit(t, f.Revoke(1, first)) // height 2
	second := f.admit(t, "till")
	for cutOff, want := range []bool{true, true, false, false} {
		got := f.doubt("TILL", uint64(cutOff))
		if want != (got != "") || want && (!strings.Contains(got, identityOf(first)) || !strings.Contains(got, identityOf(second))) {
			t.Errorf("with the cut-off at %d: %q", cutOff, got)
		}
	}
	for range maxRivals + 1 {
		f.commit(t, f.Leave(second))
		second = f.admit(t, "till")
	}
	if got := f.doubt("till", 1); !strings.Contains(got, identityOf(first)) || !strings.HasSuffix(got, "2 more") {
		t.Errorf("behind decoys: %q", got)
	}
}

func TestANameFreedByAnotherStolenKeyIsInDoubt(t *testing.T) {
	f := newFleet()
	genuine := f.admit(t, "till")
	f.commit(t, f.Revoke(1, genuine))
	f.commit(t, f.Remove(1, 2, 1, true))
	f.admit(t, "till")
	if got := f.doubt("till", 3); !strings.Contains(got, identityOf(genuine)) {
		t.Errorf("got %q", got)
	}
}

func TestAMeshAddressThatChangedHandsIsInDoubt(t *testing.T) {
	for _, rest := range []uint32{0, 100} { // the thief gets the address, or only takes it for a name
		n := trusttest.New(1, 4, func(a *trust.Authority) { a.Policy.Rest = rest })
		f := &fleet{n, trusttest.Must(ledger.Open(kvtest.NewMemory(), n.Genesis, new(trust.Verifier)))}
		genuine := f.admit(t, "till")
		address := trust.MeshAddress(f.Credential(genuine).Slot).String()
		if got := f.doubt(address, 0); got != "" {
			t.Errorf("its first holder: %q", got)
		}
		f.commit(t, f.Revoke(0, genuine))
		f.admit(t, map[uint32]string{0: "other", 100: address}[rest])
		if got := f.doubt(address, 1); !strings.Contains(got, identityOf(genuine)) {
			t.Errorf("with a rest of %d: %q", rest, got)
		}
	}
}

func TestACopiedKeyStandsInForNoMachine(t *testing.T) {
	f := newFleet()
	genuine := f.admit(t, "till")
	f.admitWithNodeKey(t, "shadow", trust.NodeKey(genuine.Identity.Public()))
	if got := trusttest.Must(f.Resolve([]string{identityOf(genuine)}))[0]; got.Machine == nil || got.Machine.Name != "till" {
		t.Errorf("an identity that another machine took for its node key gave %+v", got.Machine)
	}
	f.commit(t, f.Revoke(0, genuine))
	other := f.admitWithNodeKey(t, "other", genuine.Application.NodeKey)
	f.requireAmbiguous(t, genuine.Application.NodeKey.String(), genuine, other)
	if got := f.doubtOf(genuine.Application.NodeKey.String(), other.Identity.Public(), 1); !strings.Contains(got, "node key") {
		t.Errorf("a copied node key: %q", got)
	}
}
