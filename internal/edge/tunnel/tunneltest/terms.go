package tunneltest

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/edge/tunnel"
)

// Terms returns some that allow the ports of an Access, by the rules "out" and "in".
func Terms(access rules.Access) tunnel.Terms {
	own, peer := roster.NewTags(0), roster.NewTags(1)
	set := &rules.Set{Mode: rules.Enforce, Rules: []rules.Rule{
		{Name: "out", From: rules.Selector{Tags: []roster.Tags{own}}, Ports: access.Out},
		{Name: "in", From: rules.Selector{Tags: []roster.Tags{peer}}, Ports: access.In},
	}}
	if access.ReportOnly {
		set.Mode = rules.Report
	}
	return tunnel.Terms{Rules: set, Own: rules.Machine{Tags: own}, Peer: rules.Machine{Tags: peer}}
}
