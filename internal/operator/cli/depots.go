package cli

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// withdrawDepots is `token withdraw --depot`.
func (a *app) withdrawDepots(depots []string) error {
	for i := range depots {
		if depots[i] = composed(depots[i]); depots[i] == "" {
			return invalid("--depot needs a depot's name")
		} else if err := checkTokenRequest(control.TokenRequest{Uses: 1, Depot: depots[i]}); err != nil {
			return invalid("%v", err)
		}
	}
	if err := a.confirm("Withdraw every signer's tokens for %s?", depotNames(depots)); err != nil {
		return err
	}
	receipt, err := call(a, a.signer(), control.WithdrawDepotsRoute, control.Closure{Depots: depots})
	if err != nil {
		return err
	}
	return a.print(receipt, func() { a.say("Withdrew every token for %s at height %d.", depotNames(depots), receipt.Height) })
}

func depotNames(depots []string) string {
	const shown = 5
	var names []string
	for _, depot := range depots[:min(len(depots), shown)] {
		names = append(names, strconv.Quote(depot))
	}
	switch {
	case len(depots) == 1:
		return "depot " + names[0]
	case len(depots) > shown:
		names = append(names, "...")
	}
	return terminal.Count(len(depots), "depot") + " (" + strings.Join(names, ", ") + ")"
}

// closeDepots withdraws the tokens of the depots that a revocation empties, while revoke runs.
// That does not wait for approvals, or a machine could join meanwhile and stay.
func (a *app) closeDepots(client *control.Client, r *revocation, revoke func() error) error {
	if len(r.Depots) == 0 {
		return revoke()
	}
	var closed control.Closed
	closure, withdrawn := control.Closure{Depots: r.Depots, Going: targetsOf(r.Machines)}, make(chan error, 1)
	go func() {
		var err error
		closed, err = call(a, client, control.WithdrawDepotsRoute, closure)
		withdrawn <- err
	}()
	if err := revoke(); err != nil {
		return err
	}
	var impatient <-chan time.Time
	if pending(r.Proposals...) != nil { // proposals are of use without a quorum
		impatient = time.After(briefly)
	}
	select {
	case <-impatient:
		a.note("The tokens for %s are not withdrawn yet. The signer keeps trying.", depotNames(r.Depots))
		return nil
	case err := <-withdrawn:
		if err != nil {
			return control.Errorf(control.Unavailable, "the revocation went ahead, but the tokens for %s may still work: %v", depotNames(r.Depots), err).
				WithHint("run `meshlock token withdraw --depot`")
		}
	}
	if spared := slices.DeleteFunc(slices.Clone(r.Depots), func(depot string) bool { return slices.Contains(closed.Depots, depot) }); len(spared) > 0 {
		a.note("Other machines have joined %s, so the tokens for it stay.", depotNames(spared))
	}
	r.Depots, r.TokensWithdrawn = closed.Depots, len(closed.Depots) > 0
	return nil
}
