package cli

import (
	"cmp"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/rules"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupTrust, (*app).rulesCommand) }

func (a *app) rulesCommand() *cobra.Command {
	return a.family(&cobra.Command{
		Use:   "rules",
		Short: "Show, check or change the access rules: which machines may call which",
		Long: `Access rules say which machines may call which, by their tags. They are one file
of JSON with comments:

  {
    "mode": "report",  // blocks nothing; "enforce" is the default
    // Each tag, with the signers that may give it to a machine.
    "tags": {"handheld": ["alice", "bob"], "wms": ["alice"], "payroll": []},
    "rules": [
      {"name": "picking", "from": ["handheld"], "to": ["wms"], "allow": ["tcp:443", "icmp"]},
    ],
    "tests": [{"from": "handheld", "to": "payroll", "deny": ["*"]}],
  }

"a+b" selects the machines that have both tags. "*" is every member in "to", and
every machine with a tag in "from". A rule may be narrowed by "from_depots",
"to_depots" or "same_depot": true. What a test denies is refused whatever the rules say.

A network is open until it enforces rules. From then on, all that they do not allow
is refused. So begin in the mode "report", give out tags with "meshlock tag", and
enforce once "meshlock fleet" shows no traffic that you need. See docs/access.md.`,
	}, (*app).rulesShow, (*app).rulesTags, (*app).rulesCheck, (*app).rulesSet)
}

func (a *app) currentRules() (control.Rules, error) {
	if err := a.requireCurrent(a.ledger()); err != nil {
		return control.Rules{}, err
	}
	return call(a, a.ledger(), control.RulesRoute, control.None{})
}

var modeWords = map[string]string{
	rules.Open.String():    "The network has no access rules, so every member may call every other.",
	rules.Report.String():  "These rules only report. They block nothing.",
	rules.Enforce.String(): "These rules are enforced.",
}

func (a *app) rulesShow() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:     "show",
		Short:   "Print the tags, rules and tests, as a file to edit (on a signer or replica)",
		Example: "  meshlock rules show > rules.jsonc",
		Args:    cobra.NoArgs,
		RunE: a.run(func([]string) error {
			current, err := a.currentRules()
			if err != nil {
				return err
			}
			return a.print(current, func() {
				a.say("%s", strings.TrimSpace(current.File.Text()))
				a.note("%s", modeWords[current.Mode])
			})
		}),
	})
}

func (a *app) rulesTags() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "tags",
		Short: "List the tags, with who may give each and how many machines have it",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			current, err := a.currentRules()
			if err != nil {
				return err
			}
			return a.print(current.Tags, func() {
				table := a.table("TAG", "MACHINES", "GIVEN BY")
				for _, tag := range current.Tags {
					table.Row(tag.Name, tag.Machines, cmp.Or(strings.Join(tag.Granters, ", "), "(approvals)"))
				}
				table.Flush()
				a.note("Without tags: %s.", terminal.Count(current.Untagged, "machine"))
			})
		}),
	})
}

func rulesFileFlags(cmd *cobra.Command, file *control.RulesFile) {
	cmd.Flags().StringVar(&file.Mode, "mode", "", "report or enforce, in place of the file's `mode`")
	newDepotFlag(cmd, &file.NewDepots)
	cmd.Args = cobra.ExactArgs(1)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("mode") && file.Mode != rules.Report.String() && file.Mode != rules.Enforce.String() {
			return invalid("--mode is report or enforce")
		}
		return nil
	}
}

func newDepotFlag(cmd *cobra.Command, depots *[]string) {
	cmd.Flags().StringArrayVar(depots, "new-depot", nil, "accept this `depot`, although no machine is in it yet (repeatable)")
}

