package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/role/signer/admit"
)

// anyDepot is the cell of a token that admits to any depot.
const anyDepot = "*"

var (
	labelColumns = slices.Concat(selection.NameColumns, []string{"label"})
	termColumns  = []string{"depot", "uses", "expires"}

	// lookAlikes match the headings that seem to limit a token as one of termColumns does.
	lookAlikes = map[string]*regexp.Regexp{
		"depot":   regexp.MustCompile(`d[eé]p[oô]|(^|[^a-z])(site|loca|branch|warehouse|office|facility|hub|yard)|(^|[^a-z])(store|shop|region|area|plant|building|campus|city|town)s?($|[^a-z])`),
		"uses":    regexp.MustCompile(`(^|[^a-z])(uses?|usages?|count|quantity|qty|machines|devices|seats|limit|max)($|[^a-z])|uses$`),
		"expires": regexp.MustCompile(`expi|valid|life ?time|duration|deadline|(use|join)[ _-]?(by|before|within)|(^|[^a-z])(due|exp|ttl|until|ends?|lasts|life|days|hours|minutes)($|[^a-z])`),
	}
	// endsMembers matches the headings that seem to limit how long a machine stays, which only a flag can.
	endsMembers = regexp.MustCompile(`member(ship)?[ _-]?(for|until|ends?|days|time|term)|ephemeral|temporary|^ends?([ _-]?(date|at|on|time))?$`)
	// aboutPeople matches a heading such as "Depot manager", which limits nothing.
	aboutPeople = regexp.MustCompile(`(manager|supervisor|owner|contact|phone|mail|note|comment)s?([ _](name|number|address))?$`)
	// titleTerm matches a title such as "Depot: leeds".
	titleTerm = regexp.MustCompile(`^([\pL ]+)[:=,]\s*([^,\s]+)`)
)

// A tokenSheet is the input of `token create --csv`.
type tokenSheet struct {
	path string
	// defaults are the flags' terms, and given says whether the flag for one of termColumns was on the command line.
	defaults control.TokenRequest
	given    func(flag string) bool
	// ignored are the headings that the operator says limit nothing.
	ignored []string
	// ownerColumn is the heading of the owners, or empty. They go into the log, so no column is taken for them unasked.
	ownerColumn string
	// defined are the network's tags, if the file has a column of tags that is read.
	defined *control.Rules
}

func (a *app) tokenRequests(s tokenSheet) ([]control.TokenRequest, error) {
	table, err := a.readSheet(s.path, labelColumns, slices.Concat(termColumns, tagColumns)...)
	if err == nil {
		s.defined, err = a.tagsForSheet(s, table)
	}
	if err != nil {
		return nil, err
	}
	for _, title := range table.Titles {
		if term := termInTitle(title.Title); s.lacks(table, term) {
			return nil, invalid("%s, line %d: a title limits no token, and %q seems to", s.path, title.Line, title.Title).
				WithHint("give the file a column called %s, or delete that line", term)
		}
	}
	labels := table.Has(labelColumns...)
	unread := labels[1:]
	if s.defined == nil {
		unread = slices.Concat(unread, table.Has(tagColumns...))
	}
	owners := slices.IndexFunc(table.Others, func(heading string) bool {
		return s.ownerColumn != "" && sheet.Heading(heading) == sheet.Heading(s.ownerColumn)
	})
	if owners < 0 && s.ownerColumn != "" {
		return nil, invalid("%s has no column %q that could give the owners", s.path, s.ownerColumn)
	}
	for i, heading := range table.Others {
		if i == owners {
			continue
		}
		filled := slices.ContainsFunc(table.Rows, func(row sheet.Row) bool { return i < len(row.Others) && strings.TrimSpace(row.Others[i]) != "" })
		if !filled && heading == "" {
			continue
		}
		if filled && s.defaults.Life == (control.Life{}) && endsMembers.MatchString(sheet.Heading(heading)) && !s.ignores(sheet.Heading(heading)) {
			return nil, invalid("%s has the column %q, but no column ends a machine, so its machines would be members for good", s.path, heading).
				WithHint("put those rows in a file of their own, and pass --member-for or --ephemeral; or pass --ignore-column %q", heading)
		}
		if term := s.termSuggestedBy(table, i); filled && term != "" {
			return nil, invalid("%s has the column %q but none called %s, so its tokens could allow more than it says", s.path, heading, term).
				WithHint("call that column %s, or pass --ignore-column %q", term, heading)
		}
		unread = append(unread, heading)
	}
	if len(unread) > 0 {
		for i := range unread {
			unread[i] = strconv.Quote(unread[i])
		}
		a.note("These columns of %s are not read: %s.", s.path, strings.Join(unread, ", "))
	}
	if len(table.Has("depot")) == 0 && s.defaults.Depot == "" {
		a.note("%s has no column called depot, so its tokens admit to any depot.", s.path)
	}
	return s.requestsOf(table, labels[0], owners)
}

