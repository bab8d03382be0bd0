package cli

import (
	"cmp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// The commands here propose authority changes. add, remove and revoke-keys are
// also at the top level, where users of tailnet lock will look for them.
func init() {
	register(groupTrust, (*app).signerAdd, (*app).signerRemove, (*app).revokeKeys, (*app).policyCommand)
}

// authority asks the local node who is trusted at its head.
func (a *app) authority() (*control.Authority, error) {
	status, err := call(a, a.client(anyRole...), control.StatusRoute, control.None{})
	if err == nil && status.Enforced().Authority == nil {
		err = noHead(&status)
	}
	return status.Enforced().Authority, err
}

func (a *app) signerAdd() *cobra.Command {
	var votes uint16
	cmd := &cobra.Command{
		Use:   "add CARD...",
		Short: "Propose to trust more signers",
		Long: `Propose to trust more signers, from the cards that ` + "`signer keygen`" + ` printed on
their machines. Run it on a current signer. Start the new ones first, so that
they hold the log by the time their votes are needed.`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().Uint16Var(&votes, "votes", 1, "each new signer's votes (a cold one has 0)")
	cmd.RunE = a.run(func(args []string) error {
		cards, err := a.readCards(args, home.Signer)
		if err != nil {
			return err
		}
		var edit control.Edit
		for _, card := range cards {
			signer := card.Signer()
			if cmd.Flags().Changed("votes") && !card.Cold {
				signer.Votes = votes
			}
			edit.AddSigners = append(edit.AddSigners, signer)
		}
		return a.proposeServers(edit)
	})
	return a.withDryRun(cmd)
}

type removalFlags struct {
	stolen  bool
	release bool
	cutOff  string
	keep    []string
	keepCSV machineFile
}

func (f *removalFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.cutOff, "cut-off", "", "for a stolen key, a moment before the theft: a height, a `time` such as 2027-01-31T09:00:00Z, or how long ago, such as 36h")
	flags.StringSliceVar(&f.keep, "keep", nil, "the `identity` of a machine vouched for after the cut-off that is known to be good (repeatable)")
	flags.BoolVar(&f.release, "release", false, "let back in the machines that its unsealed revocations block, instead of revoking them")
	f.keepCSV.bind(cmd, "keep-csv", "a CSV `file` of such identities")
	cmd.PreRunE = func(*cobra.Command, []string) error { return refuseEmpty(cmd, "keep-csv") }
}

const removalHelp = `Run it on the signer that is to adopt the removed one's machines: one signature
of its key covers them all, online or not. The command shows who is affected
before it proposes anything, and is safe to repeat.

A retired signer first stops admitting, and all its machines stay in. Those that
a stolen one vouched for after --cut-off are shut out, unless they are kept;
` + "`meshlock list --state cut-off` lists them, and `meshlock sign --again` lets one back." + `

The machines that its unsealed revocations block are revoked first.
If a thief made those revocations, --release lets them back in.

` + identitiesHelp

func (a *app) signerRemove() *cobra.Command {
	var flags removalFlags
	cmd := &cobra.Command{
		Use:     "remove SIGNER",
		Aliases: []string{"retire"},
		Short:   "Propose to retire a signer, or to remove a stolen one",
		Long:    "Propose to retire a signer, or with --stolen to remove one whose key was taken.\n\n" + removalHelp,
		Example: "  meshlock signer remove bob --dry-run\n  meshlock signer remove bob --stolen --cut-off 36h --keep-csv checked.csv",
		Args:    cobra.ExactArgs(1),
		RunE:    a.run(func(args []string) error { return a.removeSigner(args[0], &flags) }),
	}
	flags.bind(cmd)
	cmd.Flags().BoolVar(&flags.stolen, "stolen", false, "the key may be in other hands")
	return a.withDryRun(cmd)
}

func (a *app) revokeKeys() *cobra.Command {
	flags := removalFlags{stolen: true}
	cmd := &cobra.Command{
		Use:   "revoke-keys SIGNER --cut-off WHEN",
		Short: "Propose to remove a stolen signer (signer remove --stolen)",
		Long:  "Propose to remove a signer whose key was taken. Others co-sign with `meshlock approve`.\n\n" + removalHelp,
		Args:  cobra.ExactArgs(1),
		RunE:  a.run(func(args []string) error { return a.removeSigner(args[0], &flags) }),
	}
	flags.bind(cmd)
	return a.withDryRun(cmd)
}

func (a *app) removeSigner(name string, flags *removalFlags) error {
	removal := control.Removal{Signer: name, Stolen: flags.stolen, Release: flags.release}
	if !flags.stolen {
		if flags.cutOff != "" || len(flags.keep) > 0 || flags.keepCSV.given() {
			return invalid("--cut-off and --keep go with --stolen; a retired signer's machines all stay in")
		}
		return a.propose(control.Draft{Edit: control.Edit{Remove: []control.Removal{removal}}})
	}
	if err := parseCutOff(flags.cutOff, &removal); err != nil {
		return err
	}
	draft := control.Draft{Edit: control.Edit{Remove: []control.Removal{removal}}}
	if len(flags.keep) == 0 && !flags.keepCSV.given() {
		return a.propose(draft)
	}
	kept, err := a.readSelection(flags.keep, flags.keepCSV)
	if err != nil {
		return err
	}
	machines, err := a.findIdentities(a.signer(), kept)
	if err != nil {
		return err
	}
	draft.Edit.Remove[0].Keep = control.Targets(machines)
	return a.propose(draft)
}

func parseCutOff(text string, removal *control.Removal) error {
	if height, err := strconv.ParseUint(text, 10, 64); err == nil {
		removal.CutOff = &height
	} else if when, err := time.Parse(time.RFC3339, text); err == nil && when.Before(time.Now()) {
		removal.Before = when
	} else if ago, err := parseDuration(text); err == nil {
		removal.Before = time.Now().Add(-ago)
	} else {
		return invalid("a stolen signer needs --cut-off: a height, a past time such as 2027-01-31T09:00:00Z, or how long ago, such as 36h").
			WithHint("`meshlock log` shows heights and times; when in doubt choose an earlier one")
	}
	return nil
}

func (a *app) signerVotes() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "votes SIGNER NUMBER",
		Short: "Propose to change a signer's votes",
		Args:  cobra.ExactArgs(2),
		RunE: a.run(func(args []string) error {
			votes, err := strconv.ParseUint(args[1], 10, 16)
			if err != nil {
				return invalid("votes must be a whole number from 0 to 65535, not %q", args[1])
			}
			return a.propose(control.Draft{Edit: control.Edit{Votes: map[string]uint16{args[0]: uint16(votes)}}})
		}),
	})
}

