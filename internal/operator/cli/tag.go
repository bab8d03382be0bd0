package cli

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/sheet"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupMachines, (*app).tagCommand) }

// tagColumns are the headings under which a CSV file may have tags.
var tagColumns = []string{"tags", "tag"}

// splitTags reads a list of tags as people type it, and returns them sorted.
func splitTags(texts ...string) []string {
	separator := func(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) }
	return slices.Compact(slices.Sorted(strings.FieldsFuncSeq(trust.FoldName(strings.Join(texts, ",")), separator)))
}

func tagsInRow(row sheet.Row) []string {
	return splitTags(row.Get(tagColumns[0]), row.Get(tagColumns[1]))
}

func tagsText(tags []string) string { return cmp.Or(strings.Join(tags, ", "), "no tags") }

// tagList is a flag that may be repeated, and may hold several tags.
type tagList []string

func (l *tagList) Type() string   { return "tags" }
func (l *tagList) String() string { return strings.Join(*l, ",") }

func (l *tagList) Set(text string) error {
	if len(splitTags(text)) == 0 {
		return invalid("it names no tag")
	}
	*l = splitTags(append(*l, text)...)
	return nil
}

// definedTags returns a function that says why some tags are not the network's, if so. A quorum confirms the head first.
func (a *app) definedTags() (check func([]string) error, exist bool, _ error) {
	if err := a.catchUp(); err != nil {
		return nil, false, err
	}
	file, err := call(a, a.signer(), control.RulesRoute, control.None{})
	if err != nil {
		return nil, false, err
	}
	var defined trust.Settings
	for name := range file.Tags {
		defined.Tags = append(defined.Tags, trust.Tag{Name: name})
	}
	return func(tags []string) error {
		_, err := defined.FindTags(tags)
		return err
	}, len(file.Tags) > 0, nil
}

// A tagEdit is the flags of `meshlock tag`. The zero value takes each machine's tags from its row.
type tagEdit struct {
	add, remove, set tagList
	clear            bool
}

func (e *tagEdit) given() bool { return e.clear || len(e.add)+len(e.remove)+len(e.set) > 0 }

func (e *tagEdit) apply(held []string) []string {
	if e.clear || len(e.set) > 0 {
		return e.set
	}
	return slices.DeleteFunc(splitTags(slices.Concat(held, e.add)...), func(tag string) bool { return slices.Contains(e.remove, tag) })
}

// A tagChange is a machine as it is, and the tags that it is to have.
type tagChange struct {
	Machine control.Machine `json:"machine"`
	Tags    []string        `json:"tags"`
}

type tagResult struct {
	Changes []tagChange      `json:"changes"`
	Receipt *control.Receipt `json:"receipt,omitempty"`
}

func (a *app) tagCommand() *cobra.Command {
	var edit tagEdit
	var file machineFile
	cmd := &cobra.Command{
		Use:   "tag MACHINE... | --csv FILE",
		Short: "Change machines' tags, by which access rules select them (on a signer)",
		Long: `Change machines' tags. Run it on a signer. On its own, a signer can give only the
tags for which the rules file lists it. Each machine that it changes uses one unit
of its budget, and the last half of the budget is reserved for revocations. Any
other change becomes a proposal for other signers to approve.

With --csv and no other flag, each machine gets exactly the tags in the file's
"tags" column. An empty cell removes all of a machine's tags.

` + machinesCSVHelp,
		Example: "  meshlock tag till-7 --add scanner\n  meshlock list --name 'till-*' --csv | meshlock tag --csv - --set till --yes\n  meshlock tag --csv fleet.csv",
		RunE: a.run(func(args []string) error {
			if !edit.given() && !file.given() {
				return invalid("give --add, --remove, --set or --clear, or a CSV file with a column called tags")
			}
			changes, err := a.planTags(args, file, &edit)
			if err != nil {
				return err
			}
			return a.changeTags(changes)
		}),
	}
	flags := cmd.Flags()
	flags.Var(&edit.add, "add", "give them these `tags` too")
	flags.Var(&edit.remove, "remove", "take these `tags` from them")
	flags.Var(&edit.set, "set", "give them exactly these `tags`")
	flags.BoolVar(&edit.clear, "clear", false, "take all tags from them")
	cmd.MarkFlagsMutuallyExclusive("set", "clear", "add")
	cmd.MarkFlagsMutuallyExclusive("set", "clear", "remove")
	file.bind(cmd, "csv", "read the machines from this `file`")
	return a.withDryRun(cmd)
}

