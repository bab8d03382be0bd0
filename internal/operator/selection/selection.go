// Package selection turns the machines that an operator gave, as arguments or in a spreadsheet, into machines of the log.
//
// A Selection lists the Texts that must be looked up, Learns what a node made of them, and then gives its Machines.
// It gives all or none: every text that is unknown, ambiguous or at odds with its row is reported at once.
// The package makes no call itself.
package selection

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
)

// NameColumns are the headings under which a file may have machines' names. Tailscale's export of devices has the last.
var NameColumns = []string{"name", "machine", "hostname", "machine name", "host", "device name"}

var keyColumns = []string{"identity", "key"}

// A Selection is some machines as an operator gave them: as arguments, or in a file.
type Selection struct {
	// Outdated, unless it is nil, reports whether an earlier run has changed the name or depot that a row gives for its machine.
	Outdated func(sheet.Row, *control.Machine) bool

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
	// row is empty for an argument.
	row     sheet.Row
	text    string
	machine *control.Machine
}

// Composed gives a name one spelling, since systems type accents in two ways.
func Composed(name string) string { return norm.NFC.String(name) }

// Of selects machines by their names, mesh addresses or keys.
func Of(texts ...string) *Selection { return &Selection{arguments: slices.Clone(texts)} }

// InFile selects the machines of a spreadsheet. Column names the one that gives them, unless it is empty.
// Read must return the table whose heading has one of the columns that it is given.
func InFile(file, column string, read func(columns []string) (*sheet.Table, error)) (_ *Selection, err error) {
	s := &Selection{file: file}
	keys, others := keyColumns, NameColumns
	if chosen := sheet.Heading(column); slices.Contains(keyColumns, chosen) {
		keys, others = []string{chosen}, nil
	} else if chosen != "" {
		keys, others = nil, []string{chosen}
	}
	if s.table, err = read(slices.Concat(others, keys)); err != nil {
		return nil, err
	}
	if s.keyColumn, err = s.soleColumn(keys); err != nil {
		return nil, err
	}
	s.nameColumn, err = s.soleColumn(others)
	return s, err
}

// soleColumn returns the one candidate that the table has, or "" if it has none.
func (s *Selection) soleColumn(candidates []string) (string, error) {
	switch found := s.table.Has(candidates...); len(found) {
	case 0:
		return "", nil
	case 1:
		return found[0], nil
	default:
		return "", control.Errorf(control.Invalid, "%s has columns called %s, and each could give the machine; nothing was changed", s.file, strings.Join(found, " and ")).
			WithHint("say which does, as in --column %q", cmp.Or(s.keyColumn, found[len(found)-1]))
	}
}

// meanings are what the log makes of each text in a selection.
type meanings map[string]control.Resolution

// Learn takes a node's answers for the Texts, in their order, and forgets any earlier ones.
func (s *Selection) Learn(resolutions []control.Resolution) {
	texts := s.Texts()
	s.meant = make(meanings, len(texts))
	for i, r := range resolutions {
		s.meant[texts[i]] = r
	}
}

// Update is Learn, except that a text which means no machine now keeps its earlier meaning.
func (s *Selection) Update(resolutions []control.Resolution) {
	texts := s.Texts()
	for i, r := range resolutions {
		if r.Machine != nil {
			s.meant[texts[i]] = r
		}
	}
}

// Early reports whether a mesh address may yet turn out to be a current machine's.
func (s *Selection) Early() bool {
	for _, r := range s.meant {
		if r.Early && (r.Machine == nil || r.Machine.Gone()) {
			return true
		}
	}
	return false
}

// Meaning returns what was learnt of one of the arguments, and the spelling by which the log knows it.
func (s *Selection) Meaning(argument string) (spelling string, _ control.Resolution) {
	spelling, err := s.spelling(argument, Composed(argument))
	if err != nil {
		return argument, control.Resolution{Problem: err.Error(), Ambiguous: true}
	}
	return spelling, s.meant[spelling]
}

