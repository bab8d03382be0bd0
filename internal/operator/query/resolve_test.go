package query

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

// requireAmbiguous expects a text to mean no machine, and the refusal to name each of some.
func (f *fleet) requireAmbiguous(t *testing.T, text string, machines ...*trusttest.Machine) {
	t.Helper()
	got := trusttest.Must(f.Resolve([]string{text}))[0]
	if got.Machine != nil {
		t.Errorf("%s means %s", text, got.Machine.Name)
		return
	}
	for _, m := range machines {
		if !strings.Contains(got.Problem, identityOf(m)) {
			t.Errorf("the refusal leaves out %s: %s", m.Application.Name, got.Problem)
		}
	}
}

// A stolen machine rotates and a decoy takes its old key, so that revoking by that key would miss.
func TestANodeKeyThatChangedHandsMeansNeitherMachine(t *testing.T) {
	f := newFleet()
	stolen := f.admit(t, "stolen")
	key := stolen.Application.NodeKey
	f.commit(t, f.Rotate(stolen))
	decoy := f.admitWithNodeKey(t, "decoy", key)
	check := func(t *testing.T) {
		f.requireAmbiguous(t, key.String(), stolen, decoy)
		f.requireAmbiguous(t, key.String()[:9], stolen, decoy)
		if both := trusttest.Must(f.Machines(control.Query{Key: key.String()})); len(both) != 2 {
			t.Errorf("the key lists %d machines", len(both))
		}
	}
	t.Run("while the decoy holds it", check)
	f.commit(t, f.Rotate(decoy))
	t.Run("after the decoy has rotated", check)
	f.commit(t, f.Leave(decoy))
	t.Run("after the decoy has left", check)
}

func TestANameCannotStandInForTheStartOfAnEarlierNodeKey(t *testing.T) {
	f := newFleet()
	stolen := f.admit(t, "stolen")
	start := stolen.Application.NodeKey.String()[:12]
	f.commit(t, f.Rotate(stolen))
	f.requireAmbiguous(t, start, stolen, f.admit(t, start))
}

// A key in base64 is short enough for a name. Revoking by that name must not hit the key's owner.
func TestANameThatIsAnotherMachinesKeyMeansNeither(t *testing.T) {
	f := newFleet()
	victim := f.admit(t, "victim")
	for _, key := range [][32]byte{victim.Application.NodeKey, victim.Identity.Public()} {
		text := base64.StdEncoding.EncodeToString(key[:])
		if got := trusttest.Must(f.Resolve([]string{text}))[0]; got.Machine == nil || got.Machine.Name != "victim" {
			t.Errorf("the key alone gave %+v", got)
		}
		rogue := f.admit(t, text)
		f.requireAmbiguous(t, text, victim, rogue)
		f.commit(t, f.Leave(rogue))
		f.requireAmbiguous(t, text, victim, rogue)
	}
}

func TestAMachineThatTakesItsOwnKeyBackIsOneMachine(t *testing.T) {
	f := newFleet()
	m := f.admit(t, "till")
	key := m.Application.NodeKey
	f.commit(t, f.Rotate(m))
	k := f.Credential(m)
	f.commit(t, trust.NewRotation(f.ID, m.Identity, k.Target(), k.Generation+1, key, k.Address))
	if found := trusttest.Must(f.Machines(control.Query{Key: key.String()})); len(found) != 1 {
		t.Errorf("the key lists %d machines", len(found))
	}
}

func (f *fleet) admitWithNodeKey(t *testing.T, name string, key trust.NodeKey) *trusttest.Machine {
	m := f.NewMachine("leeds")
	m.Application = trust.NewApplication(f.ID, m.Identity, name, "leeds", key, m.Application.Address)
	f.commit(t, f.Admit(0, m))
	return m
}

func identityOf(m *trusttest.Machine) string { return m.Identity.Public().String() }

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
}

// G8: whatever joins, leaves or is revoked later, a text that has revoked one machine leads to another only with a Predecessor.
func TestG8ARepeatedRevocationAffectsNoOtherMachine(t *testing.T) {
	for seed := range uint64(8) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFleet()
		holders, used, warned := map[string]*trusttest.Machine{}, map[string]bool{}, 0
		for revoked := 0; revoked < 16; {
			name := fmt.Sprint("till", random.IntN(4))
			switch m := holders[name]; {
			case m == nil:
				holders[name] = f.admit(t, name)
			case random.IntN(3) == 0:
				f.commit(t, f.Leave(m))
				delete(holders, name)
			default:
				used[name], used[identityOf(m)], used[f.resolve(name).Machine.MeshIP.String()] = true, true, true
				f.commit(t, f.Revoke(0, m))
				delete(holders, name)
				revoked++
			}
			for text := range used {
				got := f.resolve(strings.ToUpper(text))
				if !got.Machine.Gone() && (got.Predecessor == nil || got.Predecessor.State != control.StateRevoked) {
					t.Fatalf("seed %d: a repeat for %s would revoke %+v", seed, text, got.Machine)
				} else if got.Predecessor != nil {
					warned++
				}
			}
			for name, m := range holders {
				if !used[name] && f.resolve(name).Predecessor != nil || f.resolve(identityOf(m)).Predecessor != nil {
					t.Fatalf("seed %d: %s is held back for no cause", seed, name)
				}
			}
		}
		if warned == 0 {
			t.Errorf("seed %d: no machine was replaced", seed)
		}
	}
}
