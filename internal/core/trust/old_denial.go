package trust

import (
	"meshlock/internal/core/codec"
)

// The kinds of OldDenial. The other numbers below these are those of the notices of 0.5.0.
const (
	// DenyApproved is a revocation of any number of machines, with approvals.
	DenyApproved DenialKind = 2
	// DenyRemoval is an approved change that removes a signer.
	DenyRemoval DenialKind = 3
	// DenyUndated is a single-signer denial that 0.6.0 stored. It signs no epoch, so it cannot be counted, and no other node takes it.
	DenyUndated DenialKind = 8
	// DenyCarried is what a node's own disk keeps of a notice of 0.5.0. It has no proof, so no other node takes it.
	DenyCarried DenialKind = 9
	// DenySingleSigner is one signer's revocation of one machine, on its budget.
	DenySingleSigner DenialKind = 10
	// DenyRelease is an approved Release.
	DenyRelease DenialKind = 11

	// The pardons of 0.5.0 are only read from disks. Nothing makes another.
	noticePardon, noticeLaterPardon DenialKind = 4, 7
)

// An OldDenial is a denial in the format of 0.9.1 and earlier, as those stored it and as their agents take it.
// Its Kind says which fields it has.
type OldDenial struct {
	Kind    DenialKind
	Targets []Target // single-signer, which has exactly one; approved; carried

	Signer SignerID // single-signer; carried; release: whose denials it ends
	// Issued is the date by which agents of 0.8.0 rank one signer's denials. No later release reads it.
	Issued    uint64
	Signature Signature

	Change    *Change // removal
	Approvals []Vote  // approved, removal, release: those of its update, by rising signer
	Epoch     uint32  // single-signer, carried: the one in which it was made; release: the first that it leaves alone
	// Round, with Signer, says which pardon of 0.5.0 lifts a carried one.
	Round uint32
}

// NewDenialIn signs one signer's revocation of one machine, in an epoch.
func NewDenialIn(epoch uint32, network Hash, signer SignerID, signingKey PrivateKey, target Target, issued uint64) *OldDenial {
	d := &OldDenial{Kind: DenySingleSigner, Signer: signer, Targets: []Target{target}, Issued: issued, Epoch: epoch}
	d.Signature = signingKey.Sign(d.Statement(network))
	return d
}

// Pardon reports whether d is a pardon that 0.5.0 approved.
func (d *OldDenial) Pardon() bool { return d.Kind == noticePardon || d.Kind == noticeLaterPardon }

// OnlyStored reports whether d is of a kind that is read from a disk, and does not spread.
func (d *OldDenial) OnlyStored() bool {
	return d.Kind == DenyUndated || d.Kind == DenyCarried || d.Pardon()
}

// Code implements codec.Value.
func (d *OldDenial) Code(c *codec.Coder) {
	codec.Uint(c, &d.Kind)
	d.CodeAfterKind(c)
}

// CodeAfterKind is the rest of Code, for a reader of old notices that has had to look at the kind first.
func (d *OldDenial) CodeAfterKind(c *codec.Coder) {
	d.codeMeaning(c)
	d.codeProof(c)
}

func (d *OldDenial) denialKind() DenialKind { return d.Kind }

func (d *OldDenial) codeDenial(c *codec.Coder) { d.CodeAfterKind(c) }

func (d *OldDenial) signatures(pending []signed, t *Trail) ([]signed, error) {
	authority := t.Authority()
	if d.OnlyStored() {
		return nil, ErrBadSignature
	}
	if err := d.CheckSigners(authority); err != nil {
		return nil, err
	}
	if d.Kind == DenySingleSigner {
		return append(pending, bySigner(authority.Signers[d.Signer].SigningKey, d.Statement(t.Network), d.Signature)), nil
	}
	pending, _ = authority.approved(pending, d.Statement(t.Network), d.Approvals)
	return pending, nil
}

func (d *OldDenial) codeMeaning(c *codec.Coder) {
	switch d.Kind {
	case DenySingleSigner, DenyUndated:
		codec.Uint(c, &d.Signer)
		codec.List(c, &d.Targets, 1)
		if codec.Uint(c, &d.Issued); d.Kind == DenySingleSigner {
			codec.Uint(c, &d.Epoch)
		}
	case DenyApproved:
		codec.List(c, &d.Targets, MaxItems)
	case DenyRemoval:
		codec.Optional(c, &d.Change)
	case DenyRelease:
		codec.Uint(c, &d.Signer)
		codec.Uint(c, &d.Epoch)
	case DenyCarried:
		codec.List(c, &d.Targets, MaxItems)
		codec.Uint(c, &d.Epoch)
		codec.Uint(c, &d.Signer)
		codec.Uint(c, &d.Round)
	case noticePardon, noticeLaterPardon:
		codec.Uint(c, &d.Signer)
		if codec.List(c, &d.Targets, 1); d.Kind == noticeLaterPardon {
			codec.Uint(c, &d.Round)
		}
	default:
		c.Reject("unknown kind of denial %d", d.Kind)
	}
	if d.Kind != DenyRelease && len(d.Targets) == 0 && d.Change == nil {
		c.Reject("a denial of nothing")
	}
}

func (d *OldDenial) codeProof(c *codec.Coder) {
	switch d.Kind {
	case DenySingleSigner, DenyUndated:
		d.Signature.Code(c)
	case DenyApproved, DenyRemoval, DenyRelease, noticePardon, noticeLaterPardon:
		CodeVotes(c, &d.Approvals)
	}
}

// ID names what a denial says and who says it. It leaves out the signatures, of which
// one key can make any number.
func (d *OldDenial) ID() Hash {
	return HashOf("denial id", codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &d.Kind)
		d.codeMeaning(c)
		for i := range d.Approvals {
			codec.Uint(c, &d.Approvals[i].Signer)
		}
	}))
}

// Statement is what the signer or the approvers sign. Approvals are those of the update that seals it.
func (d *OldDenial) Statement(network Hash) Statement {
	switch d.Kind {
	case DenyApproved:
		return RevokeStatement(network, d.Targets)
	case DenyRemoval:
		return d.Change.Statement(network)
	case DenyRelease:
		return (&Release{d.Signer, d.Epoch}).Statement(network)
	default:
		return NewStatement("denial", network, codec.Func(d.codeMeaning))
	}
}

// Removes returns the hand-over by which a denial removes a signer, or nil.
func (d *OldDenial) Removes(id SignerID) *HandOver {
	if d.Change == nil {
		return nil
	}
	return d.Change.Authority.HandOver(id)
}

// CheckSigners says why a denial's signatures, good or not, do not count under an authority.
// Every approver must be current, so that one set of approvals cannot be padded into many denials.
func (d *OldDenial) CheckSigners(a *Authority) error {
	switch d.Kind {
	case DenySingleSigner, DenyUndated:
		if a.Active(d.Signer) == nil {
			return ErrNotSigner
		}
	default:
		if d.Kind == DenyRelease && int(d.Signer) >= len(a.Signers) {
			return ErrNotSigner
		}
		return a.checkApprovers(d.Approvals)
	}
	return nil
}
