package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/rules"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupTrust, (*app).rulesCommand) }

func (a *app) rulesCommand() *cobra.Command {
	return a.family(&cobra.Command{
		Use:   "rules",
		Short: "Show or change the access rules: which machines may call which",
		Long: `Access rules say which machines may call which, by their tags. They are one file
of JSON with comments:

  {
    // Each tag, with the signers that may give it to a machine.
    "tags": {"scanner": ["alice", "bob"], "wms": ["alice"], "payroll": []},
    "rules": [
      {"name": "picking", "from": ["scanner"], "to": ["wms"], "allow": ["tcp:443", "icmp"]},
    ],
    "tests": [{"from": "scanner", "to": "payroll", "deny": ["*"]}],
  }

A rule may be narrowed by "from_depots", "to_depots" or "same_depot": true.

A network is open until its first rules. From then on, all that they do not allow
is refused. So in a fleet that is running, first set a file that has only "tags",
then give them out with ` + "`meshlock tag`" + `, and then add the "rules".`,
	}, (*app).rulesSet, (*app).rulesShow)
}

func (a *app) rulesSet() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "set FILE",
		Short: "Propose a file's tags and rules, if its tests pass (on a signer)",
		Long: `Propose to replace the current tags and rules with those in a file, provided that the
file's tests pass. Approvers see what changes, and how many machines lose access.

The output of ` + "`meshlock rules show`" + ` has a "replaces" field, which identifies the
current rules. A file with that field is refused if someone has changed the rules
since, so that you do not overwrite their change.`,
		Example: "  meshlock rules set --dry-run rules.jsonc",
		Args:    cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			file, err := a.readRules(args[0])
			if err == nil {
				err = a.catchUp()
			}
			if err != nil {
				return err
			}
			current, err := call(a, a.signer(), control.RulesRoute, control.None{})
			if err != nil {
				return err
			}
			file.Replaces = cmp.Or(file.Replaces, current.Replaces) // the rules may change while the operator reads
			return a.propose(control.Draft{Edit: control.Edit{AccessRules: file}})
		}),
	})
}

func (a *app) readRules(path string) (_ *rules.File, err error) {
	input := io.NopCloser(a.in)
	if path != "-" {
		if input, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, rules.MaxFile+1))
	if err != nil {
		return nil, err
	}
	file, err := rules.Parse(data)
	if err != nil {
		return nil, invalid("%s: %v", path, err).WithHint("`meshlock rules --help` has an example")
	}
	return file, nil
}

func (a *app) rulesShow() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "show",
		Short: "Print the tags and rules in force, as a file without its comments and tests",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			if err := a.requireCurrent(a.ledger()); err != nil {
				return err
			}
			file, err := call(a, a.ledger(), control.RulesRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(file, func() {
				a.say("%s", strings.TrimSpace(file.Text()))
				if file.Rules == nil {
					a.note("The network has no access rules, so every member may call every other.")
				}
			})
		}),
	})
}

// askRules adds the access rules' answer to a verdict of `why`. A bare number is a TCP port.
func (a *app) askRules(v *verdict, port string, authority *control.Authority) error {
	if port != "" && strings.Trim(port, "0123456789-") == "" {
		port = "tcp:" + port
	}
	if !v.CanTalk || port == "" && authority.AccessRules == "" {
		return nil
	}
	access, err := call(a, a.ledger(), control.AccessRoute, control.AccessQuery{Caller: *v.Ends[0].Machine, Callee: *v.Ends[1].Machine, Port: port})
	v.Access, v.CanTalk = &access, access.Allowed
	return err
}

// accessRows adds nothing in a network that has neither tags nor rules.
func accessRows(table terminal.Table, s *control.AgentStatus) {
	if len(s.Machine.Tags) > 0 || s.Access != nil {
		table.Row("tags", tagsText(s.Machine.Tags))
	}
	if s.Access != nil {
		table.Row("access rules", fmt.Sprintf("version %s; packets refused: %d outgoing, %d incoming", s.Access.Version, s.Access.Refused.PacketsOut, s.Access.Refused.PacketsIn))
	}
}

// notePingIsExempt keeps an answer to a ping from being taken for access.
func (a *app) notePingIsExempt() {
	if status, err := call(a, a.agent(), control.StatusRoute, control.None{}); err == nil && status.Agent != nil && status.Agent.Access != nil {
		a.note("The access rules do not apply to this ping; `meshlock why --port` says what they allow.")
	}
}
