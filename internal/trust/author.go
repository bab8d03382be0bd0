package trust

// CheckAuthor verifies that an update is signed by those that it names: its
// signer, its machine, or enough approvers. It is the cheap check at a door, and
// says nothing of whether the update can be applied.
func (t *Trail) CheckAuthor(v *Verifier, u *Update) error {
	var author signed
	switch u.Kind {
	case KindChange:
		return t.Authority().CheckApprovals(v, u.Change.Statement(t.Network), u.Approvals)
	case KindRotate:
		author = signed{key: u.Machine.Identity, statement: u.Claim.statement(t.Network, &u.Machine), signature: u.Claim.Signature}
	case KindLeave:
		author = signed{key: u.Machine.Identity, statement: u.statement(t.Network), signature: u.Signature}
	default:
		signer := t.Authority().Active(u.Signer)
		if signer == nil {
			return ErrNotSigner
		}
		author = bySigner(signer.SigningKey, u.statement(t.Network), u.Signature)
	}
	if !v.one(&author) {
		return ErrBadSignature
	}
	return nil
}
