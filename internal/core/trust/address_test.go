package trust_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func named(n *trusttest.Network, name string) *trusttest.Machine {
	m := n.NewMachine("oslo")
	m.Application = trust.NewApplication(n.ID, m.Identity, name, "oslo", m.Application.NodeKey, m.Application.Address)
	return m
}

func reserve(n *trusttest.Network, ranges ...netip.Prefix) {
	n.Commit(n.Set(func(s *trust.Settings) { s.Reserved = append(s.Reserved, ranges...) }))
}

func mustReplay(t *testing.T, n *trusttest.Network) {
	t.Helper()
	if state, _, err := n.Begin().Replay(n.Verifier, n.Blocks); err != nil || state.Head() != n.State.Head() {
		t.Fatalf("the log does not replay: %v", err)
	}
}

// A few names are asked for again and again, while machines come, go and rotate, and recoveries lose every credential.
func TestG7NoAddressOrNameHasASecondOwnerThroughAnyRecovery(t *testing.T) {
	for seed := range uint64(8) {
		r, n := rand.New(rand.NewPCG(seed, 7)), trusttest.New(seed, 4, func(a *trust.Authority) { a.Policy.Budget = trust.MaxBudget })
		reserved := netip.MustParsePrefix("100.64.0.8/29")
		reserve(n, reserved)
		var in []*trusttest.Machine
		held, last, most := map[*trusttest.Machine]*trust.Credential{}, netip.Addr{}, 0
		for step := range 150 {
			m := named(n, fmt.Sprint("Till-", r.IntN(12)))
			taken := slices.ContainsFunc(in, func(other *trusttest.Machine) bool { return other.Application.Name == m.Application.Name })
			switch choice, at := r.IntN(10), r.IntN(max(1, len(in))); {
			case choice < 4 || len(in) == 0:
				if n.Commit(n.Admit(0, m)); taken != (n.Credential(m) == nil) {
					t.Fatalf("seed %d, step %d: the name is taken: %t, and the machine is in: %t", seed, step, taken, n.Credential(m) != nil)
				} else if taken {
					continue
				}
				address := n.Credential(m).MeshAddress()
				if address.Compare(last) <= 0 || reserved.Contains(address) {
					t.Fatalf("seed %d, step %d: %v follows %v", seed, step, address, last)
				}
				in, held[m], last = append(in, m), n.Credential(m), address
			case choice < 6:
				n.Commit(n.Approved(trust.NewRevocation([]trust.Target{n.Directory.Slot(held[in[at]].Slot).Target()})))
				in = slices.Delete(in, at, at+1)
			case choice < 7:
				n.Commit(n.Recover())
			case n.Credential(in[at]) == nil:
				n.Commit(restoration(n, held[in[at]]))
			default:
				n.Commit(n.Rotate(in[at]))
				held[in[at]] = n.Credential(in[at])
			}
			if most = max(most, len(in)); int(n.State.Summary.Slots) != most {
				t.Fatalf("seed %d, step %d: %d slots for at most %d machines", seed, step, n.State.Summary.Slots, most)
			}
			for _, m := range in {
				k := held[m]
				slot, found := n.State.Locate(k.Host())
				listed := n.Directory.ByName(trust.FoldName(k.Name))
				if !found || slot != k.Slot || listed != n.Directory.ByHost(k.Host()) || listed.Slot != k.Slot || [8]byte(listed.Identity[:]) != [8]byte(k.Identity[:]) {
					t.Fatalf("seed %d, step %d: the name, address and identity of %s do not lead to its slot", seed, step, k.Name)
				}
			}
		}
		mustReplay(t, n)
	}
}

