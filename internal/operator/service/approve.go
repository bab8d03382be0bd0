package service

import (
	"context"
	"fmt"
	"time"

	"meshlock/internal/operator/control"
)

// mailDelay is how long a proposal that was just made may take to reach another signer.
const mailDelay = 3 * time.Second

// Preview says what a draft would do. It calls the draft done already only on a head that is confirmed and saved.
func (s Service) Preview(ctx context.Context, draft control.Draft) (control.Review, error) {
	preview, err := call(ctx, s, control.PreviewRoute, draft)
	if err == nil && preview.Done {
		err = s.CatchUp(ctx, s.Timeout)
		if err == nil {
			preview, err = call(ctx, s, control.PreviewRoute, draft)
		}
		if err == nil && preview.Done {
			err = s.AwaitSaved(ctx)
		}
	}
	if err == nil {
		err = s.AddLosses(ctx, &preview)
	}
	return preview, err
}

// AddLosses has the signer count who would lose access by a proposal, which is too slow for every review.
func (s Service) AddLosses(ctx context.Context, review *control.Review) (err error) {
	if review.ChangesAccess && !review.Done && review.Problem == "" {
		review.Losses, err = call(ctx, s, control.LossesRoute, review.Proposal)
	}
	return err
}

// Propose proposes a draft whose preview the operator has confirmed. It waits for the receipt if no approval is missing.
func (s Service) Propose(ctx context.Context, draft control.Draft, shown control.Review) (control.Outcome, error) {
	if len(draft.Edit.Remove) > 0 && shown.CutOff != nil && draft.Edit.Remove[0].Stolen {
		draft.Edit.Remove[0].CutOff, draft.Edit.Remove[0].Before = shown.CutOff, time.Time{} // a time might give another height now
	}
	review, err := call(ctx, s, control.ProposeRoute, draft)
	if err != nil {
		return control.Outcome{}, mayHaveLeft(err)
	}
	return s.Settle(ctx, review)
}

// Review gives a proposal's text or ID to a route that answers with its review. It waits briefly for a proposal that is still in the mail.
func (s Service) Review(ctx context.Context, route control.Route[string, control.Review], text string) (control.Review, error) {
	for deadline := time.Now().Add(mailDelay); ; time.Sleep(mailDelay / 40) {
		review, err := call(ctx, s, route, text)
		if !control.Is(err, control.NotFound) || time.Now().After(deadline) {
			return review, err
		}
	}
}

// Approve adds the signer's approval to a proposal that the operator has reviewed.
func (s Service) Approve(ctx context.Context, shown control.Review) (control.Review, error) {
	approved, err := call(ctx, s, control.ApproveRoute, shown.Proposal)
	if control.Is(err, control.Unavailable) && s.tookEffect(ctx, shown.Proposal) {
		approved, err = call(ctx, s, control.ReviewRoute, shown.Proposal)
	}
	return approved, mayHaveLeft(err)
}

// tookEffect reports whether a proposal is sealed or enforced, and so needs nothing of the signer's disk. The signer may be starting again.
func (s Service) tookEffect(ctx context.Context, text string) bool {
	ctx, cancel := context.WithTimeout(ctx, mailDelay)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(mailDelay / 40) {
		if review, err := control.ReviewRoute.Call(ctx, s.Node, text); err == nil && (review.Done || review.Denied) {
			return true
		}
	}
	return false
}

// mayHaveLeft words the failure of a call that approves. An approval leaves at once, and the answer waits for the disk.
func mayHaveLeft(err error) error {
	if !control.Is(err, control.Unavailable) || control.IsOtherRelease(err) {
		return err
	}
	return control.Errorf(control.Unavailable, "%v; the approval may have left this signer, and then it counts", err).
		WithHint("`meshlock proposal list` on another signer shows that; repeat the command, or take it back with `meshlock proposal discard`")
}

// AwaitApprovals waits until a proposal has all its approvals, and fails if it can no longer take effect.
func (s Service) AwaitApprovals(ctx context.Context, review control.Review) (control.Review, error) {
	err := s.Poll(ctx, "approvals", func() (_ bool, err error) {
		review, err = call(ctx, s, control.ReviewRoute, review.Proposal)
		return review.Missing == 0 || review.Done || review.Problem != "", err
	})
	if err == nil && !review.Done && review.Missing > 0 {
		err = control.Errorf(control.Refused, "%s", review.Problem)
	}
	return review, err
}

// Discard takes the signer's approval back. It first asks for a plan, which changes nothing and names the very approval to take back. So a
// paused signer does nothing later for a command that has given up, and a late request spares a later approval.
func (s Service) Discard(ctx context.Context, text string) (control.Discarded, error) {
	plan, err := call(ctx, s, control.PlanDiscardRoute, text)
	if err == nil && len(plan.Records) > 0 {
		// An old head may lack a discard, and then the plan would miss the approval that followed it.
		if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
			return control.Discarded{}, fmt.Errorf("nothing was discarded, and the approval still counts: %w", behind)
		}
		plan, err = call(ctx, s, control.PlanDiscardRoute, plan.Proposal)
	}
	if err != nil {
		return control.Discarded{}, err
	}
	return call(ctx, s, control.DiscardRoute, plan)
}

// spenders returns the keys of the signers whose budgets are not full.
func (s Service) spenders(ctx context.Context) (keys []string, err error) {
	authority, err := s.Authority(ctx)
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

// NeedingRefill returns the keys of the signers whose budgets are not full. It says that there are none only on a confirmed head.
func (s Service) NeedingRefill(ctx context.Context) ([]string, error) {
	keys, err := s.spenders(ctx)
	if err != nil || len(keys) > 0 {
		return keys, err
	}
	if err := s.CatchUp(ctx, s.Timeout); err != nil {
		return nil, err
	}
	return s.spenders(ctx)
}
