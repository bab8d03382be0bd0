package cli

import (
	"slices"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/signer/admit"
)

// noteUnknownDepots names each depot that has never had a machine.
func (a *app) noteUnknownDepots(client *control.Client, depots []string) error {
	used := map[string]bool{}
	for _, depot := range depots {
		all, err := call(a, client, control.MachinesRoute, control.Query{Depot: depot, State: control.StateAny})
		if err != nil {
			return err
		}
		used[composed(depot)] = used[composed(depot)] || len(all) > 0
		if depot == composed(depot) && !used[depot] { // any other spelling comes first
			a.note("No machine has ever joined depot %q, as far as the log shows. `meshlock list` shows the depots.", depot)
		}
	}
	return nil
}

// unusedDepots returns those of some depots that are known to have had no machine and no token, up to a height or later.
func (a *app) unusedDepots(depots []string, height uint64) []string {
	client := a.signer()
	client.Require(height)
	unused := slices.Clone(depots)
	drop := func(used string) {
		unused = slices.DeleteFunc(unused, func(depot string) bool { return used != "" && admit.SameDepot(composed(used), composed(depot)) })
	}
	for _, depot := range depots {
		if machines, err := call(a, client, control.MachinesRoute, control.Query{Depot: depot, State: control.StateAny}); err != nil || len(machines) > 0 {
			drop(depot)
		}
	}
	if status, err := a.runningStatus(client); len(unused) == 0 || err != nil || checkSwitched(status.Authority, "tokens") != nil {
		return nil
	}
	tokens, err := call(a, client, control.TokenListRoute, control.None{})
	if err != nil {
		return nil
	}
	for _, token := range tokens {
		drop(token.Depot)
	}
	return unused
}
