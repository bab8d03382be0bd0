package service

import (
	"context"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// Adopted is the result of adopting tokens. It has no receipt if nothing was sealed.
type Adopted struct {
	control.AdoptionPlan
	Receipt *control.Receipt `json:"receipt,omitempty"`
}

// PlanAdoption finds, on a confirmed head, the tokens that Adopt would add to those that this signer admits on.
func (s Service) PlanAdoption(ctx context.Context, wanted control.AdoptionWanted) (control.AdoptionPlan, error) {
	if err := s.CatchUp(ctx, s.Timeout); err != nil {
		return control.AdoptionPlan{}, err
	}
	return call(ctx, s, control.AdoptableRoute, wanted)
}

// Adopt carries out a plan, and takes on no token that was issued since. No permit may do this, since a person must judge the tokens.
func (s Service) Adopt(ctx context.Context, plan control.AdoptionPlan) (Adopted, error) {
	if plan.Tokens.Count == 0 {
		return Adopted{AdoptionPlan: plan}, s.AwaitSaved(ctx)
	}
	receipt, err := call(ctx, s, control.AdoptRoute, trust.Adoption{Issuer: plan.Issuer, Through: plan.Through})
	return Adopted{plan, receipt.Sealed()}, err
}
