package query

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestASelectionBySignerHasItsMachinesAndNoOthers(t *testing.T) {
	f := newFleet()
	admit := func(signer trust.SignerID, depot string) *trusttest.Machine {
		m := f.NewMachine(depot)
		f.commit(t, f.Admit(signer, m))
		return m
	}
	first, north, south, gone := admit(0, "north"), admit(1, "north"), admit(1, "south"), admit(1, "south")
	f.commit(t, f.Revoke(2, gone))
	signers := f.State.Authority().Signers
	for _, c := range []struct {
		query control.Query
		want  []*trusttest.Machine
	}{
		{control.Query{Signer: signers[0].Name}, []*trusttest.Machine{first}},
		{control.Query{Signer: signers[1].Name}, []*trusttest.Machine{north, south}},
		{control.Query{Signer: signers[1].Name, State: control.StateAny}, []*trusttest.Machine{north, south, gone}},
		{control.Query{Signer: signers[1].Name, State: control.StateRevoked}, []*trusttest.Machine{gone}},
		{control.Query{Signer: signers[1].Name, Depot: "north"}, []*trusttest.Machine{north}},
		{control.Query{Signer: signers[0].Name, Depot: "south"}, nil},
		{control.Query{Signer: signers[2].Name, State: control.StateAny}, nil},
	} {
		var got, want []string
		for _, m := range trusttest.Must(f.Machines(c.query)) {
			got = append(got, m.Name)
		}
		for _, m := range c.want {
			want = append(want, m.Application.Name)
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Errorf("%+v gave %q, want %q", c.query, got, want)
		}
	}
	if _, err := f.view().Machines(control.Query{Signer: "nobody"}); err == nil {
		t.Error("an unknown signer was taken for one without machines")
	}
}
