package service

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// ListTokens returns the valid tokens or all, the first to expire first, and counts those that it leaves out.
func (s Service) ListTokens(ctx context.Context, all bool) (tokens []control.Token, hidden int, _ error) {
	tokens = []control.Token{}
	for after, more := uint64(0), true; more; {
		page, err := call(ctx, s, control.TokenPageRoute, after)
		if after == 0 && control.IsOtherRelease(err) { // a signer of 0.8.0 has no pages
			page.Tokens, err = call(ctx, s, control.TokenListRoute, control.None{})
		}
		if err != nil {
			return nil, 0, err
		}
		for _, token := range page.Tokens {
			if all || token.State == control.TokenValid {
				tokens = append(tokens, token)
			} else {
				hidden++
			}
		}
		after, more = page.Last, page.Last != 0
	}
	slices.SortFunc(tokens, func(x, y control.Token) int {
		return cmp.Or(x.Expires.Compare(y.Expires), bytes.Compare(x.ID[:], y.ID[:]))
	})
	if all {
		return tokens, hidden, s.countEarlierUses(ctx, tokens)
	}
	return tokens, hidden, nil
}

// countEarlierUses adds those from before a recovery, which only the blocks have.
func (s Service) countEarlierUses(ctx context.Context, tokens []control.Token) error {
	var grants []control.Grant
	for _, t := range tokens {
		if t.State == control.TokenWithdrawn && t.Used == 0 {
			grants = append(grants, control.Grant{ID: t.ID, Uses: t.Uses, Depot: t.Depot, Issued: t.Issued})
		}
	}
	fates, err := s.JudgeTokens(ctx, grants)
	for i := range tokens {
		tokens[i].Used = max(tokens[i].Used, fates[tokens[i].ID].Used)
	}
	return err
}

// JudgeTokens says what the log knows of some tokens, by their IDs.
func (s Service) JudgeTokens(ctx context.Context, grants []control.Grant) (map[trust.PublicKey]control.Token, error) {
	const mostAtOnce = 50_000 // as many as fit in a request, since each call reads the log
	fates := make(map[trust.PublicKey]control.Token, len(grants))
	for batch := range slices.Chunk(grants, mostAtOnce) {
		tokens, err := call(ctx, s, control.TokenJudgeRoute, batch)
		if err != nil {
			return nil, err
		}
		for _, t := range tokens {
			fates[t.ID] = t
		}
	}
	return fates, nil
}
