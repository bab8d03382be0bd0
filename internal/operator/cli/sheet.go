package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

// nameColumns are the headings under which a file may have machines' names. Tailscale's export of devices has the last.
var nameColumns = []string{"name", "machine", "hostname", "machine name", "host", "device name"}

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

func (a *app) readSheet(path string, names []string, others ...string) (*sheet.Table, error) {
	input := io.NopCloser(a.in)
	if path != "-" {
		var err error
		if input, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	defer input.Close()
	table, err := sheet.Read(input, names, others...)
	if err != nil {
		return nil, invalid("%s: %v", path, err)
	}
	if len(table.Rows) == 0 {
		return nil, invalid("%s has no rows below its heading", path)
	}
	if len(table.Titles) > 0 {
		a.note("In %s the heading is on line %d. Passing over %s above it.", path, table.HeadingLine, terminal.Count(len(table.Titles), "title row"))
	}
	return table, nil
}
