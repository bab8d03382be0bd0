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

// revokedRows are the rows that `show` adds for a revoked machine.
func revokedRows(table terminal.Table, r *control.Revoked) {
	if r == nil {
		return
	}
	table.Row("when", r.Time.Format(time.RFC3339)+", by the coordinator's clock")
	if r.Note != nil {
		table.Row("why", fmt.Sprintf("%s (noted by %s at height %d)", r.Note, r.Note.Signer, r.Note.Height))
	}
}

// revokedCells are the last six cells of a machine in a CSV file.
func revokedCells(r *control.Revoked) []string {
	if r == nil {
		return make([]string, 6)
	}
	note := cmp.Or(r.Note, new(control.Note))
	// A raw line break would begin a row, and so a formula, for a spreadsheet that splits at semicolons.
	return []string{strconv.FormatUint(r.Height, 10), r.Time.Format(time.RFC3339), strings.Join(r.By, ", "),
		terminal.Escape(note.PermitLabel), terminal.Escape(note.Actor), terminal.Escape(note.Reason)}
}
