package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/role/signer/admit"
)

// CheckTokenRequest says why no signer would issue a token, if so.
func CheckTokenRequest(request control.TokenRequest) error {
	if request.Uses == 0 || request.Uses > math.MaxInt32 {
		return errors.New("uses must be a whole number, at least 1")
	}
	if request.Lifetime < time.Second || request.Lifetime > admit.MaxLifetime {
		return errors.New("a token must last between a second and five years")
	}
	if len(request.Tags) > 0 && request.Depot == "" {
		return errors.New("a token with tags needs a depot, or its machines could choose their own")
	}
	for _, text := range []string{request.Depot, request.Label} {
		if err := trust.CheckName(text); text != "" && err != nil {
			return errors.New(strconv.Quote(text) + ": " + err.Error())
		}
	}
	return cmp.Or(admit.CheckOwner(request.Owner), admit.CheckLife(request.Logged(), request.Uses))
}

// IssueTokens returns the tokens once the log has them.
func (s Service) IssueTokens(ctx context.Context, requests []control.TokenRequest) ([]control.Token, error) {
	return callOnceCaughtUp(ctx, s, control.TokensRoute, requests)
}

// FetchToken issues a token on a permit.
func (s Service) FetchToken(ctx context.Context, wanted control.TokenFetch) (control.Token, error) {
	wanted.Depot = selection.Composed(wanted.Depot)
	life := control.Life{MemberFor: wanted.MemberFor, Ephemeral: wanted.Ephemeral}
	if err := CheckTokenRequest(control.TokenRequest{Life: life, Uses: wanted.Uses, Depot: wanted.Depot, Owner: wanted.Owner, Lifetime: time.Duration(max(wanted.Seconds, 1)) * time.Second}); err != nil {
		return control.Token{}, control.Errorf(control.Invalid, "%v", err)
	}
	return callOnceCaughtUp(ctx, s, control.FetchRoute, wanted)
}

// SelectTokens lists some of the recorded tokens, within the caller's depots.
func (s Service) SelectTokens(ctx context.Context, query control.TokenQuery) ([]control.Token, error) {
	query.Depots = s.Depots
	return call(ctx, s, control.TokenSelectRoute, query)
}

// OwnedBy narrows a query to the machines of an owner, unless that is empty. It fails if no token has named the owner, who may be mistyped.
func (s Service) OwnedBy(ctx context.Context, owner string, q control.Query) (control.Query, error) {
	if owner == "" {
		return q, nil
	}
	tokens, err := call(ctx, s, control.TokenSelectRoute, control.TokenQuery{Owner: owner, All: true, Limit: math.MaxInt32})
	if err == nil && len(tokens) == 0 {
		err = control.Errorf(control.NotFound, "no token in this signer's log has the owner %.100q", owner).WithHint("`meshlock token list --all` shows recent ones")
	}
	for _, token := range tokens {
		q.Tokens = append(q.Tokens, token.ID)
	}
	if q.ByOwner = true; control.Is(err, control.NotFound) {
		// Lost blocks may have had its tokens. And a caller that keeps to some depots must not learn of other depots' owners.
		q.Tokens = []trust.PublicKey{{}}
		if list, failure := s.List(ctx, q); failure != nil || len(list.Unsure) > 0 || len(s.Depots) > 0 {
			err = failure
		}
	}
	return q, err
}

// WithdrawToken ends the one token that a query names by its ID, and returns it once the log has saved that. Catch up first.
func (s Service) WithdrawToken(ctx context.Context, query control.TokenQuery) (control.Token, error) {
	query.All, query.Limit = true, 1
	found, err := s.SelectTokens(ctx, query)
	switch {
	case err != nil:
		return control.Token{}, err
	case len(found) == 0 || found[0].ID != query.ID:
		return control.Token{}, control.Errorf(control.NotFound, "no token that the permit may withdraw has that ID")
	case found[0].State == control.TokenWithdrawn:
		return found[0], s.AwaitSaved(ctx)
	}
	_, err = call(ctx, s, control.WithdrawRoute, control.Withdrawal{IDs: []trust.PublicKey{query.ID}})
	found[0].State = control.TokenWithdrawn
	return found[0], err
}

// CreatePermit returns the permit once the log has it.
func (s Service) CreatePermit(ctx context.Context, wanted control.NewPermit) (control.CreatedPermit, error) {
	return callOnceCaughtUp(ctx, s, control.PermitCreateRoute, wanted)
}

// callOnceCaughtUp asks again, within the timeout, while the signer refuses because it is behind. Such a refusal has issued nothing.
func callOnceCaughtUp[Q, R any](ctx context.Context, s Service, route control.Route[Q, R], request Q) (R, error) {
	return callPast(ctx, s, control.AwaitsBlocks, route, request)
}
