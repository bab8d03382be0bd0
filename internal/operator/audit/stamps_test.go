package audit_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
)

func TestATimeIsRefusedWhereTheStampsGoBackwards(t *testing.T) {
	n := trusttest.New(1, 4)
	for _, seconds := range []uint64{10, 20, 20, 40, 30, 50, 60, 90, 70, 80, 100} {
		builder, update := trust.NewBuilder(n.State, n.Directory, n.Verifier), n.Admit(0, n.NewMachine("oslo"))
		trusttest.Must(builder.Add(&update))
		proposal := builder.Finish(1000 * seconds)
		next, applied := proposal.Adopt(n.Seal(&proposal.Block))
		n.State, n.Blocks = next, append(n.Blocks, applied[0].SealedBlock)
		n.Directory.Record(applied[0].Effects)
	}
	verify := func(point audit.Point) (*audit.Result, error) {
		return audit.Verify(t.Context(), bytes.NewReader(export(n)), n.ID, point)
	}
	at := func(seconds int64) audit.Point {
		return audit.Point{Height: math.MaxUint64, Time: time.Unix(seconds, 0)}
	}
	for seconds, want := range map[int64]audit.StampsError{
		25: {Earlier: 4, Later: 5}, 35: {Earlier: 4, Later: 5}, 45: {Earlier: 4, Later: 5},
		65: {Earlier: 8, Later: 9}, 85: {Earlier: 8, Later: 9}, 95: {Earlier: 8, Later: 10},
	} {
		_, err := verify(at(seconds))
		if got, ok := errors.AsType[*audit.StampsError](err); !ok || *got != want {
			t.Errorf("at %d s: %v, want %v", seconds, err, &want)
		}
	}
	for point, height := range map[audit.Point]uint64{at(5): 0, at(15): 1, at(55): 6, at(200): 11, {Height: 4}: 4, {Height: 5}: 5} {
		if result, err := verify(point); err != nil || result.At.Height != height {
			t.Errorf("%v does not give height %d: %v", point, height, err)
		}
	}
}
