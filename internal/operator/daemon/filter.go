package daemon

import (
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/filter"
	"meshlock/internal/operator/control"
)

func bothWays(counts [2]uint64) control.BothWays {
	return control.BothWays{Outgoing: counts[filter.Out], Incoming: counts[filter.In]}
}

// reportAccess adds the machine's tags, the rules by which it goes, and what they have done.
func (m *machine) reportAccess(own *trust.Credential, status *control.AgentStatus) {
	m.mesh.connections.report(status)
	if head := m.agent.Head(); head != nil && own != nil && !head.Gone(own.Target()) {
		status.Tags = head.Settings().TagNames(m.agent.Blocklist().HonouredTags(head.Entry(own.Slot).Binding))
	}
	terms, err := m.agent.Rules()
	if err != nil || terms.Rules == nil { // with an error the machine has no peers
		return
	}
	set, counts := terms.Rules, m.mesh.AccessCounts()
	status.Access = &control.AccessStatus{
		Version: set.Version(), Mode: set.Mode.String(), Rules: len(set.Rules), Isolated: set.Isolates(terms.Own),
		RefusedPackets: bothWays(counts.RefusedPackets), Refused: bothWays(counts.Refused), WouldRefuse: bothWays(counts.WouldRefuse), Reset: counts.Ended,
	}
}

func describeAccess(access *rules.Access) *control.PeerAccess {
	if access == nil {
		return nil
	}
	return &control.PeerAccess{Outgoing: append([]string{}, access.Out.Words()...), Incoming: append([]string{}, access.In.Words()...), ReportOnly: access.ReportOnly}
}
