package cli

import (
	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/sheet"
)

const machinesCSVHelp = `A CSV file needs a heading row with a column called name, machine, hostname,
identity or key. ` + "`meshlock list --csv`" + ` writes such a file. If two columns could name
the machine, choose one with --column. If the file has a depot column, it must match
each machine's depot. The command reports every bad row before it changes anything.`

const identitiesHelp = `Give each machine's whole identity, which ` + "`meshlock status`" + ` prints on the machine
itself. Names and node keys are not accepted, because a thief can copy them.`

// A machineFile is the flags that give machines in a CSV file.
type machineFile struct{ path, column string }

func (f *machineFile) bind(cmd *cobra.Command, flag, usage string) {
	cmd.Flags().StringVar(&f.path, flag, "", usage)
	cmd.Flags().StringVar(&f.column, "column", "", "with --"+flag+", the `heading` of the one column that gives the machines")
}

func (f machineFile) given() bool { return f != machineFile{} }

func (a *app) readSelection(names []string, file machineFile, moreColumns ...string) (*selection.Selection, error) {
	switch {
	case file.path == "" && file.column != "":
		return nil, invalid("--column goes with a CSV file")
	case (len(names) == 0) == (file.path == ""):
		return nil, invalid("give either machines or a CSV file of them")
	case file.path == "":
		return selection.Of(names...), nil
	}
	return selection.InFile(file.path, file.column, func(columns []string) (*sheet.Table, error) {
		return a.readSheet(file.path, columns, append([]string{"depot"}, moreColumns...)...)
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
