package dashboard

import (
	"context"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// isUnheard reports whether machines of a depot were polled, and none has answered. Mobile machines are often off.
func isUnheard(depot control.DepotTally) bool {
	return depot.Unanswered() > depot.MobileUnanswered && depot.Enforcing()+depot.Behind == 0
}

// Unheard names the depots from which no machine has answered.
func (o *overview) Unheard() (depots []string) {
	for _, depot := range o.Fleet.Depots {
		if !o.Asking && isUnheard(depot) {
			depots = append(depots, depot.Depot)
		}
	}
	return depots
}

// Colour is the class of a depot's tile. It is empty while too little is known.
func (o *overview) Colour(depot control.DepotTally) string {
	switch {
	case depot.Troubled+depot.ShutOut > 0, !o.Asking && isUnheard(depot):
		return "bad"
	case depot.Confirmed == depot.Machines:
		return "good"
	case !o.Asking && depot.Behind+depot.Unanswered() > 0:
		return "late"
	}
	return ""
}

// answerOf returns a machine's latest answer, by the overview's rules. It is nil while that is on its way.
func (s *source) answerOf(ctx context.Context, status control.Status, machine trust.PublicKey) (*control.MachineReport, error) {
	o, err := s.overview(ctx, status)
	if err != nil {
		return nil, err
	}
	query := o.query
	query.All, query.Only = true, []trust.PublicKey{machine}
	fleet, err := control.FleetRoute.Call(ctx, s.client, query)
	if err != nil || len(fleet.Listed) == 0 || o.Asking && !fleet.Listed[0].Reported() {
		return nil, err
	}
	return &fleet.Listed[0], nil
}
