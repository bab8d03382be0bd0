package trust

// Check refuses an authority that could not seal or approve, or is malformed.
func (a *Authority) Check() error {
	if err := a.checkSigners(); err != nil {
		return err
	}
	if err := a.checkCoordinators(); err != nil {
		return err
	}
	active, total := len(a.ActiveIDs()), a.TotalVotes()
	switch {
	case active > MaxActiveSigners:
		return ErrBadAuthority.with("%d signers is over the cap of %d", active, MaxActiveSigners)
	case total == 0:
		return ErrBadAuthority.with("no signer would have a vote, so nothing could be sealed")
	case 3*a.Tolerance() >= total:
		return ErrBadAuthority.with("a tolerance of %d needs at least %d votes, and there would be %d", a.Tolerance(), 3*a.Tolerance()+1, total)
	case a.Approvals() > active:
		return ErrBadAuthority.with("changes would need %d approvals from only %d signers", a.Approvals(), active)
	case a.Approvals() < min(2, active):
		return ErrBadAuthority.with("one of several signers must not approve alone")
	case a.Policy.Rules == 0:
		return ErrBadAuthority.with("the policy names no version of the rules")
	case a.Policy.Budget > MaxBudget:
		return ErrBadAuthority.with("a revocation budget of %d is over the cap of %d", a.Policy.Budget, MaxBudget)
	case len(a.Disablements) == 0 || len(a.Disablements) > MaxDisablements:
		return ErrBadAuthority.with("there must be 1 to %d disablement hashes", MaxDisablements)
	}
	return nil
}

// FitPolicy lowers a fixed tolerance or number of approvals to the most that the signers allow.
func (a *Authority) FitPolicy() {
	if a.Policy.FixedTolerance {
		a.Policy.Tolerance = min(a.Policy.Tolerance, uint32(max(0, a.TotalVotes()-1)/3))
	}
	a.Policy.Approvals = min(a.Policy.Approvals, uint16(len(a.ActiveIDs())))
}

func (a *Authority) checkSigners() error {
	if len(a.Signers) > MaxSigners {
		return ErrBadAuthority.with("over the cap of %d signers, removed ones included", MaxSigners)
	}
	keys, names := map[PublicKey]bool{}, map[string]bool{}
	for _, s := range a.Signers {
		if err := CheckName(s.Name); err != nil {
			return ErrBadAuthority.with("signer %q: %v", s.Name, err)
		}
		if keys[s.SigningKey] || keys[s.SealingKey] || s.SigningKey == s.SealingKey {
			return ErrBadAuthority.with("signer %q has a key that is or was in use", s.Name)
		}
		keys[s.SigningKey], keys[s.SealingKey] = true, true
		if s.HandOver != nil {
			if !a.endsAtActiveSuccessor(&s) {
				return ErrBadAuthority.with("the hand-over of %q leads to no current signer", s.Name)
			}
			continue
		}
		if names[FoldName(s.Name)] {
			return ErrBadAuthority.with("two signers are named %q", s.Name)
		}
		names[FoldName(s.Name)] = true
	}
	return nil
}

func (a *Authority) endsAtActiveSuccessor(s *Signer) bool {
	for range a.Signers {
		if int(s.HandOver.Successor) >= len(a.Signers) {
			return false
		}
		if s = &a.Signers[s.HandOver.Successor]; s.HandOver == nil {
			return true
		}
	}
	return false
}

func (a *Authority) checkCoordinators() error {
	if len(a.Coordinators) == 0 || len(a.Coordinators) > MaxCoordinators {
		return ErrBadAuthority.with("there must be 1 to %d coordinator replicas", MaxCoordinators)
	}
	for i, k := range a.Coordinators {
		if k.Address == "" || len(k.Address) > MaxAddress || k.Key == (PublicKey{}) {
			return ErrBadAuthority.with("replica %d needs an address and a key", i)
		}
		for _, earlier := range a.Coordinators[:i] {
			if earlier.Key == k.Key || earlier.Address == k.Address {
				return ErrBadAuthority.with("two replicas share the key or address of %q", k.Address)
			}
		}
	}
	return nil
}

// CheckSuccessor refuses an authority that may not follow a. It leaves out the
// rules that need signatures or the log.
func (a *Authority) CheckSuccessor(next *Authority) error {
	if err := a.checkLater(next, a.Epoch); err != nil {
		return err
	}
	for _, id := range a.NewHandOvers(next) {
		if removed := &next.Signers[id]; int(id) >= len(a.Signers) || next.Active(removed.HandOver.Successor) == nil {
			return ErrBadAuthority.with("%q must be a known signer, handed over to one that stays", removed.Name)
		}
	}
	return nil
}

// checkLater refuses an authority that no changes could have led to, the last of which was sealed in some epoch.
func (a *Authority) checkLater(next *Authority, sealedIn uint32) error {
	switch {
	case next.Epoch != sealedIn+1:
		return ErrWrongEpoch
	case len(next.Signers) < len(a.Signers):
		return ErrBadAuthority.with("a signer is removed by a hand-over, not by leaving it out")
	case next.Policy.Rules < a.Policy.Rules:
		return ErrBadAuthority.with("the version of the rules cannot go back")
	}
	if err := next.Check(); err != nil {
		return err
	}
	for id, old := range a.Signers {
		now := &next.Signers[id]
		if now.SigningKey != old.SigningKey || now.SealingKey != old.SealingKey {
			return ErrBadAuthority.with("the keys of %q cannot change", old.Name)
		}
		if old.HandOver != nil && now.HandOver == nil {
			return ErrBadAuthority.with("%q was removed and cannot return", old.Name)
		}
	}
	return nil
}

// NewHandOvers lists the signers that next removes, or whose hand-over it
// corrects.
func (a *Authority) NewHandOvers(next *Authority) []SignerID {
	var ids []SignerID
	for id, s := range next.Signers {
		if s.HandOver == nil {
			continue
		}
		if id >= len(a.Signers) || a.Signers[id].HandOver == nil || *a.Signers[id].HandOver != *s.HandOver {
			ids = append(ids, SignerID(id))
		}
	}
	return ids
}