// readRules reads one byte more than a file may have, so that the parser can say where it passes the limit.
func (a *app) readRules(path string) (_ []byte, err error) {
	input := io.NopCloser(a.in)
	if path != "-" {
		if input, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	defer input.Close()
	return io.ReadAll(io.LimitReader(input, rules.MaxFile+1))
}

// inFile puts a file's path before an error that has a line.
func inFile(path string, err error) error {
	if err == nil || !strings.HasPrefix(err.Error(), "line ") {
		return err
	}
	located := *control.AsError(err)
	located.Message = path + ", " + located.Message
	return &located
}

func (a *app) rulesCheck() *cobra.Command {
	var file control.RulesFile
	var offline bool
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a file and run its tests, and preview who would gain and lose access",
		Long: `Check a file against the network's signers and depots, and run its tests on the tags
that machines have. Then say what it would change, and which machines would gain and
lose access. Run it on a signer or replica. It changes nothing.

It exits with code 2 for a mistake in the file, and with 3 if a test fails.`,
		Example: "  meshlock rules check rules.jsonc\n  meshlock rules check --offline rules.jsonc",
		RunE: a.run(func(args []string) (err error) {
			if file.Saved, err = a.readRules(args[0]); err != nil {
				return err
			}
			compiled, err := a.checkRules(file, offline)
			if err != nil {
				return inFile(args[0], err)
			}
			compiled.Edit = nil
			return a.print(compiled, func() { a.printCompiled(&compiled, offline) })
		}),
	}
	rulesFileFlags(cmd, &file)
	cmd.Flags().BoolVar(&offline, "offline", false, "ask no node: leave out the signers, depots and machines")
	return a.withLocal(cmd)
}

func (a *app) checkRules(file control.RulesFile, offline bool) (control.CompiledRules, error) {
	if offline {
		_, set, err := query.CompileFile(file, new(rules.Set), nil)
		if err != nil {
			return control.CompiledRules{}, err
		}
		summary := control.SummaryOf(set)
		summary.Version = "" // that depends on the network's signers and earlier tags
		return summary, nil
	}
	if err := a.requireCurrent(a.ledger()); err != nil {
		return control.CompiledRules{}, err
	}
	return call(a, a.ledger(), control.CompileRulesRoute, file)
}

func (a *app) printCompiled(c *control.CompiledRules, offline bool) {
	a.say("The file is sound: %s and %s, in the mode %s.", terminal.Count(c.Rules, "rule"), terminal.Count(c.Tests, "test"), c.Mode)
	switch {
	case offline:
		a.note("Its signers, its depots and the tags of real machines were not checked.")
	case len(c.Does) == 0:
		a.say("The network has these rules already.")
	default:
		a.say("It would:")
		for _, does := range c.Does {
			a.say("  %s", does)
		}
		service.ListAccess(a.say, c.Access)
	}
}

func (a *app) rulesSet() *cobra.Command {
	var file control.RulesFile
	cmd := &cobra.Command{
		Use:   "set FILE",
		Short: "Propose a file's tags, rules and tests (on a signer)",
		Long: `Propose to replace the current tags, rules and tests with those of a file, if it
passes "meshlock rules check". Approvers see what changes, and which machines gain
and lose access. It exits with code 7 until they approve.

The output of "meshlock rules show" has a "replaces" field, which names the current
rules. A file with that field is refused if someone has changed the rules since, so
that you do not overwrite their change.`,
		Example: "  meshlock rules set --mode report rules.jsonc\n  meshlock rules set --mode enforce rules.jsonc",
		RunE: a.run(func(args []string) (err error) {
			if file.Saved, err = a.readRules(args[0]); err != nil {
				return err
			} else if err := a.catchUp(); err != nil {
				return err
			}
			compiled, err := call(a, a.signer(), control.CompileRulesRoute, file)
			if err != nil {
				return inFile(args[0], err)
			}
			return a.proposeWith(control.Draft{Edit: control.Edit{Access: compiled.Edit}}, proposalSteps{access: compiled.Access})
		}),
	}
	rulesFileFlags(cmd, &file)
	return a.withDryRun(cmd)
}

// askRules adds the access rules' word to a verdict of `why`. A bare number is a TCP port.
func (a *app) askRules(v *verdict, port string, authority *control.Authority) error {
	if port != "" && strings.Trim(port, "0123456789-") == "" {
		port = "tcp:" + port
	}
	if !v.CanTalk || port == "" && !authority.HasAccessRules {
		return nil
	}
	answer, err := call(a, a.ledger(), control.VerdictRoute, control.VerdictQuery{Caller: *v.Ends[0].Machine, Callee: *v.Ends[1].Machine, Port: port})
	v.Rules, v.CanTalk = &answer, answer.Passes()
	return err
}
