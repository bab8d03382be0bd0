package metrics

import (
	"maps"

	"meshlock/internal/operator/control"
)

func (e emitter) access(agent *control.AgentStatus) {
	e.counter("unlogged_refusals_total", "Refused connections that the agent's log left out, to bound its rate.", float64(agent.UnloggedRefusals))
	e.counter("unlogged_connections_total", "Connections that the file of --connection-log could not take.", float64(agent.UnloggedConnections))
	s := agent.Access
	if s == nil {
		return
	}
	e.labelled("version", s.Version).labelled("mode", s.Mode).gauge("access_rules_info", "Always 1. Its version and mode are those of the access rules in force.", 1)
	e.bothWays("access_refused_packets_total", "Packets that the access rules stopped.", s.RefusedPackets)
	e.bothWays("access_refused_connections_total", "Connections that the access rules refused.", s.Refused)
	e.bothWays("access_would_refuse_connections_total", "Connections that passed because the access rules only report.", s.WouldRefuse)
	e.counter("access_reset_connections_total", "Open TCP connections that a change of rules or tags has ended.", float64(s.Reset))
}

func (e emitter) bothWays(name, help string, counts control.BothWays) {
	e.labelled("direction", "outgoing").counter(name, help, float64(counts.Outgoing))
	e.labelled("direction", "incoming").counter(name, help, float64(counts.Incoming))
}

func (e emitter) labelled(name, value string) emitter {
	e.labels = maps.Clone(e.labels)
	e.labels[name] = value
	return e
}
