package daemon

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/signer/admit"
)

func adoptionRoutes(server *control.Server, s *supervisor[signerRole]) {
	handle(server, s, control.AdoptableRoute, planAdoption)
	handleLater(server, s, control.AdoptRoute, func(k signerRole, adoption trust.Adoption, done func(control.Receipt, error)) {
		k.role.Book().Adopt(adoption, receipting(k, done))
	})
}

func planAdoption(k signerRole, wanted control.AdoptionWanted) (plan control.AdoptionPlan, err error) {
	book := k.role.Book()
	if plan.Issuer, err = proposal.FindSigner(authorityOf(k), wanted.Issuer); err != nil {
		return plan, err
	}
	tokens, err := book.Adoptable(plan.Issuer)
	tokens = slices.DeleteFunc(tokens, func(t admit.TokenInfo) bool {
		return t.Recorded > wanted.Through || slices.ContainsFunc(t.Adopters, book.IsOwn)
	})
	for _, t := range tokens {
		plan.Through = max(plan.Through, t.Recorded)
	}
	plan.Tokens = control.SomeTokens{Count: len(tokens), Tokens: describeTokens(authorityOf(k), tokens[:min(len(tokens), control.MaxListed)])}
	return plan, err
}

// setApartAdopted moves some of the machines that a change revokes to a list of their own.
func setApartAdopted(review *control.Review, adopted map[trust.Target]bool) {
	all := review.RevokedFirst
	review.RevokedFirst = nil
	for _, m := range all {
		if adopted[m.Target()] {
			review.OnAdoptedTokens = append(review.OnAdoptedTokens, m)
		} else {
			review.RevokedFirst = append(review.RevokedFirst, m)
		}
	}
}
