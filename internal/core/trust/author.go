package trust

// CheckAuthors verifies that each update is signed by those that it names: its
// signer, its machine, or enough approvers. It is the cheap check at a door, and
// says nothing of whether an update can be applied.
func (t *Trail) CheckAuthors(v *Verifier, updates []*Update) []error {
	errs := make([]error, len(updates))
	var signatures []signed
	var owners []int
	for i, u := range updates {
		switch signer := t.Authority().Active(u.Signer); {
		case u.Reason != nil && u.Reason.Digest() != u.Motive().Reason:
			errs[i] = ErrMalformed
		case u.Warrant != nil, u.Kind == KindChange, u.Kind == KindRelease:
			errs[i] = t.CheckApproved(v, u)
		case u.Kind == KindReturn:
			errs[i] = t.Authority().CheckQuorum(v, u.Return.Statement(t.Network), u.Votes)
		case u.Kind == KindEnd:
			errs[i] = v.check(t.Summary.ballots(nil, t.Network, u))
		case u.Kind == KindRestore: // it has no author: see Directory.CheckRestoration
		case u.Kind == KindBind: // only a leader makes one
			errs[i] = ErrMalformed
		case u.Kind == KindReclaim:
			signatures, owners = append(signatures, signed{key: u.Credential.Identity, statement: u.statement(t.Network), signature: u.Signature}), append(owners, i)
		case u.byMachine():
			signatures, owners = append(signatures, u.machineSigned(t.Network)), append(owners, i)
		case signer == nil:
			errs[i] = ErrNotSigner
		case u.Kind == KindHold:
			signatures, owners = append(signatures, u.Hold.signed(t.Network, t.Authority())), append(owners, i)
		case u.Kind == KindDenial:
			signatures, owners = append(signatures, bySigner(signer.SigningKey, u.Denial.Statement(t.Network), u.Denial.Signature)), append(owners, i)
		default:
			signatures, owners = append(signatures, bySigner(signer.SigningKey, u.statement(t.Network), u.Signature)), append(owners, i)
		}
	}
	if !v.all(signatures) {
		for i := range signatures {
			if !v.one(&signatures[i]) {
				errs[owners[i]] = ErrBadSignature
			}
		}
	}
	return errs
}

func (u *Update) byMachine() bool { return u.Kind == KindRotate || u.Kind == KindLeave }

// machineSigned returns the only signature of a rotation or a departure.
func (u *Update) machineSigned(network Hash) signed {
	if u.Kind == KindRotate {
		return signed{key: u.Machine.Identity, statement: u.Claim.statement(network, &u.Machine), signature: u.Claim.Signature}
	}
	return signed{key: u.Machine.Identity, statement: u.statement(network), signature: u.Signature}
}

// AddChecked is Add for an update that has passed CheckAuthors. It does not
// verify a machine's signature a second time.
func (b *Builder) AddChecked(u *Update) ([]Outcome, error) {
	if v, before := b.verifier, len(b.run.pending); v != nil && u.byMachine() {
		b.verifier = nil
		defer func() { b.verifier, b.run.pending = v, b.run.pending[:before] }()
	}
	return b.Add(u)
}