// RequireIdentities follows Machines in a command that vouches for them, and so takes nothing that a thief could copy.
func (s *Selection) RequireIdentities() error {
	var bad Problems
	for _, p := range s.picks {
		if !strings.EqualFold(p.text, p.machine.Identity.String()) {
			bad.Add(p.row.Line, "%q is not a whole identity", p.text)
		}
	}
	if len(bad) == 0 {
		return nil
	}
	return control.Errorf(control.Refused, "only an identity tells a machine from a thief's; nothing was changed:\n  %s", bad).
		WithHint("give the identity that `meshlock status` prints on the machine itself (in a file, in a column called identity)")
}

// An Action is how a refusal speaks of a command.
type Action struct{ Command, Verb, Done string }

// ActionOf returns that of the command for an act.
func ActionOf(act control.Act) Action { return Action{act.String(), act.String(), act.Done()} }

// Doubts refuses a text that may have been meant for another machine than it led to.
// If a person attends, replacements give a warning instead.
func (s *Selection) Doubts(action Action, attended bool) (warning string, _ error) {
	var lost, replaced Problems
	var identities []string
	for _, p := range s.picks {
		meaning := s.meant[p.text]
		if meaning.Doubt != "" {
			lost.Add(p.row.Line, "%s", meaning.Doubt)
		}
		if earlier := meaning.Predecessor; earlier != nil && !p.machine.Gone() {
			which := fmt.Sprintf("admitted at height %d", p.machine.Admitted)
			if p.machine.Target().StandsIn() {
				which = fmt.Sprintf("the unknown machine at %s", p.machine.MeshIP)
			}
			before := "a machine in another depot" // which is all that a permit for some depots is told
			if earlier.Identity != (trust.PublicKey{}) {
				before = fmt.Sprintf("identity %s (%s)", earlier.Identity, earlier.Reason)
			}
			replaced.Add(p.row.Line, "%q is now identity %s, %s; before that it was %s", p.text, p.machine.Identity, which, before)
			identities = append(identities, p.machine.Identity.String())
		} else if meaning.LostPredecessor && !p.machine.Gone() {
			replaced.Add(p.row.Line, "%q is now identity %s; before that it may have been a machine that went in lost blocks", p.text, p.machine.Identity)
			identities = append(identities, p.machine.Identity.String())
		}
	}
	switch {
	case len(lost) > 0:
		return "", control.Errorf(control.Refused, "nothing was %s: %s", action.Done, lost).
			WithHint("give a mesh address from `meshlock list --state unknown`, or the identity of the one that has gone")
	case len(replaced) > 0 && action == ActionOf(control.Reinstate):
		return "", control.Errorf(control.Refused, "nothing was reinstated, since other machines have taken these names or addresses:\n  %s", replaced).
			WithHint("to have an earlier machine back, revoke the present one, and then give the earlier one's identity")
	case len(replaced) > 0 && !attended:
		return "", control.Errorf(control.Refused, "this may be a repeat that would %s a replacement; nothing was %s:\n  %s", action.Verb, action.Done, replaced).
			WithHint("leave those out; if you do mean the present holders, also run `meshlock %s --yes %s`", action.Command, strings.Join(identities, " "))
	case len(replaced) > 0:
		return fmt.Sprintf("These replace machines that were revoked:\n  %s", replaced), nil
	}
	return "", nil
}

// Machines returns those that the selection means, once each. If any is in doubt it returns none.
func (s *Selection) Machines() ([]control.Machine, error) {
	var machines []control.Machine
	var bad Problems
	s.picks = nil
	if s.table != nil {
		machines = s.inTable(&bad)
	}
	for _, exact := range s.arguments {
		if text, r := s.Meaning(exact); r.Machine == nil {
			bad.Add(0, "%s", r.Problem)
		} else {
			machines, s.picks = append(machines, *r.Machine), append(s.picks, pick{sheet.Row{}, text, r.Machine})
		}
	}
	if len(bad) > 0 && s.table != nil {
		return nil, bad.In(s.file)
	} else if len(bad) > 0 {
		return nil, control.Errorf(control.NotFound, "%s", bad).WithHint("`meshlock list --name 'part*'` searches")
	}
	seen := map[trust.PublicKey]bool{}
	return slices.DeleteFunc(machines, func(m control.Machine) (repeated bool) {
		repeated, seen[m.Identity] = seen[m.Identity], true
		return repeated
	}), nil
}

