package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

var (
	errDisk  = errors.New("input/output error")
	tokenKey = trust.PublicKey{7}
)

// history makes a log with every kind of update, in which slots are reused.
func history(seed uint64, blocks int) *trusttest.Network {
	n := trusttest.New(seed, 5, func(a *trust.Authority) { a.Policy.Rest, a.Policy.Budget = 3, trust.MaxBudget })
	random := rand.New(rand.NewPCG(seed, 0))
	machines := n.Enrol(0, "north", 130)
	late := n.Enrol(0, "north", 1)[0]
	n.Commit(n.Remove(0, 1, 1, true))
	n.Commit(n.Sign(1, trust.Update{Kind: trust.KindRevouch, Revouches: []trust.Revouch{n.Revouch(1, late)}}), n.Record(3, trusttest.Batch(tokenKey, 1000)))
	for range blocks {
		i := random.IntN(len(machines))
		switch m := machines[i]; random.IntN(6) {
		case 0:
			n.Commit(n.Leave(m))
			machines = slices.Delete(machines, i, i+1)
		case 1:
			n.Commit(n.Hold(2, 0, m).Update(nil), n.Hold(2, 1, m).Update(nil)) // the second is refused
			machines = slices.Delete(machines, i, i+1)
		case 2, 3:
			machines = append(machines, n.NewMachine("south"))
			admit := n.Admit(3, machines[len(machines)-1])
			admit.Admissions[0].Token, admit.Admissions[0].TokenUses = tokenKey, 1000
			n.Commit(n.Rotate(m), n.Sign(3, admit))
		default:
			n.Commit(n.Rotate(m), n.Record(4, &trust.Closure{Label: fmt.Sprint(i)}))
		}
	}
	n.Commit(n.Sign(4, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{tokenKey}}))
	n.Commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{2} }))
	return n
}

func open(t testing.TB, db kv.Store, n *trusttest.Network) *Ledger {
	t.Helper()
	l, err := Open(db, n.Genesis, n.Verifier)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// extend appends the next blocks of the network's log, as one run under one seal.
func extend(l *Ledger, n *trusttest.Network, blocks int) error {
	from := int(l.State().Height())
	next, applied, err := l.State().Replay(n.Verifier, n.Blocks[from:min(from+blocks, len(n.Blocks))])
	if err != nil {
		return err
	}
	return l.Append(next, applied)
}

func filled(t testing.TB, n *trusttest.Network, run int) (*Ledger, *kvtest.Memory) {
	db := kvtest.NewMemory()
	l := open(t, db, n)
	for l.State().Height() < n.State.Height() {
		if err := extend(l, n, run); err != nil {
			t.Fatal(err)
		}
	}
	return l, db
}

// answers gathers all that a ledger will say, or its first error.
func answers(l *Ledger, n *trusttest.Network) (all []byte, err error) {
	all = codec.Append(l.State().Snapshot(), new(l.Directory().Token(tokenKey)))
	for _, record := range append(l.Records(), l.Directory().Registry.Find(tokenKey)) {
		if record != nil {
			all = codec.Append(all, record)
		}
	}
	for after := uint64(0); after < l.State().Height(); {
		blocks, err := l.Blocks(after, 2000)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			all, after = codec.Append(all, &block.Block), after+1
			for _, e := range trusttest.Must(block.Entries()) {
				receipt, err := l.Receipt(e.Update.Hash())
				if err != nil {
					return nil, err
				}
				all = codec.Append(all, &receipt.Head)
			}
		}
	}
	first := trusttest.Must(n.Blocks[0].Entries())[0].Update.Admissions
	filters := []Filter{{Former: true}}
	for i := range first {
		filters = append(filters, Filter{Key: first[i].NodeKey, Former: true})
	}
	for _, filter := range filters {
		machines, err := l.Search(filter)()
		if err != nil {
			return nil, err
		}
		for i := range machines {
			all = codec.Append(all, &machines[i])
		}
	}
	return all, nil
}

