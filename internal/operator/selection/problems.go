package selection

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// Problems collects everything that is wrong with an input, to report at once.
type Problems []problem

type problem struct {
	// line is 0 for an argument.
	line int
	text string
}

// Add notes a problem on a line of a file, or with an argument if the line is 0.
func (p *Problems) Add(line int, format string, args ...any) {
	*p = append(*p, problem{line, terminal.Escape(fmt.Sprintf(format, args...))})
}

func (p Problems) String() string {
	slices.SortStableFunc(p, func(x, y problem) int { return x.line - y.line })
	texts := make([]string, len(p))
	for i, one := range p {
		if texts[i] = one.text; one.line > 0 {
			texts[i] = fmt.Sprintf("line %d: %s", one.line, one.text)
		}
	}
	return strings.Join(texts, "\n  ")
}

// In returns the error for the file that has the problems, or nil if there are none.
func (p Problems) In(file string) error {
	if len(p) == 0 {
		return nil
	}
	return control.Errorf(control.Invalid, "%s has %s; nothing was changed:\n  %s", file, terminal.Count(len(p), "bad row"), p)
}
