package ledger

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

func allRows(db kv.Store) (all []byte) {
	_ = db.Scan(nil, nil, func(key, value []byte) bool {
		all = append(append(all, key...), value...)
		return true
	})
	return all
}

func TestAppendingWhileTheDirectoryLoadsMakesNoDifference(t *testing.T) {
	for seed := range uint64(6) {
		n := history(seed, 80)
		plain, plainDB := filled(t, n, 1)
		db, random := kvtest.NewMemory(), rand.New(rand.NewPCG(seed, 2))
		var l *Ledger
		appendSome := func() {
			for range random.IntN(8) {
				trusttest.Must(0, extend(l, n, 1))
			}
		}
		for l == nil || l.State().Height() < n.State.Height() {
			l = trusttest.Must(OpenHead(db, n.Genesis, n.Verifier))
			appendSome()
			loaded := trusttest.Must(l.ReadDirectory())
			appendSome()
			l.SetDirectory(loaded)
			appendSome()
		}
		got, want := trusttest.Must(answers(l, n)), trusttest.Must(answers(plain, n))
		if !bytes.Equal(got, want) || !bytes.Equal(allRows(db), allRows(plainDB)) {
			t.Fatalf("seed %d: the answers or the rows differ", seed)
		}
		next := trusttest.Must(n.Propose(n.Admit(1, n.NewMachine("east"))))
		if _, err := trust.CheckProposal(l.State(), l.Directory(), n.Verifier, &next.Block); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAnExcerptRevokesAsTheDirectoryDoesOrReportsDamage(t *testing.T) {
	n := trusttest.New(1, 4)
	machines := n.Enrol(0, "north", 3)
	targets := []trust.Target{n.Credential(machines[0]).Target(), n.Credential(machines[1]).Target(), {Slot: 99}}
	revocation, slots := n.Approved(trust.NewRevocation(targets)), []uint32{0, 1, 99}
	n.Commit(n.Leave(machines[0]))
	_, db := filled(t, n, 1)
	l := trusttest.Must(OpenHead(db, n.Genesis, n.Verifier))
	builder := trust.NewBuilder(l.State(), trusttest.Must(l.Excerpt(slots)), n.Verifier)
	trusttest.Must(builder.Add(&revocation))
	if _, err := trust.CheckProposal(n.State, n.Directory, n.Verifier, &builder.Finish(1).Block); err != nil {
		t.Fatal(err)
	}
	var w writer
	w.put(credentialRows.at(1), n.Directory.Slot(2))
	trusttest.Must(0, db.Write(&w.batch))
	if _, err := l.Excerpt(slots); !errors.Is(err, ErrDamaged) {
		t.Errorf("another machine's credential in the row gave %v", err)
	}
}
