package audit_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
)

// lostLog returns a file that lacks blocks 3 to 5, one of them a removal, and is recovered at 6. Edit may spoil the order.
func lostLog(edit func(order *trust.Update)) (*trusttest.Network, []byte) {
	n := trusttest.New(1, 5)
	ms := append(n.Enrol(1, "oslo", 2), n.Enrol(1, "oslo", 1)...)
	n.Commit(n.Revoke(1, ms[0]))
	n.Commit(n.Remove(0, 1, 0, false))
	n.Commit(n.Rotate(ms[1]))
	landing, order, k := n.State, n.Recover(), n.Credential(ms[1])
	n.Commit(order)
	n.Commit(trust.NewRestoration(6, k), n.Remove(2, 1, 4, true))

	var file bytes.Buffer
	w := audit.NewWriter(&file, codec.Encode(&n.Genesis))
	for i := range n.Blocks {
		if i < 2 || i > 4 {
			w.Add(codec.Encode(&n.Blocks[i]))
		} else if i == 2 {
			edit(&order)
			for _, record := range audit.GapRecords(&order, landing) {
				w.Add(record)
			}
		}
	}
	return n, trusttest.Must(&file, w.Close()).Bytes()
}

func TestAuditShowsAGapAndAnswersOnlyOutsideIt(t *testing.T) {
	n, file := lostLog(func(*trust.Update) {})
	for _, c := range []struct {
		point audit.Point
		names []string
	}{
		{audit.Point{Height: 2}, []string{"machine-0", "machine-1", "machine-2"}},
		{audit.Point{Height: 3}, nil},
		{audit.Point{Height: 4}, nil},
		{audit.Point{Height: 5}, []string{"unknown-100.64.0.2", "unknown-100.64.0.3"}},
		{theEnd, []string{"machine-1", "unknown-100.64.0.3"}},
	} {
		result, err := audit.Verify(t.Context(), bytes.NewReader(file), n.ID, c.point)
		if _, inGap := errors.AsType[*audit.GapError](err); inGap && c.names == nil {
			continue
		} else if err != nil {
			t.Fatalf("%v: %v", c.point, err)
		}
		var names []string
		for _, k := range result.Credentials {
			names = append(names, k.Name)
		}
		gaps := []audit.Gap{{Before: n.Blocks[1].Header, Last: n.Blocks[4].Header}}
		if !slices.Equal(names, c.names) || !slices.Equal(result.Gaps, gaps) || !slices.Equal(result.Recoveries, []uint64{6}) {
			t.Errorf("%v: %v, with gaps %v and recoveries %v", c.point, names, result.Gaps, result.Recoveries)
		}
	}
}

func TestBlocksCannotBeLeftOutWithoutApprovals(t *testing.T) {
	n, file := lostLog(func(order *trust.Update) { order.Approvals = order.Approvals[:1] })
	if _, err := audit.Verify(t.Context(), bytes.NewReader(file), n.ID, theEnd); !errors.Is(err, trust.ErrTooFewApprovals) {
		t.Errorf("a gap with one approval: %v", err)
	}
}

func FuzzVerifyAcrossAGap(f *testing.F) {
	n, file := lostLog(func(*trust.Update) {})
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if result, err := audit.Verify(t.Context(), bytes.NewReader(file), n.ID, theEnd); err == nil && result.Head.Head() != n.HeadAt(min(7, result.Head.Height())) {
			t.Fatal("a head that was never sealed passed")
		}
	})
}

func TestAuditKnowsWhoAStandInIsAndWhoHasGone(t *testing.T) {
	n, file := lostLog(func(*trust.Update) {})
	everyone := audit.Point{Height: math.MaxUint64, Machine: func(*trust.Credential) bool { return true }}
	result := trusttest.Must(audit.Verify(t.Context(), bytes.NewReader(file), n.ID, everyone))
	if k := result.Earlier[2]; len(result.Earlier) != 1 || k == nil || k.Name != "machine-2" {
		t.Errorf("it knows %v", result.Earlier)
	}
	if gone := result.Endings; len(gone) != 1 || gone[0].Machine.Name != "machine-0" || gone[0].Height != 5 || gone[0].Cause != nil {
		t.Errorf("it knows that %v have gone", gone)
	}
}