func TestAddressesWrapOnlyAtTheEndAndSkipThoseInUse(t *testing.T) {
	n := trusttest.New(1, 4)
	for bits := 11; bits <= 30; bits++ { // all but 100.64.0.0/30
		reserve(n, netip.PrefixFrom(trust.HostAddress(1<<(32-bits)), bits))
	}
	first := n.Enrol(0, "oslo", 2)
	n.Commit(n.Leave(first[1]))
	for _, want := range []string{"100.64.0.3", "100.64.0.2"} {
		if got := n.Credential(n.Enrol(0, "oslo", 1)[0]).MeshAddress(); got.String() != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
	expect(t, "a fourth", refusalOf(n, n.Admit(0, n.NewMachine("oslo"))), trust.ErrRosterFull)
	mustReplay(t, n)
}

func TestAnUpgradedNetworkKeepsItsPagesAndAddressesUntilOldAgentsEnd(t *testing.T) {
	n := trusttest.New(1, 4, trusttest.FirstRules, func(a *trust.Authority) { a.Policy.Rest = 0 })
	old := n.Enrol(0, "oslo", 300)
	n.Commit(n.SwitchTo(trust.RulesRecords))
	n.Commit(n.Leave(old[0]))
	during := n.Credential(n.Enrol(0, "oslo", 1)[0])
	if during.Slot != 300 || during.Fresh != 0 || len(n.State.Roster.Page(2)) != 27*roster.PageSlots {
		t.Fatalf("agents of 0.8.0 could not follow an admission to slot %d at %v", during.Slot, during.MeshAddress())
	}
	early, _ := trust.NextBinding(n.State, n.Directory, 0, 1)
	expect(t, "an early binding", refusalOf(n, *early), trust.ErrNotCurrent)
	expect(t, "an early range", refusalOf(n, n.Set(func(s *trust.Settings) { s.Reserved = []netip.Prefix{netip.MustParsePrefix("100.100.0.0/16")} })), trust.ErrBadSettings)

	n.Commit(n.Set(func(s *trust.Settings) { s.Binds = true }))
	if after := n.Credential(n.Enrol(0, "oslo", 1)[0]); after.Slot != 0 || after.MeshAddress() != during.MeshAddress().Next() {
		t.Fatalf("the next machine has slot %d and %v", after.Slot, after.MeshAddress())
	}
	wrong, _ := trust.NextBinding(n.State, n.Directory, 0, 2)
	wrong.Bound[1].Name[0]++
	expect(t, "a false binding", refusalOf(n, *wrong), trust.ErrNotCurrent)
	expect(t, "a binding from outside", n.State.CheckAuthors(n.Verifier, []*trust.Update{early})[0], trust.ErrMalformed)
	for u, next := trust.NextBinding(n.State, n.Directory, 0, 128); u != nil; u, next = trust.NextBinding(n.State, n.Directory, next, 128) {
		n.Commit(*u)
	}
	expect(t, "a second binding", refusalOf(n, *early), trust.ErrNotCurrent)
	for i, m := range old[1:] {
		if k := n.Credential(m); !k.Owns(n.State.Roster.Entry(k.Slot)) || k.Host() != roster.Host(i+2) {
			t.Fatalf("%s is not bound to its old address", k.Name)
		}
	}
	mustReplay(t, n)
}

// reclaimOf returns a reclaim on a credential, signed by some machine.
func reclaimOf(n *trusttest.Network, by *trusttest.Machine, k trust.Credential, leap uint32) trust.Update {
	k.Claim = trust.NewRotation(n.ID, by.Identity, k.Target(), k.Generation+leap, n.NewMachine("oslo").Application.NodeKey, k.Address).Claim
	return trust.NewReclaim(n.ID, by.Identity, n.State.Summary.Recovered(), &k)
}

func TestAnOldCredentialTakesBackOnlyItsOwnSlotAndOnlyFromAStandIn(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 2)
	old := *n.Credential(ms[0])
	n.Commit(n.Rotate(ms[0]))
	expect(t, "without a recovery", refusalOf(n, reclaimOf(n, ms[0], old, trust.ReclaimLeap)), trust.ErrWrongEpoch)
	n.Commit(n.Recover())
	elsewhere, redated := old, old
	elsewhere.Slot, redated.Vouched = 1, 0
	expect(t, "by another", refusalOf(n, reclaimOf(n, ms[1], old, trust.ReclaimLeap)), trust.ErrBadSignature)
	expect(t, "of another slot", refusalOf(n, reclaimOf(n, ms[0], elsewhere, trust.ReclaimLeap)), trust.ErrNoSuchMachine)
	expect(t, "with another vouch", refusalOf(n, reclaimOf(n, ms[0], redated, trust.ReclaimLeap)), trust.ErrNotCurrent)
	expect(t, "with a generation that it may have used", refusalOf(n, reclaimOf(n, ms[0], old, 1)), trust.ErrWrongGeneration)
	own := reclaimOf(n, ms[0], old, trust.ReclaimLeap)
	n.Commit(own)
	expect(t, "its new credential", n.State.Gate(n.Verifier, own.Credential), nil)
	expect(t, "again", refusalOf(n, reclaimOf(n, ms[0], old, trust.ReclaimLeap+1)), trust.ErrCredentialKnown)
	n.Commit(n.Rotate(ms[0]))
	n.Commit(n.Recover())
	expect(t, "replayed after the next recovery", refusalOf(n, own), trust.ErrWrongEpoch)
	mustReplay(t, n)
}

func FuzzBindingsAndReclaims(f *testing.F) {
	n := trusttest.New(1, 4, trusttest.FirstRules)
	ms := n.Enrol(0, "oslo", 3)
	n.Commit(n.Switch())
	n.Commit(n.Set(func(s *trust.Settings) { s.Binds = true }))
	n.Commit(n.Leave(ms[0]))
	fresh := n.Enrol(0, "oslo", 1)[0]
	bind, _ := trust.NextBinding(n.State, n.Directory, 0, 2)
	k := *n.Credential(fresh)
	n.Commit(n.Recover())
	f.Add(codec.Encode(bind))
	f.Add(codec.Encode(new(reclaimOf(n, fresh, k, trust.ReclaimLeap))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var u trust.Update
		if codec.Decode(data, &u) != nil {
			return
		}
		if !slices.Equal(codec.Encode(&u), data) {
			t.Fatal("the update has two encodings")
		}
		_, _ = trust.NewBuilder(n.State, n.Directory, nil).Add(&u)
	})
}
