package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupUpkeep, (*app).recoverCommand) }

type recovered struct {
	control.Outcome
	Survey control.Survey `json:"survey"`
}

func (a *app) recoverCommand() *cobra.Command {
	var endTokens bool
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Continue the log when no server has its latest blocks (on a signer; needs approvals)",
		Long: `Continue the log from the highest sealed head that a machine holds, when no signer
or replica has the blocks that lead to it. First start every server that may still
have its disk: if one has the blocks, no recovery is needed.

It also ends the wait of signers that have just started and cannot hear the
machines. If nobody has shown a higher head, that is all it does, and tokens and
permits go on working.

It asks machines in every depot, and lists the depots that did not answer. If one
of those holds a later head, the recovery forks the log, so reach them if you can.

Nobody joins again, and no revoked machine returns. If blocks are lost, every join
token and permit ends. Each machine then gives its credential again by itself, and
until then it is in ` + "`meshlock list --state unknown`" + `. If a crash interrupts it, run
it again.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error { return a.recover(endTokens) }),
	}
	cmd.Flags().BoolVar(&endTokens, "end-tokens", false, "recover in full though no higher head is found, as when the disks are known to be old")
	return a.withDryRun(cmd)
}

func (a *app) recover(endTokens bool) error {
	client, draft := a.signer(), control.Draft{Recover: true, KeepTokens: !endTokens}
	a.note("Asking the machines for their heads...")
	survey, err := call(a, client, control.SurveyRoute, control.None{})
	if err != nil {
		return err
	}
	if len(survey.Unmoved) > 0 && !endTokens {
		return control.Errorf(control.Refused, "ending the wait would not let %s vote, and a seal needs them: they do not say that they wait for machines", strings.Join(survey.Unmoved, ", ")).
			WithHint("`meshlock status` there says what they wait for; or recover in full with --end-tokens")
	}
	review, err := call(a, client, control.PreviewRoute, draft)
	if err != nil {
		return err
	}
	describe := func(line func(string, ...any)) {
		describeSurvey(line, survey)
		service.DescribeReview(line, review)
	}
	if a.dryRun {
		return a.print(recovered{control.Outcome{Review: review}, survey}, func() { describe(a.say) })
	}
	describe(a.note)
	if err := a.confirm("Propose and approve this?"); err != nil {
		return err
	}
	if review, err = call(a, client, control.ApproveRoute, review.Proposal); err != nil {
		return err
	}
	result, err := a.service(client).Settle(a.ctx, review)
	if err != nil {
		return err
	}
	return cmp.Or(a.print(recovered{result, survey}, func() { a.printOutcome(result) }), pending(result))
}

// describeSurvey leaves out no depot, since the approvers answer for each.
func describeSurvey(line func(string, ...any), s control.Survey) {
	line("The highest sealed head found is at height %d, with %s.", s.From, terminal.Count(s.Machines, "machine"))
	if s.Held < s.From {
		line("Blocks %d to %d are lost.", s.Held+1, s.From)
	}
	if s.Sealed > s.From {
		line("A signer has held height %d, which no machine has shown. Blocks %d to %[1]d are lost.", s.Sealed, s.From+1)
		line("ALL THAT THEY DID IS UNDONE, REVOCATIONS TOO. A store that `restore` set aside (data-before-TIME) may still have them.")
	}
	switch {
	case s.Heard == 0 && len(s.Unheard) == 0:
		line("NO MACHINE is known or has answered. Any that this network has would be left on another chain.")
	case len(s.Unheard) == 0:
		line("A machine has answered in every depot.")
	default:
		line("No machine has answered in %d of %s. Any of them may hold a later head:", len(s.Unheard), terminal.Count(s.Heard+len(s.Unheard), "depot"))
	}
	for _, depot := range s.Unheard {
		line("  %s (%s, one at %s)", depot.Depot, terminal.Count(depot.Machines, "machine"), depot.Address)
	}
	if s.Answered < int(s.Machines) {
		line("Of the machines, %d have answered. What only the others hold would be lost.", s.Answered)
	}
}
