package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

func (a *app) proposalCommand() *cobra.Command {
	cmd := a.family(&cobra.Command{Use: "proposal", Aliases: []string{"proposals"}, Short: "List, read and carry the proposals that wait for approvals"},
		(*app).proposalList, (*app).proposalShow, (*app).proposalExport, (*app).proposalImport, (*app).proposalWait, (*app).proposalDiscard, (*app).proposalDismiss)
	cmd.RunE = a.proposalList().RunE
	return cmd
}

func (a *app) proposalList() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the proposals that this signer holds",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			reviews, err := call(a, a.signer(), control.ProposalsRoute, control.None{})
			if err != nil {
				return err
			}
			return a.print(reviews, func() {
				table := a.table("ID", "APPROVED BY", "MISSING", "WHAT")
				for _, r := range reviews {
					table.Row(r.ID, strings.Join(r.Approved, ", "), r.Missing, headline(r))
				}
				table.Flush()
			})
		}),
	}
}

func headline(r control.Review) string {
	text := r.Does[0]
	if len(r.Does) > 1 && r.Summary != "" && !strings.Contains(r.Summary, " 1 machine in ") {
		text = r.Summary + "."
	} else if len(r.Does) > 1 {
		text += fmt.Sprintf(" (%d more)", len(r.Does)-1)
	}
	if r.Problem != "" {
		text += " STUCK: " + r.Problem
	}
	return text
}

// proposalReader makes a command that prints something of one proposal.
func (a *app) proposalReader(use, help string, route control.Route[string, control.Review], text func(control.Review)) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: help,
		Args:  cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			review, err := a.review(a.signer(), route, args[0])
			if err != nil {
				return err
			}
			if route == control.ReviewRoute {
				a.service(a.signer()).CountRunning(a.ctx, &review, service.Briefly)
				if err := a.service(a.signer()).PreviewAccess(a.ctx, &review); err != nil {
					return err
				}
			}
			return a.print(review, func() { text(review) })
		}),
	}
}

func (a *app) proposalShow() *cobra.Command {
	return a.proposalReader("show ID|FILE", "Say in plain words what a proposal would do", control.ReviewRoute, func(review control.Review) {
		service.DescribeReview(a.say, review)
		a.printOutcome(control.Outcome{Review: review})
	})
}

func (a *app) proposalExport() *cobra.Command {
	return a.proposalReader("export ID", "Print a proposal as a file, for a cold signer", control.ExportRoute, func(review control.Review) {
		a.say("%s", strings.TrimSpace(review.Proposal))
	})
}

func (a *app) proposalImport() *cobra.Command {
	return &cobra.Command{
		Use:   "import FILE...",
		Short: "Take in a proposal's file and its approvals, without approving it",
		Args:  cobra.MinimumNArgs(1),
		RunE: a.run(func(args []string) error {
			client := a.signer()
			return a.eachProposal(client, args, func(arg string) (taken, error) {
				review, err := a.review(client, control.ImportRoute, arg)
				return taken{Review: review}, err
			})
		}),
	}
}

func (a *app) proposalWait() *cobra.Command {
	return &cobra.Command{
		Use:   "wait ID|FILE...",
		Short: "Wait, within --timeout, until proposals are approved and sealed",
		Args:  cobra.MinimumNArgs(1),
		RunE: a.run(func(args []string) error {
			client := a.signer()
			return a.eachProposal(client, args, func(arg string) (taken, error) {
				review, err := a.review(client, control.ReviewRoute, arg)
				if err == nil {
					err = a.poll("approvals", func() (_ bool, err error) {
						review, err = call(a, client, control.ReviewRoute, review.Proposal)
						return review.Missing == 0 || review.Done || review.Problem != "", err
					})
				}
				if err == nil && !review.Done && review.Missing > 0 {
					err = control.Errorf(control.Refused, "%s", review.Problem)
				}
				return taken{review, review.Done}, err
			})
		}),
	}
}

func (a *app) proposalDiscard() *cobra.Command {
	return &cobra.Command{
		Use:   "discard ID|FILE",
		Short: "Drop a proposal from this signer, and take back this signer's approval",
		Long: `Drop a proposal from this signer's list. Any approval that this signer has given is
withdrawn for good, in the log, even one that its disk has forgotten. So this needs
a quorum. This signer can then never approve that proposal, and the command that
made it makes a new one. It exits with 3 if the proposal is in force already.`,
		Args: cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			result, err := a.discard(args[0])
			if err != nil {
				return err
			}
			return a.print(result, func() { a.printDiscarded(result) })
		}),
	}
}

// discard first asks a question that changes nothing, so a paused signer does nothing later for a command that has given up.
func (a *app) discard(arg string) (control.Discarded, error) {
	text, err := a.proposalArgument(arg)
	if err != nil {
		return control.Discarded{}, err
	}
	review, err := call(a, a.signer(), control.ReviewRoute, text)
	if err != nil {
		return control.Discarded{}, err
	}
	result, err := call(a, a.signer(), control.DiscardRoute, review.Proposal)
	if control.Is(err, control.Unavailable) {
		return result, fmt.Errorf("the log has not taken the approval back, so it may still count: %w", err)
	}
	if err == nil && result.TooLate {
		return result, control.Errorf(control.Refused, "it is too late to discard the proposal: it has all its approvals, and is in force or can still take effect")
	}
	return result, err
}

func (a *app) proposalDismiss() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "dismiss",
		Short: "Propose to end the approved revocations and removals that can no longer be sealed",
		Long: `An approved revocation, suspension or removal is enforced before it is sealed. If
a change of signers or settings is sealed first, the log can no longer take it. It
then stays in force on the nodes that it reached. If those include a quorum of
signers, the log revokes or suspends its machines. Otherwise, and for a removal,
it raises the unsealed alarm.

Repeat the command that made it if it is still wanted. Then this command proposes
to end all the rest. Its plan lists the machines that this signer would let back in.`,
		Example: "  meshlock fleet\n  meshlock proposal dismiss --dry-run",
		Args:    cobra.NoArgs,
		RunE:    a.run(func([]string) error { return a.propose(control.Draft{Edit: control.Edit{Dismiss: true}}) }),
	})
}

func (a *app) printDiscarded(d control.Discarded) {
	switch {
	case d.Void:
		a.say("Discarded. Another change had already made it void.")
	case d.Retracted:
		a.say("Discarded, in the log. Each signer stops counting any approval of this signer's, in files too, as soon as it has that block.")
	default:
		a.say("Discarded on this signer only. The others can still approve it.")
	}
}
