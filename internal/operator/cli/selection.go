package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/sheet"
)

const machinesCSVHelp = `A CSV file needs a heading row with a column called name, machine, hostname,
identity or key; ` + "`meshlock list --csv`" + ` writes one. If two columns could give the
machine, --column says which does. A depot column must match. Every bad row is
named before anything is done.`

const identitiesHelp = `Give each machine by its whole identity, which ` + "`meshlock status`" + ` prints on the
machine itself. A thief can give a machine of his own any name or node key.`

// A machineFile is the flags that give machines in a CSV file.
type machineFile struct{ path, column string }

func (f *machineFile) bind(cmd *cobra.Command, flag, usage string) {
	cmd.Flags().StringVar(&f.path, flag, "", usage)
	cmd.Flags().StringVar(&f.column, "column", "", "with --"+flag+", the `heading` of the one column that gives the machines")
}

func (f machineFile) given() bool { return f != machineFile{} }

func (a *app) readSelection(names []string, file machineFile, otherColumns ...string) (*selection.Selection, error) {
	switch {
	case file.path == "" && file.column != "":
		return nil, invalid("--column goes with a CSV file")
	case (len(names) == 0) == (file.path == ""):
		return nil, invalid("give either machines or a CSV file of them")
	case file.path == "":
		return selection.Of(names...), nil
	}
	return selection.InFile(file.path, file.column, func(columns []string) (*sheet.Table, error) {
		return a.readSheet(file.path, columns, slices.Concat([]string{"depot"}, otherColumns)...)
	})
}

// findIdentities finds the machines that a command is to vouch for, each of which must be given by its whole identity.
func (a *app) findIdentities(client *control.Client, chosen *selection.Selection) ([]control.Machine, error) {
	machines, err := a.service(client).Find(a.ctx, chosen)
	if err != nil {
		return nil, err
	}
	return machines, chosen.RequireIdentities()
}
