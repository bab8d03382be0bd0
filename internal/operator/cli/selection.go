package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
)

const machinesCSVHelp = `A CSV file needs a heading row with a column called name, machine, hostname,
identity or key; ` + "`meshlock list --csv`" + ` writes one. If two columns could give the
machine, --column says which does. A depot column must match. Every bad row is
named before anything is done.`

const identitiesHelp = `Give each machine by its whole identity, which ` + "`meshlock status`" + ` prints on the
machine itself. A thief can give a machine of his own any name or node key.`

var keyColumns = []string{"identity", "key"}

// A machineFile is the flags that give machines in a CSV file.
type machineFile struct{ path, column string }

func (f *machineFile) bind(cmd *cobra.Command, flag, usage string) {
	cmd.Flags().StringVar(&f.path, flag, "", usage)
	cmd.Flags().StringVar(&f.column, "column", "", "with --"+flag+", the `heading` of the one column that gives the machines")
}

func (f machineFile) given() bool { return f != machineFile{} }

// A selection is some machines as an operator gave them: as arguments, or in a file.
type selection struct {
	arguments []string
	file      string
	table     *sheet.Table
	// keyColumn and nameColumn are the table's columns of each kind. One may be empty.
	keyColumn, nameColumn string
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
}

func (a *app) readSelection(names []string, file machineFile) (_ *selection, err error) {
	if file.path == "" && file.column != "" {
		return nil, invalid("--column goes with a CSV file")
	}
	if (len(names) == 0) == (file.path == "") {
		return nil, invalid("give either machines or a CSV file of them")
	}
	s := &selection{file: file.path}
	for _, name := range names {
		s.arguments = append(s.arguments, composed(name))
	}
	if file.path == "" {
		return s, nil
	}
	keys, others := keyColumns, nameColumns
	if chosen := sheet.Heading(file.column); slices.Contains(keyColumns, chosen) {
		keys, others = []string{chosen}, nil
	} else if chosen != "" {
		keys, others = nil, []string{chosen}
	}
	if s.table, err = a.readSheet(file.path, slices.Concat(others, keys), "depot"); err != nil {
		return nil, err
	}
	if s.keyColumn, err = s.soleColumn(keys); err != nil {
		return nil, err
	}
	s.nameColumn, err = s.soleColumn(others)
	return s, err
}

