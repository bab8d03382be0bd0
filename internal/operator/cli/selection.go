package cli

import (
	"cmp"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

const machinesCSVHelp = `A CSV file needs a heading row with a column called name, machine, hostname,
identity or key; ` + "`meshlock list --csv`" + ` writes one. If it has a depot column, that
must match. Every bad row is named before anything is done.`

var keyColumns = []string{"identity", "key"}

// A selection is some machines as an operator gave them: as arguments, or in a file.
type selection struct {
	arguments []string
	file      string
	table     *sheet.Table
	// saved is when the file was last written, if it is a regular one.
	saved time.Time
	// keys and names are the table's columns of each kind.
	keys, names []string
	// meant is what the texts meant when they were last looked up.
	meant meanings
	// picks say how each machine was last found.
	picks []pick
}

// A pick is the text by which an argument or a row led to a machine.
type pick struct {
	// line is 0 for an argument.
	line    int
	text    string
	machine *control.Machine
	// keyed says that the text is from a column of keys.
	keyed bool
}

func (a *app) readSelection(names []string, csvFile string) (_ *selection, err error) {
	if (len(names) == 0) == (csvFile == "") {
		return nil, invalid("give either machines or a CSV file of them")
	}
	s := &selection{file: csvFile}
	for _, name := range names {
		s.arguments = append(s.arguments, composed(name))
	}
	if csvFile != "" {
		if s.table, err = a.readSheet(csvFile, slices.Concat(nameColumns, keyColumns), "depot"); err != nil {
			return nil, err
		}
		s.keys, s.names = s.table.Has(keyColumns...), s.table.Has(nameColumns...)
		if info, err := os.Stat(csvFile); err == nil && csvFile != "-" && info.Mode().IsRegular() {
			s.saved = info.ModTime()
		}
	}
	return s, nil
}

// meanings are what the log makes of each text in a selection.
type meanings map[string]control.Resolution

// early reports whether a mesh address may yet turn out to be a current machine's.
func (meant meanings) early() bool {
	for _, r := range meant {
		if r.Early && (r.Machine == nil || r.Machine.Gone()) {
			return true
		}
	}
	return false
}

// find returns a selection's machines, once each. If any is in doubt it returns none.
func (a *app) find(client *control.Client, s *selection) (_ []control.Machine, err error) {
	if s.meant, err = a.lookUp(client, s); err != nil {
		return nil, err
	}
	return s.machines()
}

// refuseDoubtful fails if a text may have been meant for another machine than the one that it led to.
func (a *app) refuseDoubtful(client *control.Client, s *selection) error {
	var bad problems
	for _, p := range s.picks {
		if doubt := s.meant[p.text].Doubt; doubt != "" {
			bad.add(p.line, "%s", doubt)
		}
	}
	if len(bad) > 0 {
		return control.Errorf(control.Refused, "nothing was revoked: %s", bad).
			WithHint("give a mesh address from `meshlock list --state unknown`, or the identity of the one that has gone")
	}
	return a.refuseSuccessors(client, s)
}

// refuseSuccessors keeps a file that is used again from revoking the machines that have replaced those in it.
func (a *app) refuseSuccessors(client *control.Client, s *selection) error {
	picks := slices.DeleteFunc(slices.Clone(s.picks), func(p pick) bool { return p.machine.Gone() || p.keyed })
	if s.saved.IsZero() || len(picks) == 0 {
		return nil
	}
	q := control.Successors{Since: s.saved}
	for _, p := range picks {
		q.Machines = append(q.Machines, control.Choice{Text: p.text, Identity: p.machine.Identity})
	}
	doubts, err := call(a, client, control.SuccessorsRoute, q)
	if bad := problemsOf(picks, doubts); len(bad) > 0 {
		return control.Errorf(control.Refused, "%s may be older than %s; nothing was revoked:\n  %s", s.file, terminal.Count(len(bad), "machine"), bad).
			WithHint("take those rows out; or, if you do mean the new machines, save the file again or give their identities")
	}
	return err
}

// problemsOf pairs each pick with its doubt, if it has one.
func problemsOf(picks []pick, doubts []string) (bad problems) {
	for i, doubt := range doubts {
		if doubt != "" {
			bad.add(picks[i].line, "%s", doubt)
		}
	}
	return bad
}

// findAgain is find after a revocation. An address or old key that means nothing now keeps its meaning.
func (a *app) findAgain(client *control.Client, s *selection) ([]control.Machine, error) {
	now, err := a.lookUp(client, s)
	if err != nil {
		return nil, err
	}
	for text, r := range now {
		if r.Machine != nil {
			s.meant[text] = r
		}
	}
	return s.machines()
}

func (a *app) lookUp(client *control.Client, s *selection) (meanings, error) {
	texts := s.texts()
	resolutions, err := call(a, client, control.ResolveRoute, texts)
	meant := make(meanings, len(texts))
	for i, r := range resolutions {
		meant[texts[i]] = r
	}
	return meant, err
}

func (s *selection) machines() ([]control.Machine, error) {
	var machines []control.Machine
	var bad problems
	s.picks = nil
	if s.table != nil {
		machines = s.inTable(s.meant, &bad)
	}
	for _, text := range s.arguments {
		if r := s.meant[text]; r.Machine == nil {
			bad.add(0, "%s", r.Problem)
		} else {
			machines, s.picks = append(machines, *r.Machine), append(s.picks, pick{0, text, r.Machine, false})
		}
	}
	if len(bad) > 0 && s.table != nil {
		return nil, bad.in(s.file)
	} else if len(bad) > 0 {
		return nil, control.Errorf(control.NotFound, "%s", bad).WithHint("`meshlock list --name 'part*'` searches")
	}
	seen := map[trust.PublicKey]bool{}
	return slices.DeleteFunc(machines, func(m control.Machine) (repeated bool) {
		repeated, seen[m.Identity] = seen[m.Identity], true
		return repeated
	}), nil
}

// texts returns all that has to be looked up.
func (s *selection) texts() []string {
	if s.table == nil {
		return s.arguments
	}
	texts := []string{}
	for _, row := range slices.Concat(s.table.Titles, s.table.Rows) {
		columns := filled(row, s.keys)
		if len(columns) == 0 || row.Line < s.table.HeadingLine {
			columns = append(columns, filled(row, s.names)...)
		}
		for _, column := range columns {
			text := row.Get(column)
			if untidy := row.Untidy(column); untidy != "" {
				texts = append(texts, untidy)
			}
			if texts = append(texts, text); len(s.names) > 1 && withoutDomain(text) != text {
				texts = append(texts, withoutDomain(text))
			}
		}
	}
	return texts
}

// withoutDomain cuts a DNS name down to its host. An IP address stays whole.
func withoutDomain(text string) string {
	if _, err := netip.ParseAddr(text); err == nil {
		return text
	}
	host, _, _ := strings.Cut(text, ".")
	return cmp.Or(host, text)
}

func filled(row sheet.Row, columns []string) []string {
	return slices.DeleteFunc(slices.Clone(columns), func(column string) bool { return row.Get(column) == "" })
}

func (s *selection) inTable(meant meanings, bad *problems) (machines []control.Machine) {
	for _, title := range s.table.Titles {
		for _, column := range slices.Concat(s.keys, s.names) {
			if m := meant[title.Get(column)].Machine; m != nil {
				bad.add(title.Line, "it names %s, but is above the heading on line %d", m.Name, s.table.HeadingLine)
				break
			}
		}
	}
	// A second column of names may be the one that is meant. Only a host can be something else, if it names no machine.
	names := slices.DeleteFunc(slices.Clone(s.names), func(column string) bool {
		return column != s.names[0] && column == "host" && !slices.ContainsFunc(s.table.Rows, func(row sheet.Row) bool {
			return meant[row.Get(column)].Machine != nil || meant[withoutDomain(row.Get(column))].Machine != nil
		})
	})
	for _, row := range s.table.Rows {
		if m := s.inRow(row, names, meant, bad); m != nil {
			machines = append(machines, *m)
		}
	}
	return machines
}

// inRow returns the machine that all of a row's keys mean, or else all of its names.
func (s *selection) inRow(row sheet.Row, names []string, meant meanings, bad *problems) *control.Machine {
	name, columns := "", filled(row, s.keys)
	if len(names) > 0 {
		name = row.Get(names[0])
	}
	keyed := len(columns) > 0
	if !keyed {
		columns = filled(row, names)
	}
	switch {
	case row.Problem != "":
		bad.add(row.Line, "%s", row.Problem)
		return nil
	case len(columns) == 0:
		bad.add(row.Line, "it names no machine")
		return nil
	case !keyed && name == "":
		bad.add(row.Line, "its %s is blank, and its %s does not stand in for that", names[0], columns[0])
		return nil
	}
	first, text := columns[0], row.Get(columns[0])
	if untidy := row.Untidy(columns[0]); untidy != "" && meant[untidy].Machine != nil {
		if meant[text].Machine != nil && !meant.agree(text, untidy) {
			bad.add(row.Line, "it could be %q or %q, which differ only invisibly; give the identity", untidy, text)
			return nil
		}
		columns, text = columns[1:], untidy
	}
	m := meant[text].Machine
	rival := slices.IndexFunc(columns, func(column string) bool { return !meant.agree(text, row.Get(column)) })
	switch {
	case rival >= 0:
		bad.add(row.Line, "its %s is %q, but its %s is %q; rename the column that does not mean the machine",
			first, text, columns[rival], row.Get(columns[rival]))
	case m == nil:
		bad.add(row.Line, "%s", meant[text].Problem)
	case keyed && sameName(text, m.Name) && !proposal.NamesKey(text, m.Identity):
		bad.add(row.Line, "its %s, %q, is not a key", first, text)
	case keyed && name != "" && !cellNames(row, names[0], m.Name):
		bad.add(row.Line, "that key belongs to %q, not %q", m.Name, name)
	case row.Get("depot") != "" && !cellNames(row, "depot", m.Depot) && !unknownDepot(row.Get("depot"), m):
		bad.add(row.Line, "%s is in depot %q, not %q", m.Name, m.Depot, row.Get("depot"))
	default:
		s.picks = append(s.picks, pick{row.Line, text, m, keyed})
		return m
	}
	return nil
}

// agree reports whether other means what text does. It may add a DNS domain.
func (meant meanings) agree(text, other string) bool {
	if x, y := meant[text].Machine, meant[other].Machine; y != nil {
		return x != nil && x.Identity == y.Identity
	}
	return strings.HasPrefix(trust.FoldName(other)+".", trust.FoldName(text)+".")
}

func cellNames(row sheet.Row, column, name string) bool {
	return sameName(row.Get(column), name) || sameName(row.Untidy(column), name)
}

// unknownDepot reports whether the log has only the short form of a depot's name for a machine, and that fits.
func unknownDepot(depot string, m *control.Machine) bool {
	return m.Target().StandsIn() && m.Depot == trust.UnknownDepot(trust.DepotOf(depot))
}

func sameName(given, actual string) bool {
	return trust.FoldName(composed(given)) == trust.FoldName(composed(actual))
}

func targetsOf(machines []control.Machine) []trust.Target {
	targets := make([]trust.Target, len(machines))
	for i := range machines {
		targets[i] = machines[i].Target()
	}
	return targets
}
