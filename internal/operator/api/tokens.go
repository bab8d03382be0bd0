package api

import (
	"cmp"
	"net/http"
	"slices"
	"unicode/utf8"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/permit"
)

func (c *call) issueToken() error {
	body := struct {
		Depot     string `json:"depot"`
		Owner     string `json:"owner"`
		Uses      uint32 `json:"uses"`
		Seconds   uint32 `json:"lifetime_seconds"`
		MemberFor uint32 `json:"member_for_seconds"`
		Ephemeral uint32 `json:"ephemeral_seconds"`
	}{Uses: 1}
	if err := c.readBody(&body); err != nil {
		return err
	}
	key := c.r.Header.Get("Idempotency-Key")
	if key == "" || len(key) > maxIdempotencyKey || !utf8.ValidString(key) {
		return invalid("send an Idempotency-Key header of at most %d bytes of UTF-8: a new one for each token, and the same one for each retry", maxIdempotencyKey)
	}
	secret, err := secretOf(c.r)
	if err != nil {
		return err
	}
	token, err := c.service.FetchToken(c.r.Context(), control.TokenFetch{Permit: c.permit.Key, Idempotency: key, Seed: permit.TokenSeed(secret, key),
		Depot: body.Depot, Owner: body.Owner, Uses: body.Uses, Seconds: body.Seconds, MemberFor: body.MemberFor, Ephemeral: body.Ephemeral})
	c.record("a permit asked for a token", err, "id", token.ID, "uses", body.Uses)
	return c.answer(http.StatusOK, token, err)
}

// tokensWithin selects the tokens that the permit fetched, or all if it has a wider scope.
func (c *call) tokensWithin(wider string) control.TokenQuery {
	if slices.Contains(c.permit.Scopes, wider) {
		return control.TokenQuery{}
	}
	return control.TokenQuery{Permit: c.permit.Key}
}

// tokenPage is part of a listing, in the order of IDs.
type tokenPage struct {
	Tokens []control.Token `json:"tokens"`
	Next   trust.PublicKey `json:"next,omitzero"`
}

func (c *call) listTokens() error {
	query := c.tokensWithin(control.ScopeRead)
	limit, badLimit := c.number("limit", defaultPage, maxTokenPage)
	all, badFlag := c.flag("all")
	if err := cmp.Or(badLimit, badFlag, c.text("after", &query.After)); err != nil {
		return err
	}
	if err := c.requireCurrent(); err != nil {
		return err
	}
	query.All, query.Limit, query.Owner = all, limit+1, c.query.Get("owner")
	tokens, err := c.service.SelectTokens(c.r.Context(), query)
	page := tokenPage{Tokens: tokens}
	if len(tokens) > limit {
		page = tokenPage{tokens[:limit], tokens[limit-1].ID}
	}
	return c.answer(http.StatusOK, page, err)
}

func (c *call) withdrawToken() error {
	query := c.tokensWithin(control.ScopeWithdraw)
	if query.ID.UnmarshalText([]byte(c.r.PathValue("id"))) != nil { // the text may be a token, so it is not repeated
		return invalid("give the token's whole ID, of 64 hexadecimal digits")
	}
	if err := c.confirmPermit(); err != nil {
		return err
	}
	token, err := c.service.WithdrawToken(c.r.Context(), query)
	c.record("a permit asked for a withdrawal", err, "id", query.ID)
	return c.answer(http.StatusOK, token, err)
}

// confirmPermit judges the permit again at a head that a quorum has confirmed. It comes before a change that the signer does not hold to the permit.
func (c *call) confirmPermit() error {
	if err := c.service.CatchUp(c.r.Context(), c.service.Timeout); err != nil {
		return control.AsError(err).WithEffect(control.EffectNone)
	}
	_, err := c.server.checkPermit(c.r.Context(), c.permit.Key)
	if control.Is(err, control.Unavailable) {
		return control.AsError(err).WithEffect(control.EffectNone)
	}
	return err
}
