package doctor

import (
	"context"
	"strings"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// checkRelays asks the fleet, from a server, which depots behind NAT would be cut off by the loss of one relay.
func (e *exam) checkRelays(ctx context.Context) {
	if e.config.Role == home.Agent || e.authority == nil {
		return
	}
	query := control.FleetQuery{All: true, Limit: len(e.authority.Relays)}
	for _, relay := range e.authority.Relays {
		query.Only = append(query.Only, relay.Identity)
		found, err := control.LookUpRoute.Call(ctx, control.Dial(string(e.dir)), control.LookUp{Texts: []string{relay.Identity.String()}})
		if err == nil && found[0].Machine != nil && !found[0].Machine.Gone() && !relay.Is(found[0].Machine) {
			e.found(Warning, "relays", "`meshlock relay add` names it again, and `meshlock relay remove` drops it", "%s has not relayed since its reinstatement", found[0].Machine.Name)
			return
		}
	}
	fleet, err := control.Dial(string(e.dir)).Survey(ctx, query, time.Second, func(f *control.Fleet) bool { return f.Unanswered() == 0 })
	if err != nil || !fleet.Polled || fleet.Busy {
		return // the other checks say what keeps a poll from the machines
	}
	var short, mute []string
	for _, depot := range fleet.Depots {
		if depot.ShortOfRelays {
			short = append(short, depot.Depot)
		}
	}
	for _, relay := range fleet.Listed {
		if !relay.Reported() {
			mute = append(mute, relay.Name)
		}
	}
	named, next := len(e.authority.Relays), "let those sites out to the relays' ports, or give the relays port 443 too"
	if len(mute) > 0 {
		next = "run this on the relays that gave no report: " + strings.Join(mute, ", ")
	} else if named < 2 {
		next = "name two relays with `meshlock relay add`"
	}
	const shown = 5
	switch {
	case len(short) > 0:
		e.found(Warning, "relays", next, "fewer than two relays are linked to %s behind NAT, such as %s",
			terminal.Count(len(short), "depot"), strings.Join(short[:min(len(short), shown)], ", "))
	case len(mute) > 0:
		e.found(Warning, "relays", next, "%d of %d have reported", len(fleet.Listed)-len(mute), named)
	case named > 0:
		e.ok("relays", "%d of %d have reported, and no depot behind NAT says that it has fewer than two", len(fleet.Listed), named)
	}
}
