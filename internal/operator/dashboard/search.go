package dashboard

import (
	"context"
	"net/url"
	"strings"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/operator/control"
)

const matchesShown = 200

// A question is typed text, which may mean anything, or a link to one depot or signer.
type question struct{ text, depot, signer string }

func questionIn(u *url.URL) question {
	values := u.Query()
	return question{norm.NFC.String(strings.TrimSpace(values.Get("q"))), values.Get("depot"), values.Get("signer")}
}

type search struct {
	// Machine is the one that the text names exactly, with its chain of trust.
	Machine *control.Machine
	// Doubt says why the text may mean a machine that is not shown.
	Doubt   string
	Matches []control.Machine
	More    int
}

// search tries text as one machine, then as a depot, a signer, and part of a name.
func (s *source) search(ctx context.Context, q question) (*search, error) {
	result, queries := &search{}, []control.Query{{Depot: q.depot, Signer: q.signer}}
	if q.text != "" {
		found, err := control.ResolveRoute.Call(ctx, s.client, []string{q.text})
		if err != nil {
			return nil, err
		}
		if result.Machine, result.Doubt = found[0].Machine, found[0].Doubt; result.Machine != nil {
			return result, nil
		}
		queries = []control.Query{{Depot: q.text}, {Signer: q.text}, {Name: "*" + q.text + "*"}}
	}
	for _, query := range queries {
		matches, err := control.MachinesRoute.Call(ctx, s.client, query)
		if err != nil && !control.Is(err, control.NotFound) && !control.Is(err, control.Invalid) {
			return nil, err
		}
		if shown := min(len(matches), matchesShown); shown > 0 {
			return &search{Matches: matches[:shown], More: len(matches) - shown}, nil
		}
	}
	return result, nil
}