func TestHowTheLogWasAppendedAndReopenedMakesNoDifference(t *testing.T) {
	for seed := range uint64(4) {
		n := history(seed, 80)
		oneByOne, _ := filled(t, n, 1)
		want := trusttest.Must(answers(oneByOne, n))
		db, random := kvtest.NewMemory(), rand.New(rand.NewPCG(seed, 1))
		l := open(t, db, n)
		for l.State().Height() < n.State.Height() {
			if err := extend(l, n, 1+random.IntN(20)); err != nil {
				t.Fatal(err)
			}
			db.Crash()
			l = open(t, db, n)
		}
		if got, err := answers(l, n); err != nil || !bytes.Equal(got, want) || !bytes.Equal(l.State().Snapshot(), n.State.Snapshot()) {
			t.Fatalf("seed %d: the answers differ; error %v", seed, err)
		}
		// The loaded directory picks the same free slot and knows the same past.
		next := trusttest.Must(n.Propose(n.Admit(1, n.NewMachine("east")), n.Remove(4, 1, 9, false)))
		if _, err := trust.CheckProposal(l.State(), l.Directory(), n.Verifier, &next.Block); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestEveryRunOfBlocksEndsInASealThatVerifies(t *testing.T) {
	n := history(1, 40)
	l, _ := filled(t, n, 7)
	for _, limit := range []int{0, 3000, 1 << 20} {
		for state := n.Begin(); state.Height() < n.State.Height(); {
			blocks := trusttest.Must(l.Blocks(state.Height(), limit))
			next, _, err := state.Replay(n.Verifier, blocks)
			if err != nil || len(blocks) == 0 || limit == 0 && len(blocks) > 7 {
				t.Fatalf("%d blocks after %d: %v", len(blocks), state.Height(), err)
			}
			state = next
		}
	}
	if blocks, err := l.Blocks(^uint64(0), 1000); len(blocks) > 0 || err != nil {
		t.Fatalf("beyond the head: %d blocks, %v", len(blocks), err)
	}
}

func TestC23AnAppendIsWholeOrAbsentAfterAFailure(t *testing.T) {
	n := history(1, 20)
	for _, failing := range []kvtest.Op{kvtest.OpWrite, kvtest.OpSync} {
		db := kvtest.NewMemory()
		for l := open(t, db, n); l.State().Height() < n.State.Height(); {
			before := l.State().Height()
			db.SetFault(func(op kvtest.Op) error { return map[kvtest.Op]error{failing: errDisk}[op] })
			if err := extend(l, n, 2); !errors.Is(err, errDisk) || l.State().Height() != before {
				t.Fatalf("error %v, and the head went from %d to %d", err, before, l.State().Height())
			}
			db.SetFault(nil)
			db.Crash()
			l = open(t, db, n)
			if landed := l.State().Height() > before; landed != (failing == kvtest.OpSync) {
				t.Fatalf("height %d after %d", l.State().Height(), before)
			}
			if _, err := answers(l, n); err != nil {
				t.Fatal(err)
			}
			if err := extend(l, n, 1); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestDamageToAnyRowIsReported(t *testing.T) {
	n := history(1, 25)
	l, db := filled(t, n, 3)
	want := trusttest.Must(answers(l, n))
	var previous []byte
	rows := 0
	_ = db.Scan(nil, nil, func(key, value []byte) bool {
		if rows++; table(key[1]) == credentialRows && rows%10 != 0 {
			return true
		}
		flipped := bytes.Clone(value)
		flipped[rows%len(value)] ^= 1
		for name, replacement := range map[string][]byte{"a flipped bit": flipped, "cut short": value[:len(value)/2], "another row": previous, "missing": nil} {
			copied, batch := db.Clone(), new(kv.Batch)
			if batch.Set(key, replacement); replacement == nil {
				batch.Delete(key)
			}
			_ = copied.Write(batch)
			var got []byte
			reopened, err := Open(copied, n.Genesis, n.Verifier)
			if err == nil {
				got, err = answers(reopened, n)
			}
			switch index := table(key[1]) == updateRows || table(key[1]) == oldKeyRows; {
			case errors.Is(err, ErrDamaged), err == nil && bytes.Equal(got, want):
			case index && replacement == nil: // only the storage engine can tell that an index lacks a row
			default:
				t.Errorf("row %c %x, %s: error %v", key[1], key[2:], name, err)
			}
		}
		previous = bytes.Clone(value)
		return true
	})
}

func TestAppendRefusesBlocksThatDoNotFollowTheHead(t *testing.T) {
	n := history(1, 5)
	l := open(t, kvtest.NewMemory(), n)
	next, applied, _ := l.State().Replay(n.Verifier, n.Blocks)
	for _, part := range [][]trust.Applied{applied[1:], applied[:3], slices.Delete(slices.Clone(applied), 2, 3)} {
		if err := l.Append(next, part); !errors.Is(err, trust.ErrBrokenChain) || l.Directory().Slot(0) != nil {
			t.Errorf("got %v", err)
		}
	}
}

func TestOpenRefusesAnotherNetworksStore(t *testing.T) {
	n := history(1, 5)
	_, db := filled(t, n, 10)
	if _, err := Open(db, trusttest.New(2, 5).Genesis, n.Verifier); !errors.Is(err, trust.ErrWrongNetwork) {
		t.Fatalf("got %v", err)
	}
}

func TestDenialsOutlastACrashAndNoneGoesMissingUnnoticed(t *testing.T) {
	n := history(1, 0)
	l, db := filled(t, n, 10)
	kept, settled := trust.NewDenialIn(0, n.ID, 1, n.Signers[1].Signing, l.Directory().Slot(3).Target(), 1), &trust.Disablement{Secret: n.Secret}
	if err := errors.Join(l.KeepDenials(settled, nil), l.KeepDenials(kept, nil), l.KeepDenials(nil, []trust.Hash{settled.ID()})); err != nil {
		t.Fatal(err)
	}
	db.Crash()
	if got := open(t, db, n).Denials(); !reflect.DeepEqual(got, []trust.Denial{kept}) {
		t.Fatalf("got %+v", got)
	}
	var loss kv.Batch
	id := kept.ID()
	loss.Delete(denialRows.key(id[:]...))
	if err := db.Write(&loss); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(db, n.Genesis, n.Verifier); !errors.Is(err, ErrDamaged) {
		t.Fatalf("without the denial's row: %v", err)
	}
}

func TestC22OneQueryFindsAMachineByWhateverIsKnown(t *testing.T) {
	n := trusttest.New(1, 4)
	north, south := n.Enrol(0, "North", 3), n.Enrol(1, "south", 2)
	n.Commit(n.Rotate(north[0]))
	revocation := n.Commit(n.Revoke(2, north[1]))
	n.Commit(n.Leave(south[0]))
	reused := n.NewMachine("south")
	reused.Application = trust.NewApplication(n.ID, reused.Identity, "machine-1", "south", reused.Application.NodeKey, reused.Application.Address)
	n.Commit(n.Admit(1, reused))
	l, _ := filled(t, n, 2)

	for _, query := range []struct {
		Filter
		want []*trusttest.Machine
	}{
		{Filter{Name: "MACHINE-0"}, north[:1]},
		{Filter{Name: "machine-1", Former: true}, []*trusttest.Machine{reused, north[1]}},
		{Filter{Name: "nobody", Former: true}, nil},
		{Filter{Depot: "north"}, []*trusttest.Machine{north[0], north[2]}},
		{Filter{Also: func(m Machine) bool { return m.Voucher == 1 }, Former: true}, []*trusttest.Machine{reused, south[1], south[0]}},
		{Filter{Depot: "north", Also: func(m Machine) bool { return m.Voucher == 1 }}, nil},
		{Filter{Key: north[2].Identity.Public()}, north[2:]},
		{Filter{Key: n.Credential(north[0]).NodeKey}, north[:1]},
		{Filter{Key: north[0].Application.NodeKey}, north[:1]},
		{Filter{Key: north[1].Application.NodeKey, Former: true}, north[1:2]},
		{Filter{Key: north[1].Identity.Public()}, nil},
		{Filter{Key: [32]byte{1}, Former: true}, nil},
	} {
		got := trusttest.Must(l.Search(query.Filter)())
		if !slices.EqualFunc(got, query.want, func(got Machine, want *trusttest.Machine) bool { return got.Identity == want.Identity.Public() }) {
			t.Errorf("%+v found %d machines", query.Filter, len(got))
		}
	}
	m := trusttest.Must(l.Machine(north[1].Identity.Public()))
	if *m.End != (End{trust.KindRevoke, revocation.Header.Height, 2}) {
		t.Errorf("the end is %+v", m.End)
	}
	if cause := trusttest.Must(l.Cause(m.End.Height, m.End.Kind, m.Identity)); cause.Update != revocation.Entries[0].Update.Hash() {
		t.Errorf("the cause is %+v", cause)
	}
	if _, err := l.Receipt(trust.Hash{1}); !errors.Is(err, ErrNotFound) {
		t.Errorf("an unknown update: %v", err)
	}
}

func TestAnOldKeysRowFromAnOlderStoreIsStillFound(t *testing.T) {
	n := trusttest.New(1, 4)
	db := kvtest.NewMemory()
	l := trusttest.Must(Open(db, n.Genesis, n.Verifier))
	commit := func(u trust.Update) {
		applied := n.Commit(u)
		if err := l.Append(n.State, []trust.Applied{applied}); err != nil {
			t.Fatal(err)
		}
	}
	m := n.NewMachine("north")
	commit(n.Admit(0, m))
	old := n.Credential(m)
	commit(n.Rotate(m))
	var w writer
	w.batch.Delete(oldKeyRow(old))
	w.put(oldKeyRows.key(old.NodeKey[:]...), &old.Identity)
	if err := db.Write(&w.batch); err != nil {
		t.Fatal(err)
	}
	if got, err := l.ByKey(old.NodeKey); err != nil || len(got) != 1 || got[0].Identity != old.Identity {
		t.Errorf("got %+v, %v", got, err)
	}
}
