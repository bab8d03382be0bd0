package approve

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// StandByToSeal leaves an approved denial to its sender, and then to its approvers in turn.
func (ap *Approver) StandByToSeal(d *trust.Denial) {
	approvers := make([]trust.SignerID, len(d.Approvals))
	for i, vote := range d.Approvals {
		approvers[i] = vote.Signer
	}
	ap.env.After(ap.turn(approvers), func() {
		ap.approveAgain(d)
		if ap.view.Denials().Enforces(d.ID()) && d.CheckSigners(ap.view.Head().Authority()) == nil {
			if err := ap.sealApproved(d); err != nil {
				ap.env.Log().Warn("cannot submit an approved revocation", "error", err)
			}
		}
	})
}

// approveAgain is retarget for an approved denial, which takes a new round of approvals.
func (ap *Approver) approveAgain(d *trust.Denial) {
	unsealable := slices.DeleteFunc(slices.Clone(d.Targets), func(t trust.Target) bool { return ap.view.Sealable(t) == t })
	if len(unsealable) > 0 && ap.cfg.Standing.Sound() && ap.view.Denials().Enforces(d.ID()) {
		ap.ApproveRevocation(unsealable, ap.ApproveUnasked)
	}
}

// turn is how long this signer leaves something approved to others.
func (ap *Approver) turn(approvers []trust.SignerID) time.Duration {
	id, _ := ap.view.ID()
	turn := slices.Index(approvers, id)
	if turn < 0 {
		turn = len(approvers) + int(id)
	}
	return time.Duration(1+turn) * standByStep
}

func (ap *Approver) sealApproved(d *trust.Denial) (err error) {
	if slices.ContainsFunc(d.Targets, ap.view.StillIn) {
		err = ap.cfg.Outbox.Enqueue(trust.Update{Kind: trust.KindRevoke, Targets: d.Targets, Approvals: d.Approvals}, nil)
	}
	return err
}
