package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupMachines, (*app).tagCommand, (*app).renameCommand, (*app).moveCommand) }

const (
	newNameColumn  = "new name"
	newDepotColumn = "new depot"

	amendHelp = `Run it on a signer. It needs a quorum, and says first who gains and loses access.
One signer may do it alone for the tags that the rules let it give, and spends a
ticket on each machine. Otherwise the command makes proposals for other signers to
approve, and exits with code 7. Machines that are as wanted are passed over.`
)

// An amendOrder is what `tag`, `rename` and `move` share.
type amendOrder struct {
	action    selection.Action
	file      machineFile
	motive    control.Motive
	newDepots []string
	// columns are those of a file that the wishes come from, if flags do not give them. A file may have none of the rivals, which seem to say the same.
	columns, rivals []string
	// wish says what is wanted of the machine of a row. An argument has an empty row.
	wish func(sheet.Row) (control.Wish, error)
}

func (a *app) amendCommand(o *amendOrder, cmd *cobra.Command) *cobra.Command {
	o.file.bind(cmd, "csv", "read the machines from this `file`")
	motiveFlags(cmd, &o.motive)
	return a.withDryRun(cmd)
}

func (a *app) tagCommand() *cobra.Command {
	var add, remove, set []string
	var clearAll bool
	o := &amendOrder{action: selection.Action{Command: "tag", Verb: "retag", Done: "retagged"}}
	cmd := a.amendCommand(o, &cobra.Command{
		Use:   "tag MACHINE... | --csv FILE",
		Short: "Change machines' tags, by which access rules select them (on a signer)",
		Long: "Change machines' tags. Tags that would break a test of the rules are refused.\n\n" + amendHelp + `

With --csv and no other flag, each machine gets exactly the tags in the file's
"tags" column. An empty cell takes all of a machine's tags.

` + machinesCSVHelp,
		Example: "  meshlock tag till-7 --add till\n  meshlock list --name 'till-*' --csv | meshlock tag --csv - --set till --yes\n  meshlock tag --csv fleet.csv",
		RunE: a.run(func(args []string) error {
			wish := control.Wish{Clear: clearAll || len(set) > 0, Add: slices.Concat(add, set), Remove: remove}
			o.wish = func(sheet.Row) (control.Wish, error) { return wish, nil }
			switch {
			case slices.ContainsFunc(add, func(tag string) bool { return slices.Contains(remove, tag) }):
				return invalid("--add and --remove name the same tag")
			case clearAll || len(wish.Add)+len(remove) > 0:
			case o.file.given():
				o.columns, o.rivals = tagColumns, []string{"new tags", "new tag"}
				o.wish = func(row sheet.Row) (control.Wish, error) { return control.Wish{Clear: true, Add: tagsInRow(row)}, nil }
			default:
				return invalid("give --add, --remove, --set or --clear, or a CSV file with a column called tags")
			}
			return a.amend(o, args)
		}),
	})
	tagsFlag(cmd, &add, "add", "give them these `tags` too")
	tagsFlag(cmd, &remove, "remove", "take these `tags` from them")
	tagsFlag(cmd, &set, "set", "give them exactly these `tags`")
	cmd.Flags().BoolVar(&clearAll, "clear", false, "take all tags from them")
	cmd.MarkFlagsMutuallyExclusive("set", "clear", "add")
	cmd.MarkFlagsMutuallyExclusive("set", "clear", "remove")
	return cmd
}

func (a *app) renameCommand() *cobra.Command {
	var tags []string
	o := &amendOrder{action: selection.Action{Command: "rename", Verb: "rename", Done: "renamed"}}
	cmd := a.amendCommand(o, &cobra.Command{
		Use:   "rename MACHINE NEW-NAME | --csv FILE",
		Short: "Give a machine another name (on a signer)",
		Long: `Give a machine another name. It keeps its identity, mesh address and tags. To take
the name of a machine that had tags, a signer must be allowed to give those.

` + amendHelp + "\n\nA CSV file has the names in a column called \"" + newNameColumn + "\".\n" + machinesCSVHelp,
		Example: "  meshlock rename till-7 till-07\n  meshlock rename payroll-new payroll --tag payroll",
		RunE: a.run(func(args []string) error {
			name := ""
			switch {
			case o.file.given():
				o.columns = []string{newNameColumn}
			case len(args) == 2:
				name, args = args[1], args[:1]
			default:
				return invalid("give a machine and its new name, or a CSV file")
			}
			o.wish = func(row sheet.Row) (wish control.Wish, err error) {
				wish.Add = tags
				wish.Name, err = cellOr(name, row, newNameColumn)
				return wish, err
			}
			return a.amend(o, args)
		}),
	})
	tagsFlag(cmd, &tags, "tag", "give it these `tags` too, as for a server that was rebuilt")
	return cmd
}

