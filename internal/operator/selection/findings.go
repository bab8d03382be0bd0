package selection

import (
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
)

// A Finding is the machine of one argument or row, for a command that reads more of the row.
type Finding struct {
	Machine *control.Machine
	// Row is zero for an argument.
	Row sheet.Row
	// Replaces says that the same text may once have meant another machine.
	Replaces bool
}

// HasColumn reports whether the selection is a file with any of some columns.
func (s *Selection) HasColumn(columns ...string) bool {
	return s.table != nil && len(s.table.Has(columns...)) > 0
}

// Findings follows a call of Machines that has succeeded.
func (s *Selection) Findings() []Finding {
	findings := make([]Finding, len(s.picks))
	for i, p := range s.picks {
		meaning := s.meant[p.text]
		findings[i] = Finding{Machine: p.machine, Replaces: meaning.Predecessor != nil || meaning.Doubt != ""}
		if s.table != nil {
			findings[i].Row = s.table.Rows[i]
		}
	}
	return findings
}