// soleColumn returns the one candidate that the table has, or "" if it has none.
func (s *selection) soleColumn(candidates []string) (string, error) {
	switch found := s.table.Has(candidates...); len(found) {
	case 0:
		return "", nil
	case 1:
		return found[0], nil
	default:
		return "", invalid("%s has columns called %s, and each could give the machine; nothing was changed", s.file, strings.Join(found, " and ")).
			WithHint("say which does, as in --column %q", cmp.Or(s.keyColumn, found[len(found)-1]))
	}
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

// findIdentities is find for a command that vouches for the machines, and so takes nothing that a thief could copy.
func (a *app) findIdentities(client *control.Client, s *selection) ([]control.Machine, error) {
	machines, err := a.find(client, s)
	if err != nil {
		return nil, err
	}
	var bad problems
	for _, p := range s.picks {
		if !strings.EqualFold(p.text, p.machine.Identity.String()) {
			bad.add(p.line, "%q is not a whole identity", p.text)
		}
	}
	if len(bad) > 0 {
		return nil, control.Errorf(control.Refused, "only an identity tells a machine from a thief's; nothing was changed:\n  %s", bad).
			WithHint("give the identity that `meshlock status` prints on the machine itself (in a file, in a column called identity)")
	}
	return machines, nil
}

// refuseDoubtful keeps `revoke` from acting on a text that may have been meant for another machine than it led to.
// A person who is about to be asked is told about replacements instead.
func (a *app) refuseDoubtful(s *selection) error {
	var lost, replaced problems
	var identities []string
	for _, p := range s.picks {
		meaning := s.meant[p.text]
		if meaning.Doubt != "" {
			lost.add(p.line, "%s", meaning.Doubt)
		}
		if earlier := meaning.Predecessor; earlier != nil && !p.machine.Gone() {
			which := fmt.Sprintf("admitted at height %d", p.machine.Admitted)
			if p.machine.Target().StandsIn() {
				which = fmt.Sprintf("the unknown machine at %s", p.machine.MeshIP)
			}
			replaced.add(p.line, "%q is now identity %s, %s; before that it was identity %s (%s)",
				p.text, p.machine.Identity, which, earlier.Identity, earlier.Reason)
			identities = append(identities, p.machine.Identity.String())
		}
	}
	switch {
	case len(lost) > 0:
		return control.Errorf(control.Refused, "nothing was revoked: %s", lost).
			WithHint("give a mesh address from `meshlock list --state unknown`, or the identity of the one that has gone")
	case len(replaced) > 0 && a.yes:
		return control.Errorf(control.Refused, "this may be a repeat that would revoke a replacement; nothing was revoked:\n  %s", replaced).
			WithHint("leave those out; if you do mean the present holders, also run `meshlock revoke --yes %s`", strings.Join(identities, " "))
	case len(replaced) > 0:
		a.note("These replace machines that were revoked:\n  %s", replaced)
	}
	return nil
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
		machines = s.inTable(&bad)
	}
	for _, text := range s.arguments {
		if r := s.meant[text]; r.Machine == nil {
			bad.add(0, "%s", r.Problem)
		} else {
			machines, s.picks = append(machines, *r.Machine), append(s.picks, pick{0, text, r.Machine})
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
		columns := []string{s.columnOf(row)}
		if row.Line < s.table.HeadingLine {
			columns = []string{s.keyColumn, s.nameColumn}
		}
		for _, column := range columns {
			texts = append(texts, row.Get(column), row.Untidy(column))
		}
	}
	return slices.DeleteFunc(texts, func(text string) bool { return text == "" })
}

// columnOf returns the column that gives a row's machine: its key if it has one, and otherwise its name.
func (s *selection) columnOf(row sheet.Row) string {
	if row.Get(s.keyColumn) != "" {
		return s.keyColumn
	}
	return s.nameColumn
}

func (s *selection) inTable(bad *problems) (machines []control.Machine) {
	for _, title := range s.table.Titles {
		if m := cmp.Or(s.meant[title.Get(s.keyColumn)].Machine, s.meant[title.Get(s.nameColumn)].Machine); m != nil {
			bad.add(title.Line, "it names %s, but is above the heading on line %d", m.Name, s.table.HeadingLine)
		}
	}
	for _, row := range s.table.Rows {
		if found, err := s.inRow(row); err != nil {
			bad.add(row.Line, "%v", err)
		} else {
			machines, s.picks = append(machines, *found.machine), append(s.picks, found)
		}
	}
	return machines
}

// inRow finds a row's machine, and checks the row's other cells against it.
func (s *selection) inRow(row sheet.Row) (pick, error) {
	if row.Problem != "" {
		return pick{}, errors.New(row.Problem)
	}
	column := s.columnOf(row)
	text, untidy := row.Get(column), row.Untidy(column)
	if text == "" {
		return pick{}, errors.New("it names no machine")
	}
	if exact := s.meant[untidy].Machine; exact != nil {
		if tidied := s.meant[text].Machine; tidied != nil && tidied.Identity != exact.Identity {
			return pick{}, fmt.Errorf("it could be %q or %q, which differ only invisibly; give the identity", untidy, text)
		}
		text = untidy
	}
	m, keyed, name, depot := s.meant[text].Machine, column == s.keyColumn, row.Get(s.nameColumn), row.Get("depot")
	switch {
	case m == nil:
		return pick{}, errors.New(s.meant[text].Problem)
	case keyed && sameName(text, m.Name) && !proposal.NamesKey(text, m.Identity):
		return pick{}, fmt.Errorf("its %s, %q, is not a key", column, text)
	case keyed && name != "" && !cellNames(row, s.nameColumn, m.Name):
		return pick{}, fmt.Errorf("that key belongs to %q, not %q", m.Name, name)
	case depot != "" && !cellNames(row, "depot", m.Depot) && !unknownDepot(depot, m):
		return pick{}, fmt.Errorf("%s is in depot %q, not %q", m.Name, m.Depot, depot)
	}
	return pick{row.Line, text, m}, nil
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
