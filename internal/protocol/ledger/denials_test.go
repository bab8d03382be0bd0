package ledger

import (
	"reflect"
	"testing"

	"meshlock/internal/core/trust"
)

func TestG3DenialsComeBackInTheOrderOfTheirArrival(t *testing.T) {
	n := history(1, 0)
	l, db := filled(t, n, 10)
	deny := func(issued uint64) trust.Denial {
		return trust.NewDenialIn(0, n.ID, 1, n.Signers[1].Signing, l.Directory().Slot(3).Target(), issued)
	}
	// These two are stored as 0.8.0 did, with no number.
	old := []trust.Denial{deny(98), deny(99)}
	var w writer
	for _, d := range old {
		id := d.ID()
		w.put(denialRows.key(id[:]...), denialAt(&d))
	}
	w.put(deniedRow.key(), number(new(uint64(len(old)))))
	if err := db.Write(&w.batch); err != nil {
		t.Fatal(err)
	}
	want := []trust.Denial{old[0]}
	for issued := range uint64(12) {
		want = append(want, deny(12-issued))
		l = open(t, db, n)
		for _, d := range []trust.Denial{want[len(want)-1], want[len(want)/2]} { // storing one again keeps its place
			if err := l.KeepDenials(d, []trust.Hash{old[1].ID()}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := open(t, db, n).Denials(); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v", got)
	}
}
