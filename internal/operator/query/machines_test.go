package query

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestPagesHoldEachMachineThatIsSeenOnceAndInOrder(t *testing.T) {
	f := newFleet()
	for i := range 20 {
		m := f.admit(t, fmt.Sprint("till-", i))
		f.commit(t, f.Admit(0, f.NewMachine("york")))
		if i%4 == 0 {
			f.commit(t, f.Revoke(0, m))
		}
	}
	for _, state := range []string{"", control.StateAny, control.StateRevoked} {
		want := trusttest.Must(f.Machines(control.Query{Depot: "leeds", State: state}))
		slices.SortFunc(want, func(a, b control.Machine) int { return bytes.Compare(a.Identity[:], b.Identity[:]) })
		q := control.Query{State: state, Page: control.Page{Limit: 3, Depots: []string{"LEEDS"}}}
		for expected := range slices.Chunk(want, 3) {
			page := trusttest.Must(f.Machines(q))
			if !slices.EqualFunc(page, expected, func(a, b control.Machine) bool { return a.Identity == b.Identity }) {
				t.Fatalf("state %q: the page is %v, and not %v", state, page, expected)
			}
			q.Page.After = page[len(page)-1].Identity
		}
		if rest := trusttest.Must(f.Machines(q)); len(rest) > 0 || len(want) == 0 {
			t.Errorf("state %q: %d machines follow the last of %d", state, len(rest), len(want))
		}
	}
}
