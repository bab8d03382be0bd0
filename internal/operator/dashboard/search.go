package dashboard

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

const matchesShown = 200

// A question is typed text, which may mean anything, or a link to one depot, signer, state or tag.
type question struct{ text, depot, signer, state, tag string }

func questionIn(u *url.URL) question {
	values := u.Query()
	return question{norm.NFC.String(strings.TrimSpace(values.Get("q"))), values.Get("depot"), values.Get("signer"), values.Get("state"), values.Get("tag")}
}

func (q question) length() int {
	return max(utf8.RuneCountInString(q.text), utf8.RuneCountInString(q.depot), utf8.RuneCountInString(q.signer), utf8.RuneCountInString(q.state), len(q.tag))
}

type search struct {
	// Machine is the one that the text names exactly, with its chain of trust.
	Machine *control.Machine
	// Answer is that machine's own, unless it has gone or is being asked.
	Answer *control.MachineReport
	// Doubt says why the text may mean a machine that is not shown, or several.
	Doubt string
	// Matches are the other machines that it may mean. Unsure counts those of which lost blocks would have told.
	Matches      []control.Machine
	More, Unsure int
}

// Tagged reports whether any of the matches has tags.
func (s *search) Tagged() bool {
	return slices.ContainsFunc(s.Matches, func(m control.Machine) bool { return len(m.Tags) > 0 })
}

// search tries text as one machine, and then as a depot, a signer, a tag, and part of a name. Text also finds machines that have gone.
func (s *source) search(ctx context.Context, status control.Status, q question) (*search, error) {
	node := service.Service{Node: s.client, Timeout: callTimeout}
	result, queries := &search{}, []control.Query{{Depot: q.depot, Signer: q.signer, State: q.state}, {Depot: q.depot, Signer: q.signer, State: cmp.Or(q.state, control.StateAny)}}
	if q.tag != "" {
		queries = []control.Query{{Tags: []string{q.tag}}}
	}
	if q.text != "" {
		chosen, err := node.Resolve(ctx, q.text)
		if err != nil {
			return nil, err
		}
		_, found := chosen.Meaning(q.text)
		result.Machine, result.Doubt = found.Machine, found.Doubt
		if found.Ambiguous {
			result.Doubt = found.Problem
		}
		if found.Machine != nil && !found.Machine.Gone() {
			result.Answer, _ = s.answerOf(ctx, status, found.Machine.Identity) // the rest of the page needs no poll
		}
		queries = []control.Query{{Name: "*" + q.text + "*", State: control.StateAny}}
		if result.Machine == nil {
			queries = slices.Insert(queries, 0, control.Query{Depot: q.text, State: control.StateAny}, control.Query{Signer: q.text, State: control.StateAny},
				control.Query{Tags: strings.Split(q.text, "+")})
		}
	}
	for _, query := range queries {
		list, err := node.List(ctx, query)
		if err != nil && !control.Is(err, control.NotFound) && !control.Is(err, control.Invalid) {
			return nil, err
		}
		matches := slices.DeleteFunc(list.Machines, func(m control.Machine) bool { return result.Machine != nil && m.Identity == result.Machine.Identity })
		shown := min(len(matches), matchesShown)
		result.Matches, result.More, result.Unsure = matches[:shown], len(matches)-shown, len(list.Unsure)+list.Forgotten
		if shown > 0 {
			break
		}
	}
	return result, nil
}
