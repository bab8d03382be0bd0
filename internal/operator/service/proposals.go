package service

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// Proposals lists those that wait for approvals.
func (s Service) Proposals(ctx context.Context) ([]control.Review, error) {
	return call(ctx, s, control.ProposalsRoute, control.None{})
}

// Approve has the signer approve a proposal, given as its text.
func (s Service) Approve(ctx context.Context, text string) (control.Review, error) {
	return callPast(ctx, s, control.AwaitsCloneAlarms, control.ApproveRoute, text)
}

// Settle waits for the receipt of a proposal that has all its approvals, or is done.
func (s Service) Settle(ctx context.Context, review control.Review) (control.Outcome, error) {
	outcome, _, err := s.settle(ctx, review)
	return outcome, err
}

// settle also returns the signer's answer, which lists the machines that had already gone.
func (s Service) settle(ctx context.Context, review control.Review) (_ control.Outcome, answer control.Receipt, err error) {
	switch {
	case review.Missing > 0 && !review.Done:
		return control.Outcome{Review: review}, answer, nil
	case review.Proposal == "": // there was nothing to propose
		return control.Outcome{Review: review}, answer, s.AwaitSaved(ctx)
	}
	answer, err = call(ctx, s, control.SubmitRoute, review.Proposal)
	if control.Is(err, control.Unavailable) {
		if now, _ := call(ctx, s, control.ReviewRoute, review.Proposal); now.Denied {
			spreading := "proposal " + review.ID + " is approved and spreading as a denial, which machines enforce, but is not sealed yet"
			if now.Problem != "" {
				spreading += ": " + now.Problem
			}
			err = s.unsealed(ctx, spreading)
		} else if now.Done {
			err = unsaved("proposal " + review.ID)
		} else if now.Problem != "" {
			err = control.Errorf(control.Unavailable, "proposal %s is approved, but not sealed: %s", review.ID, now.Problem)
		}
	}
	review.Done, review.Denied = true, false
	outcome := control.Outcome{Review: review, Receipt: answer.Sealed(), AlreadyGone: len(answer.Refused())}
	if err == nil && outcome.AlreadyGone > 0 {
		err = s.AwaitSaved(ctx)
	}
	return outcome, answer, err
}

// unheard is said of a denial that may not have left its signer.
const unheard = "no other node has confirmed that it has the denial, so machines may not be enforcing it"

// shared reports whether another node is known to hold the signer's denials.
func (s Service) shared(ctx context.Context) bool {
	shared, err := call(ctx, s, control.SharedRoute, control.None{})
	return shared && err == nil
}

// unsealed is the error for what is out as a denial. It says that this is spreading only if it is.
func (s Service) unsealed(ctx context.Context, spreading string) error {
	if !s.shared(ctx) {
		return control.Errorf(control.Unavailable, "it is not sealed, and %s", unheard).WithEffect(control.EffectSigned).
			WithHint("this signer may be cut off, so run the command on another signer too; this one keeps trying")
	}
	return control.Errorf(control.Unavailable, "%s", spreading).WithEffect(control.EffectSpreading).
		WithHint("the signer keeps trying until it is sealed; `meshlock doctor` says what is holding it up")
}

// noteUnsealed tells an operator who waits for a revocation what happens meanwhile.
func (s Service) noteUnsealed(ctx context.Context) {
	if s.shared(ctx) {
		s.note("Not sealed yet. Its denial has left this signer, and machines enforce that as soon as they hear it.")
	} else {
		s.note("Not sealed yet, and %s.", unheard)
	}
}

func unsaved(what string) error {
	return control.Errorf(control.Unavailable, "%s is sealed and machines enforce it, but no majority of replicas has confirmed storing it, or its reason", what).
		WithEffect(control.EffectSealed).WithHint("`meshlock doctor` says which replicas are away; repeat the command once they are back")
}

// CountRunning polls the fleet, for at most patience, and notes in a review how many of the machines that it would
// block have answered. It only informs, so a poll that cannot be made leaves the review as it is.
func (s Service) CountRunning(ctx context.Context, review *control.Review, patience time.Duration) {
	var p proposal.Proposal
	if review.Done || p.UnmarshalText([]byte(review.Proposal)) != nil {
		return
	}
	q := control.FleetQuery{All: true}
	for _, m := range slices.Concat(query.Concerned(&p, control.Revoke), query.Concerned(&p, control.Suspend)) {
		q.Only = append(q.Only, m.Identity)
	}
	if q.Limit = len(q.Only); q.Limit == 0 {
		return
	}
	running := func(fleet *control.Fleet) (count int) {
		for i := range fleet.Listed {
			if m := &fleet.Listed[i]; m.Reported() || m.Call == control.CallAnswered {
				count++
			}
		}
		return count
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	fleet, err := s.Node.Survey(ctx, q, patience, func(fleet *control.Fleet) bool { return running(fleet) == len(fleet.Listed) })
	if err == nil && fleet.Polled && !fleet.Busy {
		review.Running = new(running(&fleet))
	}
}