// Rows follows Machines. It gives each argument's or row's machine, even one that is repeated. An argument has an empty row.
func (s *Selection) Rows() iter.Seq2[sheet.Row, *control.Machine] {
	return func(yield func(sheet.Row, *control.Machine) bool) {
		for _, p := range s.picks {
			if !yield(p.row, p.machine) {
				return
			}
		}
	}
}

// HasColumn reports whether the selection is a file with one of some columns.
func (s *Selection) HasColumn(columns ...string) bool {
	return s.table != nil && len(s.table.Has(columns...)) > 0
}

// Texts returns all that has to be looked up.
func (s *Selection) Texts() []string {
	texts := []string{}
	if s.table == nil {
		for _, exact := range s.arguments {
			texts = append(texts, slices.Compact([]string{Composed(exact), exact})...)
		}
		return texts
	}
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
func (s *Selection) columnOf(row sheet.Row) string {
	if row.Get(s.keyColumn) != "" {
		return s.keyColumn
	}
	return s.nameColumn
}

func (s *Selection) inTable(bad *Problems) (machines []control.Machine) {
	for _, title := range s.table.Titles {
		if m := cmp.Or(s.meant[title.Get(s.keyColumn)].Machine, s.meant[title.Get(s.nameColumn)].Machine); m != nil {
			bad.Add(title.Line, "it names %s, but is above the heading on line %d", m.Name, s.table.HeadingLine)
		}
	}
	for _, row := range s.table.Rows {
		if found, err := s.inRow(row); err != nil {
			bad.Add(row.Line, "%v", err)
		} else {
			machines, s.picks = append(machines, *found.machine), append(s.picks, found)
		}
	}
	return machines
}

// inRow finds a row's machine, and checks the row's other cells against it.
func (s *Selection) inRow(row sheet.Row) (pick, error) {
	if row.Problem != "" {
		return pick{}, errors.New(row.Problem)
	}
	column := s.columnOf(row)
	text, untidy := row.Get(column), row.Untidy(column)
	if text == "" {
		return pick{}, errors.New("it names no machine")
	}
	text, err := s.spelling(untidy, text)
	if err != nil {
		return pick{}, err
	}
	m, keyed, name, depot := s.meant[text].Machine, column == s.keyColumn, row.Get(s.nameColumn), row.Get("depot")
	switch {
	case m == nil:
		return pick{}, errors.New(s.meant[text].Problem)
	case keyed && sameName(text, m.Name) && !proposal.NamesKey(text, m.Identity):
		return pick{}, fmt.Errorf("its %s, %q, is not a key", column, text)
	case s.Outdated != nil && s.Outdated(row, m):
	case keyed && name != "" && !cellNames(row, s.nameColumn, m.Name):
		return pick{}, fmt.Errorf("that key belongs to %q, not %q", m.Name, name)
	case depot != "" && !cellNames(row, "depot", m.Depot) && !unknownDepot(depot, m):
		return pick{}, fmt.Errorf("%s is in depot %q, not %q", m.Name, m.Depot, depot)
	}
	return pick{row, text, m}, nil
}

// spelling chooses between a text as it was given and its tidy form, since the log may have a name in either.
func (s *Selection) spelling(exact, tidy string) (string, error) {
	switch named, alike := s.meant[exact].Machine, s.meant[tidy].Machine; {
	case named == nil:
		return tidy, nil
	case alike != nil && alike.Identity != named.Identity:
		return "", fmt.Errorf("it could be %+q (identity %s) or %+q (identity %s), which differ only invisibly; give the identity", exact, named.Identity, tidy, alike.Identity)
	}
	return exact, nil
}

func cellNames(row sheet.Row, column, name string) bool {
	return sameName(row.Get(column), name) || sameName(row.Untidy(column), name)
}

// unknownDepot reports whether the log has only the short form of a depot's name for a machine, and that fits.
func unknownDepot(depot string, m *control.Machine) bool {
	return m.Target().StandsIn() && m.Depot == trust.UnknownDepot(trust.DepotOf(depot))
}

func sameName(given, actual string) bool {
	return trust.FoldName(Composed(given)) == trust.FoldName(Composed(actual))
}
