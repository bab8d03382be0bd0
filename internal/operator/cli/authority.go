package cli

import (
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

func (a *app) signerAdd() *cobra.Command {
	var votes uint16
	cmd := &cobra.Command{
		Use:   "add CARD...",
		Short: "Propose to trust more signers",
		Long: `Propose to add signers, from the cards that ` + "`signer keygen`" + ` printed on their hosts.
Run it on a current signer. Start the new signers before the last approval, so that
they have the log by the time their votes are needed.`,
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
			if cmd.Flags().Changed("votes") {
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
	flags.StringSliceVar(&f.keep, "keep", nil, "keep the machine with this `identity`, although it was admitted after the cut-off (repeatable)")
	flags.BoolVar(&f.release, "release", false, "cancel the signer's unsealed revocations, which lets those machines back in")
	f.keepCSV.bind(cmd, "keep-csv", "a CSV `file` of such identities")
}

const removalHelp = `Run it on the signer that will take over the removed signer's machines. Those
machines need not be online. The command shows who is affected before it proposes
anything, and it is safe to repeat.

If you retire a signer, all its machines stay in. If the signer was stolen, the
machines that it admitted after --cut-off are shut out, except those that you name
with --keep. ` + "`meshlock list --state cut-off`" + ` lists them afterwards, and
` + "`meshlock sign --again`" + ` lets a machine back in.

The removal makes the signer's unsealed revocations permanent, up to one budget of
them. If a thief made those revocations, pass --release to cancel them instead.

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
	cmd.Flags().BoolVar(&flags.stolen, "stolen", false, "treat the signer's key as stolen")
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
		Short: "Propose to refill signers' budgets for revoking alone (default: all that have spent any)",
		RunE: a.run(func(names []string) error {
			var err error
			if len(names) == 0 {
				names, err = a.service(a.signer()).NeedingRefill(a.ctx)
			}
			if err != nil {
				return err
			}
			return a.propose(control.Draft{Edit: control.Edit{Refill: names}})
		}),
	})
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
	flags.IntVar(&f.tolerance, "tolerance", -1, "how many dishonest votes the network tolerates; -1 means just under a third")
	flags.IntVar(&f.approvals, "approvals", -1, "how many signers must approve a change; -1 means one more than the dishonest signers tolerated")
	flags.Uint32Var(&f.budget, "budget", defaults.Budget, "how many machines one signer may revoke alone between refills")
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
	var expireAfter span
	set := &cobra.Command{
		Use:   "set",
		Short: "Propose to change the settings that are given",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			edit := policy.edit()
			a.editExpiry(policy.cmd, &edit, expireAfter.value())
			if err := a.editRanges(&edit, &ranges); err != nil {
				return err
			}
			return a.setPolicy(edit, &upgrade)
		}),
	}
	policy.bind(set)
	upgrade.bind(set)
	ranges.bind(set)
	// Expiry ends the trust in scrapped machines and frees their names, at no cost to budgets. It is off because it also revokes, for good,
	// a machine that was only switched off. Turn it on where machines go without `leave`, with a period beyond the longest holiday. See journal/expiry.md.
	set.Flags().Var(&expireAfter, "expire-after", "have the signers revoke each machine that they have not seen for this long, such as 30d, or never")
	set.MarkFlagsOneRequired("tolerance", "approvals", "budget", "expire-after", "reserve", "unreserve", "rules", "end-old-agents")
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
				table.Row("budget", authority.Budget, "machines that one signer may revoke alone")
				if authority.ExpireAfter > 0 {
					table.Row("expire-after", &span{duration(time.Duration(authority.ExpireAfter) * time.Second)}, "without a sign of life, and signers revoke a machine")
				}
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