// planTags returns the machines whose tags would change. It names every bad row before it returns any.
func (a *app) planTags(names []string, file machineFile, edit *tagEdit) ([]tagChange, error) {
	chosen, err := a.readSelection(names, file, tagColumns...)
	if err != nil {
		return nil, err
	} else if !edit.given() && !chosen.HasColumn(tagColumns...) {
		return nil, invalid("%s has no column called tags", file.path).WithHint("add one, or give --add, --remove, --set or --clear")
	}
	check, _, err := a.definedTags()
	if err != nil {
		return nil, err
	} else if err := cmp.Or(check(edit.add), check(edit.remove), check(edit.set)); err != nil {
		return nil, invalid("%v", err).WithHint("`meshlock rules show` lists the tags")
	}
	if _, err := a.service(a.signer()).Find(a.ctx, chosen); err != nil {
		return nil, err
	}
	changes, bad := edit.changes(chosen, check, a.yes)
	if len(bad) > 0 && file.path == "" {
		return nil, control.Errorf(control.Refused, "nothing was changed: %s", bad)
	}
	return changes, bad.In(file.path)
}

func (e *tagEdit) changes(chosen *selection.Selection, check func([]string) error, unattended bool) (changes []tagChange, bad selection.Problems) {
	changes = []tagChange{}
	seen := map[trust.PublicKey][]string{}
	for _, found := range chosen.Findings() {
		m, tags := found.Machine, tagsInRow(found.Row)
		if e.given() {
			tags = e.apply(m.Tags)
		}
		earlier, repeated := seen[m.Identity]
		seen[m.Identity] = tags
		switch err := check(tags); {
		case err != nil:
			bad.Add(found.Row.Line, "%v", err)
		case repeated && !slices.Equal(earlier, tags):
			bad.Add(found.Row.Line, "%s has other tags on an earlier line", m.Name)
		case m.Gone():
			bad.Add(found.Row.Line, "%s has gone: %s", m.Name, m.Reason)
		case repeated || slices.Equal(m.Tags, tags):
		case found.Replaces && unattended: // the command may be a repeat that was meant for the earlier machine
			bad.Add(found.Row.Line, "%s replaces a machine that was revoked; give its identity, %s", m.Name, m.Identity)
		default:
			changes = append(changes, tagChange{*m, append([]string{}, tags...)})
		}
	}
	return changes, bad
}

func (a *app) changeTags(changes []tagChange) error {
	result := tagResult{Changes: changes}
	if len(changes) == 0 {
		if err := a.awaitSaved(); err != nil {
			return err
		}
		return a.print(result, func() { a.say("They have those tags already; there is nothing to do.") })
	}
	wanted := make([]control.Tagging, min(len(changes), trust.MaxRetags))
	for i := range wanted {
		wanted[i] = control.Tagging{Machine: changes[i].Machine.Target(), Tags: changes[i].Tags}
	}
	if _, err := call(a, a.signer(), control.PlanRetagRoute, wanted); control.Is(err, control.NeedsApprovals) {
		a.note("This takes approvals%s.", strings.TrimPrefix(err.Error(), trust.ErrTooFewApprovals.Error()))
		return a.proposeTags(wanted, len(changes)-len(wanted))
	} else if err != nil {
		return err
	}
	list := func(line func(string, ...any)) {
		for _, c := range changes {
			line("  %s in %s (%s): %s, in place of %s", c.Machine.Name, c.Machine.Depot, c.Machine.MeshIP, tagsText(c.Tags), tagsText(c.Machine.Tags))
		}
	}
	count := terminal.Count(len(changes), "machine")
	if a.dryRun {
		return a.print(result, func() {
			a.say("Would change the tags of %s:", count)
			list(a.say)
		})
	}
	list(a.note)
	if err := a.confirm("Change the tags of %s?", count); err != nil {
		return err
	}
	receipt, err := call(a, a.signer(), control.RetagRoute, wanted)
	if err != nil {
		return err
	}
	result.Receipt = &receipt
	return a.print(result, func() { a.say("Changed the tags of %s at height %d.", count, receipt.Height) })
}

// proposeTags never reports success while machines are left for another proposal.
func (a *app) proposeTags(wanted []control.Tagging, left int) error {
	if left > 0 {
		a.note("One proposal holds %d machines. Once it is sealed, repeat this command for the other %d.", len(wanted), left)
	}
	err := a.propose(control.Draft{Edit: control.Edit{Tags: wanted}})
	if err == nil && left > 0 && !a.dryRun {
		return control.Errorf(control.NeedsApprovals, "the tags of %s are not changed yet", terminal.Count(left, "machine")).WithHint("repeat the command")
	}
	return err
}