// requestsOf reads every row. Owners is the index of that column among the table's others, or negative.
func (s tokenSheet) requestsOf(table *sheet.Table, labelColumn string, owners int) ([]control.TokenRequest, error) {
	var requests []control.TokenRequest
	var bad selection.Problems
	lines, terms := map[string]int{}, table.Has(termColumns...)
	for _, row := range table.Rows {
		request, err := s.requestOf(row, labelColumn, terms)
		if err == nil && owners >= 0 {
			request.Owner, err = s.ownerIn(row, owners)
		}
		if name := trust.FoldName(request.Label); err != nil {
			bad.Add(row.Line, "%v", err)
		} else if first := lines[name]; first > 0 {
			bad.Add(row.Line, "%q is also on line %d", request.Label, first)
		} else {
			requests, lines[name] = append(requests, request), row.Line
		}
	}
	return requests, bad.In(s.path)
}

// ownerIn reads one of a row's other cells. An empty one may be part of a merged cell, so only the flag fills it.
func (s tokenSheet) ownerIn(row sheet.Row, other int) (owner string, _ error) {
	if other < len(row.Others) {
		owner = strings.TrimSpace(row.Others[other])
	}
	if owner = cmp.Or(owner, s.defaults.Owner); owner == "" {
		return "", errors.New("the owner is empty: fill it in, or pass --owner")
	}
	return owner, admit.CheckOwner(owner)
}

func (s tokenSheet) ignores(heading string) bool {
	return slices.ContainsFunc(s.ignored, func(ignored string) bool { return sheet.Heading(ignored) == heading })
}

// termSuggestedBy returns the term that one of the table's other columns seems to limit, if its tokens would go without that limit.
func (s tokenSheet) termSuggestedBy(table *sheet.Table, other int) string {
	heading := sheet.Heading(table.Others[other])
	if aboutPeople.MatchString(heading) || s.ignores(heading) {
		return ""
	}
	holdsDurations := slices.ContainsFunc(table.Rows, func(row sheet.Row) bool {
		if other >= len(row.Others) {
			return false
		}
		_, err := parseDuration(strings.TrimSpace(row.Others[other]))
		return err == nil
	})
	for _, term := range termColumns {
		if s.lacks(table, term) && (lookAlikes[term].MatchString(heading) || term == "expires" && holdsDurations) {
			return term
		}
	}
	return ""
}

// termInTitle returns the one of termColumns that a title seems to set, or "". Several words, as in "Depot list: north",
// are only a caption, unless they speak of a time.
func termInTitle(title string) string {
	said := titleTerm.FindStringSubmatch(strings.ToLower(title))
	if said == nil {
		return ""
	}
	word := strings.TrimSpace(said[1])
	if _, err := parseDuration(said[2]); err == nil || strings.Contains(word, " ") && lookAlikes["expires"].MatchString(word) {
		return "expires"
	}
	for _, term := range termColumns {
		if lookAlikes[term].MatchString(word) && !strings.Contains(word, " ") && !aboutPeople.MatchString(word) {
			return term
		}
	}
	return ""
}

// lacks reports whether a term has no column, and could be narrower than the flags make it.
func (s tokenSheet) lacks(table *sheet.Table, term string) bool {
	mayBeNarrower := map[string]bool{"depot": s.defaults.Depot == "", "uses": s.defaults.Uses > 1, "expires": true}
	return mayBeNarrower[term] && len(table.Has(term)) == 0
}

// requestOf reads a row of a table that has some of termColumns. An empty cell may be part of a merged one, so only a flag fills it.
func (s tokenSheet) requestOf(row sheet.Row, labelColumn string, terms []string) (request control.TokenRequest, err error) {
	if request = s.defaults; row.Problem != "" {
		return request, errors.New(row.Problem)
	}
	if request.Label = row.Get(labelColumn); request.Label == "" {
		return request, fmt.Errorf("it has no %s", labelColumn)
	}
	if text := row.Get("depot"); text == anyDepot {
		request.Depot = ""
	} else if text != "" {
		request.Depot = text
	}
	if text := row.Get("uses"); text != "" {
		if request.Uses, err = sheet.WholeNumber(text); err != nil {
			return request, fmt.Errorf("uses is %q: %w", text, err)
		}
	}
	if text := row.Get("expires"); text != "" {
		if request.Lifetime, err = parseDuration(text); err != nil {
			return request, fmt.Errorf("expires is %q: %w", text, err)
		}
	}
	for _, term := range terms {
		switch {
		case row.Get(term) != "" || s.given(term):
		case term == "depot":
			return request, fmt.Errorf("depot is empty: fill it in, write %s for any depot, or pass --depot", anyDepot)
		default:
			return request, fmt.Errorf("%s is empty: fill it in, or pass --%[1]s", term)
		}
	}
	if s.defined != nil {
		request.Tags = splitTags(slices.Concat(request.Tags, tagsInRow(row))...)
		if err := s.defined.CheckDefined(request.Tags); err != nil {
			return request, err
		}
	}
	return request, service.CheckTokenRequest(request)
}
