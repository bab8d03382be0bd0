package ledger

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAnUpgradedStoreKnowsTheRequestsThatItTookBefore(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "hull", 1)[0]
	k := n.Credential(m)
	n.Commit(n.Order(m))
	var height uint64
	for range 2 {
		height = n.Commit(n.Record(0, KeepOut([]trust.Target{k.Target()}, trust.PublicKey{}))).Header.Height
	}
	l, db := filled(t, n, 1)
	var w writer
	w.batch.Delete(keptOutRow.key())
	if err := w.clear(keptOutRows, l.reader); err != nil || db.Write(&w.batch) != nil {
		t.Fatal(err)
	}
	l = open(t, db, n)
	if err := l.completeKeptOut(); err != nil {
		t.Fatal(err)
	}
	if got := trusttest.Must(l.LastSought(k.Identity)); got != height {
		t.Errorf("the last request is at %d, and not at %d", got, height)
	}
}
