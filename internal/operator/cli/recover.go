package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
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
		Long: `Propose to continue the log from the latest head that a machine holds, when no
signer or replica has the blocks that lead to that head. First start every server
that may still have its data. If one has the blocks, you need no recovery.

The command asks machines in every depot, and lists the depots that did not answer.
Reconnect those depots if you can. If one of them holds a later head, the recovery
will fork the log.

Machines need not join again, and revoked machines stay out. Every token and permit
ends. Each machine is listed as unknown until the servers have its credential again,
which happens automatically. If a crash interrupts the recovery, run it again.

You can also use this command when signers that have just started are waiting for
machines that they cannot reach. If no machine has shown a later head, it only ends
that wait, and tokens and permits stay valid.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error { return a.recover(endTokens) }),
	}
	cmd.Flags().BoolVar(&endTokens, "end-tokens", false, "end every token and permit even if no later head is found; use it if you know that the servers' data is old")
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
		describeReview(line, review)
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
