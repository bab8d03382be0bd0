package ledger

import (
	"bytes"
	"testing"

	"meshlock/internal/core/trust/trusttest"
)

func splitTablesAt(t *testing.T, rows uint64) {
	usual := partRows
	partRows = rows
	t.Cleanup(func() { partRows = usual })
}

func TestReadingTablesInPartsMakesNoDifference(t *testing.T) {
	n := history(2, 120)
	whole, db := filled(t, n, 10)
	want := trusttest.Must(answers(whole, n))
	for _, rows := range []uint64{1, 7, 30} {
		splitTablesAt(t, rows)
		if len(slotBounds(n.State)) < 3 || len(formerBounds(n.State)) < 3 {
			t.Fatalf("the tables are not split at %d rows", rows)
		}
		if got, err := answers(open(t, db, n), n); err != nil || !bytes.Equal(got, want) {
			t.Errorf("in parts of %d rows the answers differ; error %v", rows, err)
		}
	}
}

func TestDamageIsReportedInAnyPart(t *testing.T) {
	splitTablesAt(t, 3)
	TestDamageToAnyRowIsReported(t)
}