func (a *app) moveCommand() *cobra.Command {
	var depot string
	o := &amendOrder{action: selection.Action{Command: "move", Verb: "move", Done: "moved"}}
	cmd := a.amendCommand(o, &cobra.Command{
		Use:   "move MACHINE... --to DEPOT | --csv FILE",
		Short: "Move machines to another depot (on a signer)",
		Long: "Move machines to another depot. They keep their identities, names, mesh addresses and tags.\n\n" + amendHelp +
			"\n\nWithout --to, a CSV file has the depots in a column called \"" + newDepotColumn + "\".\n" + machinesCSVHelp,
		Example: "  meshlock move till-7 till-8 --to york\n  meshlock list --depot hull --csv | meshlock move --csv - --to york --yes",
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "to") },
		RunE: a.run(func(args []string) error {
			if depot == "" && !o.file.given() {
				return invalid("give --to, or a CSV file with a column called %s", newDepotColumn)
			} else if depot == "" {
				o.columns = []string{newDepotColumn}
			}
			o.wish = func(row sheet.Row) (wish control.Wish, err error) {
				wish.Depot, err = cellOr(depot, row, newDepotColumn)
				return wish, err
			}
			return a.amend(o, args)
		}),
	})
	cmd.Flags().StringVar(&depot, "to", "", "the `depot` to move them to")
	newDepotFlag(cmd, &o.newDepots)
	return cmd
}

// cellOr returns a name that the command line gives, or else that of a row.
func cellOr(given string, row sheet.Row, column string) (string, error) {
	if text := cmp.Or(given, row.Get(column)); text != "" {
		return composed(text), nil
	}
	return "", fmt.Errorf("the %s is empty", column)
}

func (a *app) amend(o *amendOrder, names []string) error {
	if err := service.CheckMotive(o.motive); err != nil {
		return err
	}
	chosen, err := a.readSelection(names, o.file, slices.Concat(o.columns, o.rivals)...)
	if err != nil {
		return err
	} else if chosen.HasColumn(o.rivals...) {
		return invalid("%s has a column called %s, which is not read", o.file.path, o.rivals[0]).WithHint("put what it says in the column called %s, and delete it", o.columns[0])
	} else if len(o.columns) > 0 && !chosen.HasColumn(o.columns...) {
		return invalid("%s has no column called %s", o.file.path, o.columns[0])
	}
	order := service.AmendOrder{Action: o.action, Machines: chosen, Wish: o.wish, NewDepots: o.newDepots, Motive: o.motive, DryRun: a.dryRun}
	if !a.yes {
		order.Confirm = func(plan *service.Amended) error {
			listChanges(a.note, plan, maxShown)
			return a.confirm("%s %s?", terminal.Capital(o.action.Verb), terminal.Count(len(plan.Changes), "machine"))
		}
	}
	result, err := a.service(a.signer()).Amend(a.ctx, order)
	if err != nil {
		return err
	}
	if a.yes && !a.dryRun && !a.json {
		listChanges(a.note, &result, maxShown)
	}
	return cmp.Or(a.print(result, func() { a.printAmended(o.action, &result) }), pending(result.Proposals...))
}

func listChanges(line func(string, ...any), plan *service.Amended, most int) {
	words := func(l control.Labels) string {
		return fmt.Sprintf("%s in %s (%s)", l.Name, l.Depot, query.TagsText(l.Tags))
	}
	for _, c := range plan.Changes[:min(len(plan.Changes), most)] {
		line("  %s becomes %s", words(c.Before), words(c.After))
	}
	if more := len(plan.Changes) - most; more > 0 {
		line("  and %d more; --dry-run lists them all", more)
	}
	service.ListAccess(line, plan.Access)
}

func (a *app) printAmended(action selection.Action, r *service.Amended) {
	count := terminal.Count(len(r.Changes), "machine")
	switch {
	case len(r.Changes) == 0:
		a.say("That is so already; there is nothing to do.")
	case a.dryRun:
		a.say("Would %s %s:", action.Verb, count)
		listChanges(a.say, r, len(r.Changes))
		if r.WhyApprovals != "" {
			a.say("That takes approvals: %s.", r.WhyApprovals)
		}
	case pending(r.Proposals...) == nil:
		a.say("%s %s at height %d.", terminal.Capital(action.Done), count, r.Height)
	default:
		a.say("This signer may not %s %s alone: %s.", action.Verb, count, r.WhyApprovals)
		for _, proposed := range r.Proposals {
			a.printOutcome(proposed)
		}
	}
}
