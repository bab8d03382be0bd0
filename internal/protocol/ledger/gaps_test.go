package ledger

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

// A loss is a history that ends in a recovery.
type loss struct {
	*trusttest.Network
	landing *trust.State
	order   trust.Update
	held    []*trust.Credential
}

func newLoss(seed uint64) *loss {
	n := history(seed, 60)
	x := &loss{n, n.State, n.Recover(), slices.Collect(n.Directory.Credentials())}
	n.Commit(x.order)
	return x
}

// crossed returns a ledger that had some blocks, and went on without the rest.
func (x *loss) crossed(t *testing.T, blocks int) (*Ledger, *kvtest.Memory) {
	db := kvtest.NewMemory()
	l := open(t, db, x.Network)
	err := extend(l, x.Network, blocks)
	if err == nil && l.State().Height() < x.landing.Height() {
		err = l.Cross(x.landing, &x.order)
	}
	if err != nil {
		t.Fatal(err)
	}
	return l, db
}

// probes are updates that each rule of the directory would once have decided, or now does.
func (x *loss) probes(t *testing.T) (updates []trust.Update) {
	whole, _ := filled(t, x.Network, 1000)
	for _, m := range trusttest.Must(whole.Search(Filter{Former: true})()) {
		a := trust.Admission{Application: x.NewMachine("north").Application, Token: tokenKey, TokenUses: 1}
		a.Identity, a.Name = m.Identity, m.Name
		updates = append(updates, x.Sign(1, trust.Update{Kind: trust.KindAdmit, Admissions: []trust.Admission{a}}))
	}
	for _, k := range x.held {
		updates = append(updates, trust.NewRestoration(x.State.Summary.Recovered(), k))
	}
	return append(updates, x.Remove(2, 1, 3, true), x.Remove(2, 1, 40, true))
}

func verdicts(state *trust.State, directory *trust.Directory, probes []trust.Update) (all []byte) {
	for i := range probes {
		outcomes, err := trust.NewBuilder(state, directory, nil).Add(&probes[i])
		if err != nil {
			all = append(all, err.Error()...)
		}
		for _, o := range outcomes {
			all = codec.Append(all, &o)
		}
	}
	return all
}

func TestLedgersThatKeptDifferentBlocksJudgeAlikeAfterARecovery(t *testing.T) {
	x := newLoss(1)
	for i, k := range x.held[:20] {
		if i%3 > 0 {
			x.Commit(trust.NewRestoration(x.State.Summary.Recovered(), k))
		}
		if i%2 > 0 {
			x.Commit(x.Approved(trust.NewRevocation([]trust.Target{x.Directory.Slot(k.Slot).Target()})))
		}
	}
	probes := x.probes(t)
	want := verdicts(x.State, x.Directory, probes)
	for _, kept := range []int{0, 1, 30, int(x.landing.Height()) - 1, int(x.landing.Height()), int(x.landing.Height()) + 5} {
		for _, run := range []int{1, 1000} {
			l, db := x.crossed(t, kept)
			for l.State().Height() < x.State.Height() {
				if err := extend(l, x.Network, run); err != nil {
					t.Fatal(err)
				}
			}
			db.Crash()
			for _, l := range []*Ledger{l, open(t, db, x.Network)} {
				if !bytes.Equal(verdicts(l.State(), l.Directory(), probes), want) {
					t.Errorf("a ledger that kept %d blocks, and took %d at a time, judges otherwise", kept, run)
				}
			}
		}
	}
}

func TestAGapIsLostAndNotDamage(t *testing.T) {
	x := newLoss(2)
	_, db := x.crossed(t, 10)
	db.Crash()
	l, end := open(t, db, x.Network), x.landing.Height()
	if !l.Directory().AwaitsRecovery() || extend(l, x.Network, 1) != nil || l.Directory().AwaitsRecovery() {
		t.Fatal("the directory does not await the recovery, and only that")
	}
	for after, want := range map[uint64]int{0: 10, 10: 0, 11: 0, end - 1: 0, end: 1} {
		if blocks, err := l.Blocks(after, 1<<20); err != nil || len(blocks) != want {
			t.Errorf("%d blocks after %d, and %v", len(blocks), after, err)
		}
	}
	if _, err := l.Block(11); !errors.Is(err, ErrLost) {
		t.Errorf("a lost block: %v", err)
	}
	if landing, err := l.Landing(l.GapAt(end)); err != nil || !bytes.Equal(landing.Snapshot(), x.landing.Snapshot()) {
		t.Errorf("the landing differs: %v", err)
	}
	if l.Cross(x.landing, &x.order) == nil || open(t, kvtest.NewMemory(), x.Network).Cross(history(3, 1).State, &x.order) == nil {
		t.Error("it crossed to a lower head, or to another network")
	}
}

func TestWhatALedgerKnewNamesStandInsAndKeepsOutThoseWhoWent(t *testing.T) {
	x := newLoss(1)
	l, _ := x.crossed(t, 1)
	first := trusttest.Must(x.Blocks[0].Entries())[0].Update.Admissions
	var gone, current, rotated int
	for i := range first {
		a := &first[i]
		found := trusttest.Must(l.Search(Filter{Name: a.Name, Former: true})())
		switch at := slices.IndexFunc(x.held, func(k *trust.Credential) bool { return k.Identity == a.Identity }); {
		case len(found) != 1:
			t.Fatalf("%s is found %d times", a.Name, len(found))
		case at < 0 && found[0].End != nil && found[0].End.Kind == EndLost && errors.Is(l.Directory().CheckAdmission(a), trust.ErrIdentityUsed):
			gone++
		case at < 0 || !found[0].StandsIn() || found[0].Slot != x.held[at].Slot:
			t.Errorf("%s is found as %+v", a.Name, found[0])
		case x.held[at].Generation == 0:
			current++
		default:
			rotated++
		}
	}
	if len(l.Restorable()) != current || gone == 0 || rotated == 0 {
		t.Errorf("%d of %d can be restored; %d went and %d rotated", len(l.Restorable()), current, gone, rotated)
	}
	south := trusttest.Must(l.Search(Filter{Depot: "south"})())
	if len(south) == 0 || slices.ContainsFunc(south, func(m Machine) bool { return !strings.HasPrefix(m.Name, "unknown-") }) {
		t.Errorf("a depot that joined in the gap has %d machines", len(south))
	}
}

func FuzzGap(f *testing.F) {
	n := trusttest.New(1, 2)
	f.Add(codec.Encode(&Gap{1, n.Genesis, n.Recover()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if g := new(Gap); codec.Decode(data, g) == nil && !bytes.Equal(codec.Encode(g), data) {
			t.Fatal("a second encoding of one value was accepted")
		}
	})
}
