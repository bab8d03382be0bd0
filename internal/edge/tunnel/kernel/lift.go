package kernel

import (
	"errors"
	"slices"

	"github.com/google/nftables"
)

// LiftFence undoes Fence, unless an agent with a TUN device runs on the host.
func LiftFence() error {
	writer, _ := nftables.New() // only a lasting one can fail
	tables, err := writer.ListTablesOfFamily(standingTable.Family)
	if err != nil || slices.ContainsFunc(tables, func(t *nftables.Table) bool { return t.Name == ownedTable.Name }) {
		return err
	}
	writer.DelTable(writer.AddTable(standingTable))
	routes, unread := meshRoutes()
	return errors.Join(writer.Flush(), keepRoutes(routes, unreachableMetric, nil), unread)
}
