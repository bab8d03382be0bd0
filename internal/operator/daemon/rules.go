package daemon

import (
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// rulesRoutes serves the questions about access rules and tags that any holder of the log can answer.
func rulesRoutes[T any](server *control.Server, s *supervisor[*keeper[T]]) {
	handleQuery(server, s, control.RulesRoute, query.View.Rules)
	handleQuery(server, s, control.CompileRulesRoute, query.View.CompileRules)
	handleQuery(server, s, control.CheckTagsRoute, query.View.CheckTags)
	handleQuery(server, s, control.VerdictRoute, query.View.Verdict)
}

// amendRoutes serves what only a signer does about them.
func amendRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleLater(server, s, control.AmendRoute, func(k signerRole, request control.Amendment, done func(control.Receipt, error)) {
		k.role.Amend(request.Wishes, request.Motive, receipting(k, done))
	})
	handleLater(server, s, control.BarrierRoute, func(k signerRole, request control.Amendment, done func(control.Receipt, error)) {
		k.role.Bar(request.Wishes, request.Motive, receipting(k, done))
	})
	handleSlowly(server, s, control.PlanAmendRoute, planAmend)
	handleSlowly(server, s, control.AccessPreviewRoute, func(k signerRole, text string) (query.Answer[[]string], error) {
		p, err := findProposal(k, text)
		if err != nil {
			return nil, err
		}
		review, err := k.role.Review(p)
		if err != nil {
			return nil, err
		}
		return k.view().AccessPreview(review.Proposal), nil
	})
}

func planAmend(k signerRole, request control.Amendment) (query.Answer[control.AmendPlan], error) {
	plan, refusal := k.role.PlanAmend(request.Wishes)
	if refusal != nil && !control.Is(classify(refusal), control.NeedsApprovals) {
		return nil, refusal
	}
	describe := k.view().PlanAmend(plan, request.NewDepots)
	return func() (control.AmendPlan, error) {
		answer, err := describe()
		if refusal != nil {
			answer.WhyApprovals = strings.TrimPrefix(refusal.Error(), trust.ErrTooFewApprovals.Error()+": ")
		}
		return answer, err
	}, nil
}
