package dashboard

import (
	"cmp"
	"context"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

const matchesShown, searchPage = 200, 1000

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
	Doubt string
	// Matches are the others that it may mean, and More says that not all are shown.
	Matches []control.Machine
	More    bool
}

// search takes text as one machine, and also as part of a name, a depot and a signer.
func (s *source) search(ctx context.Context, q question) (*search, error) {
	result := new(search)
	defer func() {
		slices.SortStableFunc(result.Matches, func(a, b control.Machine) int { return strings.Compare(a.Name, b.Name) })
	}()
	if q.text == "" {
		return result, s.addMatches(ctx, result, control.Query{Depot: q.depot, Signer: q.signer}, "")
	}
	found, err := control.ResolveRoute.Call(ctx, s.client, []string{q.text})
	if err != nil {
		return nil, err
	}
	result.Machine, result.Doubt = found[0].Machine, found[0].Doubt
	if m := result.Machine; m != nil {
		m.Seen = s.seen(ctx, m)
		if q.text == m.Identity.String() { // as in the page's own links
			return result, nil
		}
	}
	fleet, err := control.FleetRoute.Call(ctx, s.client, control.FleetQuery{})
	if err != nil {
		return nil, err
	}
	for _, depot := range fleet.Depots {
		if strings.EqualFold(depot.Depot, q.text) {
			err = cmp.Or(err, s.addMatches(ctx, result, control.Query{Depot: depot.Depot}, ""))
		}
	}
	pattern, part := namePattern(q.text)
	for _, state := range []string{"", control.StateAny} { // the current machines first, in case there is no room for all
		err = cmp.Or(err, s.addMatches(ctx, result, control.Query{Name: pattern, State: state}, part))
	}
	return result, cmp.Or(err, s.addMatches(ctx, result, control.Query{Signer: q.text}, ""))
}

// namePattern returns a pattern for the node, and a part that the names which it finds must also have in lower case.
// A node ignores case only in ASCII, so it is given a wildcard for any other letter.
func namePattern(text string) (pattern, part string) {
	if strings.ContainsAny(text, "*?") {
		return "*" + text + "*", ""
	}
	return "*" + notASCII.ReplaceAllString(text, "?") + "*", strings.ToLower(text)
}

var notASCII = regexp.MustCompile(`[[:^ascii:]]`)

// seen returns nil unless the node is a signer that has watched for the machine.
func (s *source) seen(ctx context.Context, m *control.Machine) *control.Seen {
	page, err := control.SeenRoute.Call(ctx, s.client, control.PageQuery{Query: control.Query{Key: m.Identity.String()}, Limit: control.MaxPage})
	if err != nil || len(page.Machines) == 0 {
		return nil
	}
	return page.Machines[0].Seen
}

// addMatches adds the machines of a query whose names have a part, until no more can be shown.
func (s *source) addMatches(ctx context.Context, found *search, query control.Query, part string) error {
	for q := (control.PageQuery{Query: query, Limit: searchPage}); !found.More; {
		page, err := control.SeenRoute.Call(ctx, s.client, q)
		if err != nil { // only a signer has that route
			page, err = control.PageRoute.Call(ctx, s.client, q)
		}
		if control.IsOtherRelease(err) { // a server of 0.8.0 has no pages
			page.Machines, err = control.MachinesRoute.Call(ctx, s.client, query)
		}
		if control.Is(err, control.NotFound) || control.Is(err, control.Invalid) {
			return nil
		}
		for _, m := range page.Machines {
			if strings.Contains(strings.ToLower(m.Name), part) {
				found.add(m)
			}
		}
		if err != nil || page.Last == (trust.PublicKey{}) {
			return err
		}
		q.After, q.Height = page.Last, page.Height
	}
	return nil
}

func (s *search) add(m control.Machine) {
	same := func(other control.Machine) bool { return other.Identity == m.Identity }
	switch {
	case s.More, s.Machine != nil && same(*s.Machine), slices.ContainsFunc(s.Matches, same):
	case len(s.Matches) == matchesShown:
		s.More = true
	default:
		s.Matches = append(s.Matches, m)
	}
}
