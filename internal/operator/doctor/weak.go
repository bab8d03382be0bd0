package doctor

import "meshlock/internal/operator/control"

// checkWeakKeys names those that were let in before they were refused.
func (e *exam) checkWeakKeys(a *control.Authority) {
	if a == nil {
		return
	}
	for _, s := range a.Signers {
		if s.State == control.SignerCurrent && (s.SigningKey.Weak() || s.SealingKey.Weak()) {
			e.found(Failure, "authority", "remove it as a stolen signer: see docs/runbooks.md",
				"signer %s has a weak key, for which anyone can sign or nobody can", s.Name)
		}
	}
	for _, r := range a.Replicas {
		if r.Key.Weak() {
			e.found(Failure, "authority", "on a signer: meshlock replica remove "+r.Address,
				"the replica at %s has a weak key, which anyone can prove or nobody can", r.Address)
		}
	}
}
