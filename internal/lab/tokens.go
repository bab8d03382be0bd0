package lab

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/lab/history"
	"meshlock/internal/operator/control"
)

// tokenTerms tell a signer's tokens apart. Without tags it has one, for any depot.
type tokenTerms struct{ depot, tag string }

func (c *conductor) termsOf(m *machine) tokenTerms {
	if c.scenario.Fleet.Tags == 0 {
		return tokenTerms{}
	}
	return tokenTerms{history.DepotName(m.depot), history.TagName(m.tag)}
}

// issueTokens has a signer issue those that the planned newcomers may need.
func (c *conductor) issueTokens(ctx context.Context, s *signer) error {
	byTag := map[string][]string{}
	for _, m := range c.fleet.machines[c.fleet.founders:] {
		if terms := c.termsOf(m); !slices.Contains(byTag[terms.tag], terms.depot) {
			byTag[terms.tag] = append(byTag[terms.tag], terms.depot)
		}
	}
	s.tokens = map[tokenTerms]string{}
	for tag, depots := range byTag {
		var requests []control.TokenRequest
		for _, depot := range depots {
			request := control.TokenRequest{Uses: 1 << 24, Lifetime: 14 * 24 * time.Hour, Label: "lab", Depot: depot}
			if tag != "" {
				request.Tags = []string{tag}
			}
			requests = append(requests, request)
		}
		var tokens []control.Token
		err := c.insist(ctx, fmt.Sprintf("tokens from %s", s.id()), func() (err error) {
			tokens, err = ask(ctx, c, s.id(), control.TokensRoute, requests)
			return err
		})
		if err != nil {
			return err
		}
		for i, token := range tokens {
			s.tokens[tokenTerms{depots[i], tag}] = token.Secret
		}
	}
	return nil
}
