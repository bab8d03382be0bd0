package trust

// ReclaimLeap is how many generations a reclaim passes over. The machine has forgotten some of its
// rotations, and their signed claims must never again be the next one.
const ReclaimLeap = 1 << 16

// NewReclaim returns the update by which a machine takes its slot back after the recovery at a height. It is for a machine that holds only an
// old credential, when the servers have lost the current one too. K is that credential with the claim of a new node key, ReclaimLeap generations on.
func NewReclaim(network Hash, identity PrivateKey, recovered uint64, k *Credential) Update {
	u := Update{Kind: KindReclaim, Recovered: recovered, Credential: k}
	u.Signature = identity.Sign(u.statement(network))
	return u
}

// authorizeReclaim needs the machine's signature under this recovery, since anyone may have an old credential.
func (r *run) authorizeReclaim(u *Update) error {
	k := u.Credential
	switch {
	case k == nil || u.Recovered == 0 || u.Recovered != r.summary.Recovered():
		return ErrWrongEpoch
	case int(k.Voucher) >= len(r.summary.Authority.Signers):
		return ErrNotSigner
	}
	r.pending = append(r.pending, signed{key: k.Identity, statement: u.statement(r.network), signature: u.Signature}, k.claimed(r.network),
		bySigner(r.summary.Authority.Signers[k.Voucher].SigningKey, k.VouchStatement(r.network), k.Vouch))
	return nil
}

// CheckReclaim says why a credential with a new claim cannot take the place of a stand-in, if so.
func (d *Directory) CheckReclaim(k *Credential) error { return d.refusesReclaim(k).Err() }

func (d *Directory) refusesReclaim(k *Credential) Refusal {
	switch held := d.Slot(k.Slot); {
	case held == nil || !k.Target().MayName(held.Target()):
		return ErrNoSuchMachine
	case !held.StandsIn():
		return ErrCredentialKnown
	case d.admitted(k.Identity):
		return ErrIdentityUsed
	case d.ByNodeKey(k.NodeKey) != nil:
		return ErrNodeKeyTaken
	}
	return 0
}

func (r *run) reclaim(k *Credential) Refusal {
	switch entry := r.roster.Entry(k.Slot); {
	case !k.Owns(entry) || !k.labels(entry):
		return ErrNotCurrent
	case k.Generation < ReclaimLeap:
		return ErrWrongGeneration
	case CheckAddress(k.Address) != nil:
		return ErrBadAddress
	default:
		r.replace(Effect{Kind: KindRestore, Old: StandIn(k.Slot, entry, r.summary.Recovered()), New: new(*k)})
		return 0
	}
}
