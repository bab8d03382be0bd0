package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

const machinesCSVHelp = `A CSV file needs a heading row with a column called name, machine, hostname,
identity or key; ` + "`meshlock list --csv`" + ` writes one. If it has a depot column, that
must match. Every bad row is named before anything is done.`

// machineColumns name a machine, the most exact first.
var machineColumns = []string{"identity", "key", "name", "machine", "hostname", "machine name", "host"}

// wanted is one machine as an operator gave it.
type wanted struct {
	// line is 0 for an argument.
	line        int
	text        string
	name, depot string
}

// problems collects everything that is wrong with an input, to report at once.
type problems []problem

type problem struct {
	// line is 0 for an argument.
	line int
	text string
}

func (p *problems) add(line int, format string, args ...any) {
	*p = append(*p, problem{line, terminal.Escape(fmt.Sprintf(format, args...))})
}

func (p problems) String() string {
	slices.SortStableFunc(p, func(x, y problem) int { return x.line - y.line })
	texts := make([]string, len(p))
	for i, one := range p {
		if texts[i] = one.text; one.line > 0 {
			texts[i] = fmt.Sprintf("line %d: %s", one.line, one.text)
		}
	}
	return strings.Join(texts, "\n  ")
}

func (p problems) in(file string) error {
	if len(p) == 0 {
		return nil
	}
	return invalid("%s has %s; nothing was changed:\n  %s", file, terminal.Count(len(p), "bad row"), p)
}

func (a *app) readSheet(path string, columns ...string) ([]sheet.Row, error) {
	input := io.NopCloser(a.in)
	if path != "-" {
		var err error
		if input, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	defer input.Close()
	rows, err := sheet.Read(input, columns...)
	if err != nil {
		return nil, invalid("%s: %v", path, err)
	}
	if len(rows) == 0 {
		return nil, invalid("%s has no rows below its heading", path)
	}
	return rows, nil
}

// selectMachines finds the machines given as arguments or in a CSV file, once
// each. If any is unknown it returns none.
func (a *app) selectMachines(client *control.Client, names []string, csvFile string) ([]control.Machine, error) {
	if (len(names) == 0) == (csvFile == "") {
		return nil, invalid("give either machines or a CSV file of them")
	}
	var list []wanted
	var bad problems
	for _, name := range names {
		list = append(list, wanted{text: composed(name)})
	}
	if csvFile != "" {
		rows, err := a.readSheet(csvFile, append(machineColumns, "depot")...)
		if err != nil {
			return nil, err
		}
		list = wantedIn(rows, &bad)
	}
	machines, err := a.resolve(client, list, &bad)
	switch {
	case err != nil:
		return nil, err
	case csvFile != "":
		return machines, bad.in(csvFile)
	case len(bad) > 0:
		return nil, control.Errorf(control.NotFound, "%s", bad).WithHint("`meshlock list --name 'part*'` searches")
	}
	return machines, nil
}

func wantedIn(rows []sheet.Row, bad *problems) []wanted {
	var list []wanted
	for _, row := range rows {
		w := wanted{line: row.Line, text: row.Get(machineColumns...), depot: row.Get("depot")}
		if row.Get(machineColumns[:2]...) != "" {
			w.name = row.Get(machineColumns[2:]...)
		}
		switch {
		case row.Problem != "":
			bad.add(row.Line, "%s", row.Problem)
		case w.text == "":
			bad.add(row.Line, "it names no machine")
		default:
			list = append(list, w)
		}
	}
	return list
}

func (a *app) resolve(client *control.Client, list []wanted, bad *problems) ([]control.Machine, error) {
	texts := make([]string, len(list))
	for i, w := range list {
		texts[i] = w.text
	}
	resolutions, err := call(a, client, control.ResolveRoute, texts)
	if err != nil {
		return nil, err
	}
	var machines []control.Machine
	seen := map[trust.PublicKey]bool{}
	differs := func(given, actual string) bool {
		return given != "" && trust.FoldName(given) != trust.FoldName(composed(actual))
	}
	for i, r := range resolutions {
		switch w, m := list[i], r.Machine; {
		case m == nil:
			bad.add(w.line, "%s", r.Problem)
		case differs(w.name, m.Name):
			bad.add(w.line, "that key belongs to %q, not %q", m.Name, w.name)
		case differs(w.depot, m.Depot):
			bad.add(w.line, "%s is in depot %q, not %q", m.Name, m.Depot, w.depot)
		case !seen[m.Identity]:
			machines, seen[m.Identity] = append(machines, *m), true
		}
	}
	return machines, nil
}

func targetsOf(machines []control.Machine) []trust.Target {
	targets := make([]trust.Target, len(machines))
	for i := range machines {
		targets[i] = machines[i].Target()
	}
	return targets
}
