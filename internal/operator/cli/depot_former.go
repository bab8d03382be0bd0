package cli

import (
	"slices"

	"meshlock/internal/operator/control"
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
		if err != nil && !control.IsOtherRelease(err) {
			return nil, err
		} else if closed.Height > 0 && !closed.Lost && !slices.ContainsFunc(all, func(m control.Machine) bool { return m.Admitted > closed.Height }) {
			revoked = append(revoked, slices.DeleteFunc(all, func(m control.Machine) bool { return m.Revoked == nil || m.Revoked.Height <= closed.Height })...)
		}
	}
	return revoked, nil
}
