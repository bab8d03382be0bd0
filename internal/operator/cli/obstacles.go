package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// findObstacles polls the fleet for what may keep two trusted machines from talking.
func (a *app) findObstacles(client *control.Client, status *control.Status, ends []control.Resolution) []string {
	query := control.FleetQuery{Height: status.Height, All: true, Limit: len(ends)}
	for _, end := range ends {
		query.Only = append(query.Only, end.Machine.Identity)
	}
	ctx, cancel := context.WithTimeout(a.ctx, a.timeout)
	defer cancel()
	// A machine's report passes through its depot's root, so the root's own has come by then.
	fleet, err := client.Survey(ctx, query, 2*time.Second, func(f *control.Fleet) bool {
		return !slices.ContainsFunc(f.Listed, func(m control.MachineReport) bool { return m.Answer != control.Confirmed })
	})
	if err == nil && fleet.Busy {
		err = control.FleetBusy()
	}
	if err != nil {
		return []string{fmt.Sprintf("the machines could not be asked: %v", err)}
	}
	return obstaclesIn(&fleet, len(status.Authority.Relays))
}

func obstaclesIn(fleet *control.Fleet, relays int) (obstacles []string) {
	for _, m := range fleet.Listed {
		switch {
		case m.Call == control.CallRefused:
			obstacles = append(obstacles, m.Name+" gave no report, and a call to its address was refused: no agent listens there, or a firewall rejects calls")
		case m.Call == control.CallAnswered:
			obstacles = append(obstacles, m.Name+" gave no report, though its agent runs")
		case !m.Reported():
			obstacles = append(obstacles, m.Name+" gave no report, so it may be off or cut off")
		case m.Answer == control.Behind:
			obstacles = append(obstacles, fmt.Sprintf("%s is behind, at height %d", m.Name, m.Height))
		}
		if others := slices.DeleteFunc(slices.Clone(m.Conditions), func(c string) bool { return c == control.ShortOfRelays }); len(others) > 0 {
			obstacles = append(obstacles, m.Name+" reports: "+strings.Join(others, ", "))
		}
		inDepot := func(name string) bool { return trust.FoldName(name) == trust.FoldName(m.Depot) }
		apart := slices.ContainsFunc(fleet.Listed, func(other control.MachineReport) bool { return !inDepot(other.Depot) })
		short := slices.ContainsFunc(fleet.Depots, func(d control.DepotTally) bool { return d.ShortOfRelays && inDepot(d.Depot) })
		if apart && short && relays == 0 {
			obstacles = append(obstacles, fmt.Sprintf("%s's depot %s is behind NAT, and no relay is named, so other depots cannot call it; run `meshlock relay add`", m.Name, m.Depot))
		} else if apart && short {
			obstacles = append(obstacles, fmt.Sprintf("%s's depot %s is behind NAT, and has links to fewer than two relays; `meshlock doctor` here says more", m.Name, m.Depot))
		}
	}
	return obstacles
}
