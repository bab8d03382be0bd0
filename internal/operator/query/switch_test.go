package query

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestASignerIsSilentSinceTheSwitchUntilABlockHasItsStart(t *testing.T) {
	expect := func(f *fleet, want ...trust.SignerID) {
		t.Helper()
		if got, err := trusttest.Must(f.view().SilentSinceSwitch(control.None{}))(); err != nil || !slices.Equal(got, want) {
			t.Fatalf("at height %d: %v, %v", f.State.Height(), got, err)
		}
	}
	expect(newFleet())
	f := newFleet(trusttest.FirstRules)
	start := func(name string, signers ...trust.SignerID) {
		applied := f.CommitWith(trust.Annex{Starts: f.Starts(name, signers...)})
		if err := f.Ledger.Append(f.State, []trust.Applied{applied}); err != nil {
			t.Fatal(err)
		}
	}
	f.commit(t, f.Switch())
	expect(f, 0, 1, 2, 3)
	start("forced", 0, 1, 2)
	f.commit(t, f.Change(func(c *trust.Change) { c.Authority.Policy.Budget++ }))
	expect(f, 3)
	start("upgraded", 3)
	expect(f)
}
