package daemon

import (
	"context"

	"meshlock/internal/core/rules"
	"meshlock/internal/edge/tunnel/filter"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// tagRoutes serves what only a signer does about tags and access rules.
func tagRoutes(server *control.Server, s *supervisor[signerRole]) {
	handle(server, s, control.PlanRetagRoute, func(k signerRole, wanted []control.Tagging) (control.None, error) {
		_, err := k.role.PlanRetag(wanted)
		return control.None{}, err
	})
	handleLater(server, s, control.RetagRoute, func(k signerRole, wanted []control.Tagging, done func(control.Receipt, error)) {
		k.role.Retag(wanted, receipting(k, done))
	})
	control.Handle(server, control.LossesRoute, func(ctx context.Context, text string) ([]string, error) {
		count, err := ask(ctx, s, func(k signerRole) (query.Answer[[]string], error) { return lossesBy(k, text) })
		if err != nil {
			return nil, err
		}
		return count()
	})
}

func lossesBy(k signerRole, text string) (query.Answer[[]string], error) {
	p, err := findProposal(k, text)
	if err != nil {
		return nil, err
	} else if !query.ChangesAccess(p) {
		return nil, control.Errorf(control.Invalid, "the proposal changes neither tags nor access rules")
	}
	return k.view().Losses(p.Change), nil
}

// reportAccess adds a machine's tags, and what its filter has refused.
func (m *machine) reportAccess(status *control.AgentStatus) {
	head := m.agent.Head()
	if head == nil || status.Machine == nil || head.Gone(status.Machine.Target()) {
		return
	}
	status.Machine.Tags = head.Settings().TagNames(head.Entry(status.Machine.Slot).Binding.Tags)
	at, _, _ := head.PairAt(status.Machine.Target(), status.Machine.Target())
	if settings := at.Settings(); settings.AccessRules != "" {
		counts := m.mesh.Refusals()
		status.Access = &control.AccessStatus{Version: rules.Version(settings), Refused: control.Filtered{
			PacketsOut: counts.Packets[filter.Out], PacketsIn: counts.Packets[filter.In],
			ConnectionsOut: counts.Connections[filter.Out], ConnectionsIn: counts.Connections[filter.In], ConnectionsReset: counts.Ended,
		}}
	}
}
