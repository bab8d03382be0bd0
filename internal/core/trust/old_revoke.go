package trust

// Before version 4 of the rules a revocation named its machines by Target. It was a signer's own update, on its budget
// or with approvals, or else a sealed OldDenial.

// An oldRun is what only those revocations keep in a run.
type oldRun struct {
	// voidDenial says that the sealed denial which was opened last found no budget, and so revokes nobody.
	voidDenial bool
	// enoughApprovals says that the revocation which was opened last has the approvals of enough current signers.
	enoughApprovals bool
}

func (r *run) addOldApprovals(u *Update) {
	if len(u.Approvals) > 0 {
		r.pending, _ = r.summary.Authority.approved(r.pending, RevokeStatement(r.network, u.Targets), u.Approvals)
	}
}

func (r *run) openOldRevocation(u *Update) {
	if u.Kind == KindDenial {
		r.chargeDenial(u.Denial)
	} else {
		_, r.enoughApprovals = r.summary.Authority.approved(nil, nil, u.Approvals)
	}
}

func (r *run) oldRevocation(u *Update, item int, old *Credential) Refusal {
	if old == nil || !r.names(u, item, old) {
		return ErrNoSuchMachine
	}
	if !old.Fills(r.roster.Entry(old.Slot)) || old.StandsIn() && r.summary.Recovered() == 0 {
		return ErrNotCurrent
	}
	return r.revoke(u, old)
}

// names lets a revocation go by a roster entry, under the rules that a recovery brings.
// A sealed denial revokes whichever machine nodes block for it, even one that the log knows only by its stand-in.
// If the log refused such denials, a thief could fill the leader's room with them and never spend its budget.
func (r *run) names(u *Update, item int, k *Credential) bool {
	if u.Kind == KindDenial {
		return u.target(item).MayName(k.Target())
	}
	return u.target(item) == k.Target() || r.summary.Recovered() > 0 && u.target(item).Names(k.Target())
}

func (r *run) revoke(u *Update, old *Credential) Refusal {
	if u.Kind == KindRevoke && len(u.Approvals) > 0 {
		if !r.enoughApprovals {
			return ErrTooFewApprovals
		}
	} else if r.summary.Extension.Settings.IsRelay(old.Target()) {
		return ErrRelay
	} else if u.Kind == KindDenial {
		if r.voidDenial {
			return ErrBudgetSpent
		}
	} else if refusal := r.spend(u.Signer); refusal != 0 {
		return refusal
	}
	r.vacate(KindRevoke, old)
	return 0
}
