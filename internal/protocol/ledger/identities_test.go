package ledger

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

// One gap leaves the ledger stand-ins, two of them with earlier credentials. A second gap ends some of the
// machines and gives away their slots, and has another come back and rotate. Entries have bindings, or none.
func TestG7AStandInsIdentityResolvesAfterASecondGap(t *testing.T) {
	for _, rules := range []func(*trust.Authority){func(*trust.Authority) {}, trusttest.FirstRules} {
		n := trusttest.New(1, 4, rules)
		machines := n.Enrol(0, "oslo", 2)
		l := open(t, kvtest.NewMemory(), n)
		if err := extend(l, n, 1); err != nil {
			t.Fatal(err)
		}
		lose := func() {
			landing, order := n.State, n.Recover()
			if err := l.Cross(landing, &order); err != nil {
				t.Fatal(err)
			}
			n.Commit(order)
			if err := extend(l, n, 1); err != nil {
				t.Fatal(err)
			}
		}
		machines = append(machines, n.Enrol(0, "oslo", 3)...)
		returning := n.Credential(machines[4])
		lose()
		printed := slices.Collect(l.Credentials())

		if ended := []trust.Target{printed[0].Target(), printed[2].Target()}; n.State.Authority().HasTickets() {
			n.Commit(n.Approved(trust.NewRevocation(ended)))
		} else {
			n.Commit(n.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: ended}))
		}
		n.Enrol(0, "oslo", 2)
		n.Commit(trust.NewRestoration(n.State.Summary.Recovered(), returning))
		n.Commit(n.Rotate(machines[4]))
		lose()

		for i, k := range printed {
			m := trusttest.Must(l.Identified(k.Identity))
			if went := i == 0 || i == 2; m.Credential == nil || m.Host() != k.Host() || went != (m.End != nil) {
				t.Errorf("the identity of %s finds %+v", k.Name, m)
			}
		}
		all := trusttest.Must(l.Search(Filter{Former: true})())
		if forgotten := Forgotten(l.Gaps(), all); len(all) != 7 || slices.Max(forgotten) != 0 {
			t.Errorf("it lists %d machines of 7, and has forgotten %v", len(all), forgotten)
		}
	}
}
