package cli

import (
	"slices"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/signer/admit"
)

// revokedSinceClosure returns the machines that a run of `depot close` revoked, if this run is its repeat.
// It also names each depot that has never had a machine.
func (a *app) revokedSinceClosure(client *control.Client, depots []string) (revoked []control.Machine, _ error) {
	used := map[string]bool{}
	for _, depot := range depots {
		all, err := call(a, client, control.MachinesRoute, control.Query{Depot: depot, State: control.StateAny})
		if err != nil {
			return nil, err
		}
		used[composed(depot)] = used[composed(depot)] || len(all) > 0
		if depot == composed(depot) && !used[depot] { // any other spelling comes first
			a.note("No machine has ever joined depot %q, as far as the log shows. `meshlock list` shows the depots.", depot)
		}
		closed, err := call(a, client, control.FirstClosureRoute, depot)
		if err != nil {
			return nil, err
		} else if closed.Height > 0 && !closed.Lost && !slices.ContainsFunc(all, func(m control.Machine) bool { return m.Admitted > closed.Height }) {
			revoked = append(revoked, slices.DeleteFunc(all, func(m control.Machine) bool { return m.Revoked == nil || m.Revoked.Height <= closed.Height })...)
		}
	}
	return revoked, nil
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
