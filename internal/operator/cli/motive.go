package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

func motiveFlags(cmd *cobra.Command, motive *control.Motive) {
	cmd.Flags().StringVar(&motive.Reason, "reason", "", "why, such as a ticket's number; it is signed into the log, which every member can read")
	cmd.Flags().StringVar(&motive.Actor, "actor", "", "for whom, such as a user's name; it is signed into the log too")
}

// decisionRows are those that `show` adds for a machine that is revoked or suspended, or has been reinstated.
func decisionRows(table terminal.Table, m *control.Machine) {
	decision := m.Revoked
	suspended := m.Suspended != nil && !m.Revoking()
	if suspended && m.Suspended.Height > 0 {
		decision = &m.Suspended.Decision
	}
	if decision != nil {
		table.Row("when", decision.Time.Format(time.RFC3339)+", by the coordinator's clock")
		if note := decision.Note; note != nil {
			table.Row("why", fmt.Sprintf("%s (%s)", note, note.Noted()))
		}
	}
	if suspended {
		table.Row("resume", m.HowToResume())
	}
	for _, r := range m.Returns {
		table.Row("earlier", "revoked "+r.Revoked.Describe())
		table.Row("", "reinstated "+r.Reinstated.Describe())
	}
}

// revokedCells are six cells of a machine in a CSV file.
func revokedCells(r *control.Decision) []string {
	if r == nil {
		return make([]string, 6)
	}
	note := cmp.Or(r.Note, new(control.Note))
	// A raw line break would begin a row, and so a formula, for a spreadsheet that splits at semicolons.
	return []string{strconv.FormatUint(r.Height, 10), r.Time.Format(time.RFC3339), strings.Join(r.By, ", "),
		terminal.Escape(note.PermitLabel), terminal.Escape(note.Actor), terminal.Escape(note.Reason)}
}