func (a *app) signerRefill() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "refill [SIGNER...]",
		Short: "Propose to give signers back all their tickets at once (default: all that have spent any)",
		RunE: a.run(func(names []string) error {
			var err error
			if len(names) == 0 {
				names, err = a.spenders()
			}
			if err == nil && len(names) == 0 {
				if err = a.catchUp(); err == nil {
					names, err = a.spenders()
				}
			}
			if err != nil {
				return err
			}
			return a.propose(control.Draft{Edit: control.Edit{Refill: names}})
		}),
	})
}

// spenders returns the keys of the signers whose budgets are not full.
func (a *app) spenders() (keys []string, err error) {
	authority, err := a.authority()
	if err != nil {
		return nil, err
	}
	for _, s := range authority.Signers {
		if s.State == control.SignerCurrent && s.Budget < int(authority.Budget) {
			keys = append(keys, s.SigningKey.String())
		}
	}
	return keys, nil
}

// policyFlags are the settings that init and `policy set` share.
type policyFlags struct {
	cmd                  *cobra.Command
	tolerance, approvals int
	budget               uint32
}

func (f *policyFlags) bind(cmd *cobra.Command) {
	defaults, flags := trust.DefaultPolicy(), cmd.Flags()
	f.cmd = cmd
	flags.IntVar(&f.tolerance, "tolerance", -1, "the votes that may lie; -1 means just under a third")
	flags.IntVar(&f.approvals, "approvals", -1, "the signers that must approve a change; -1 means one more than may lie")
	flags.Uint32Var(&f.budget, "budget", defaults.Budget, "the machines that one signer may revoke or suspend alone, each on a ticket")
}

// edit holds only the settings that were given.
func (f *policyFlags) edit() control.Edit {
	return control.Edit{
		Tolerance: ifGiven(f.cmd, "tolerance", &f.tolerance), Approvals: ifGiven(f.cmd, "approvals", &f.approvals),
		Budget: ifGiven(f.cmd, "budget", &f.budget),
	}
}

func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return value
}

func (a *app) policyCommand() *cobra.Command {
	var policy policyFlags
	var upgrade upgradeFlags
	var ranges rangeFlags
	var expiry expiryFlags
	var returns string
	set := &cobra.Command{
		Use:   "set",
		Short: "Propose to change the settings that are given",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			edit := policy.edit()
			if policy.cmd.Flags().Changed("returns-per-day") {
				perDay, err := strconv.ParseUint(returns, 10, 31)
				if edit.ReturnsPerDay = new(int(perDay)); returns == "default" {
					*edit.ReturnsPerDay = -1
				} else if err != nil {
					return invalid("--returns-per-day takes a whole number or `default`, not %q", returns)
				}
			}
			if err := cmp.Or(expiry.edit(&edit), a.editRanges(&edit, &ranges)); err != nil {
				return err
			}
			return a.setPolicy(edit, &upgrade)
		}),
	}
	policy.bind(set)
	upgrade.bind(set)
	ranges.bind(set)
	expiry.bind(set)
	set.Flags().StringVar(&returns, "returns-per-day", "", "the `number` of spent tickets that come back to each signer in a day; 0 means none, and default means its budget")
	set.MarkFlagsOneRequired("tolerance", "approvals", "budget", "returns-per-day", "expire-after", "expire-rate", "reserve", "unreserve", "rules", "end-old-agents")
	cmd := &cobra.Command{
		Use:   "policy",
		Short: "Show or change what it takes to seal, approve and revoke",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			authority, err := a.currentAuthority()
			if err != nil {
				return err
			}
			return a.print(authority, func() {
				table := a.table()
				table.Row("quorum", authority.Quorum, "votes seal a block, of "+strconv.Itoa(authority.Votes))
				table.Row("tolerance", authority.Tolerance, "votes may lie")
				table.Row("approvals", authority.Approvals, "signers approve a change")
				table.Row("budget", authority.Budget, "machines that one signer may revoke or suspend alone")
				table.Row("returns", authority.ReturnsPerDay, "spent tickets come back to each signer in a day")
				expiryRow(table, authority)
				for _, reserved := range authority.Reserved {
					table.Row("reserved", reserved, "has no address for a new machine")
				}
				table.Row("rules", authority.Rules, describeRules(authority))
				table.Flush()
			})
		}),
	}
	cmd.AddCommand(a.withDryRun(set))
	return a.withLocal(cmd)
}
