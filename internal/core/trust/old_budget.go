package trust

import (
	"math"
	"slices"

	"meshlock/internal/core/codec"
)

// This file has the log's side of the single-signer denials of version 3. Nodes enforce such a denial before it is sealed, and
// only the log ends it: by sealing it, or by raising DenialsFrom above its epoch. Every checkpoint shows both.

// AllEpochs is the DenialsFrom of a signer none of whose denials will ever count again.
const AllEpochs = math.MaxUint32

// DenialsFrom returns the first epoch in which a signer's single-signer denials still count.
func (s *Summary) DenialsFrom(id SignerID) uint32 {
	if from := s.Extension.DenialsFrom; int(id) < len(from) {
		return from[id]
	}
	return 0
}

// Ends reports whether a single-signer denial has ended, because its signer has since spent a whole budget or approvers have released it.
func (s *Summary) Ends(d *OldDenial) bool {
	return (&Release{d.Signer, s.DenialsFrom(d.Signer)}).Ends(d)
}

// endDenials ends a signer's denials of the epochs before the given one.
func (r *run) endDenials(id SignerID, before uint32) {
	if before <= r.summary.DenialsFrom(id) {
		return
	}
	from := slices.Clone(r.summary.Extension.DenialsFrom)
	from = append(from, make([]uint32, max(0, int(id)+1-len(from)))...)
	from[id] = before
	r.summary.Extension.DenialsFrom = from
}

// spend charges one revocation to a signer's budget.
func (r *run) spend(id SignerID) Refusal {
	if r.summary.budget(id) == 0 {
		return ErrBudgetSpent
	}
	r.charge(id)
	return 0
}

// charge takes one unit off a signer's budget. The last ends the signer's old denials, for as long as any node goes by that.
func (r *run) charge(id SignerID) {
	r.summary.Tallies[id].Spent++
	if authority := &r.summary.Authority; authority.HasRecords() && !r.summary.Extension.Settings.OldAgentsEnded && r.summary.budget(id) == 0 {
		r.endDenials(id, authority.Epoch+1)
	}
}

// NewSealedDenial returns the update by which any server logs a single-signer denial, on its signer's budget.
func NewSealedDenial(d *OldDenial) Update {
	return Update{Kind: KindDenial, Signer: d.Signer, Targets: d.Targets, Denial: d}
}

func (u *Update) codeOldDenial(c *codec.Coder) {
	filled(&u.Denial).Code(c)
	if u.Denial.Kind != DenySingleSigner {
		c.Reject("a denial of kind %d in the log", u.Denial.Kind)
	} else if c.Decoding() {
		*u = NewSealedDenial(u.Denial)
	}
}

func (r *run) authorizeDenial(u *Update) error {
	d := u.Denial
	if d == nil || d.Kind != DenySingleSigner || d.Signer != u.Signer || len(d.Targets) != 1 || !slices.Equal(d.Targets, u.Targets) {
		return ErrMalformed
	}
	signer := r.summary.Authority.Active(d.Signer)
	switch {
	case signer == nil:
		return ErrNotSigner
	case r.summary.Ends(d):
		return ErrDenialEnded
	case r.summary.Postdated(d):
	case r.summary.budget(d.Signer) == 0:
		return ErrBudgetSpent
	case d.Targets[0].Since() >= r.height || !d.Targets[0].occupies(r.roster.Entry(d.Targets[0].Slot)):
		return ErrNoSuchMachine
	case r.summary.Extension.Settings.IsRelay(d.Targets[0]):
		return ErrRelay
	}
	r.pending = append(r.pending, bySigner(signer.SigningKey, d.Statement(r.network), d.Signature))
	return nil
}

// chargeDenial spends the budget for an authorized denial, before the log has looked for its machine. A thief can
// write a target that the roster seems to hold and that names nobody. Machines cannot tell, and give it room.
// So it costs budget too, and whatever a thief fills the nodes with, sealing it ends all that thief's denials.
func (r *run) chargeDenial(d *OldDenial) {
	if r.summary.Postdated(d) {
		r.endDenials(d.Signer, AllEpochs)
		r.voidDenial = true
		return
	}
	if r.summary.Authority.HasTickets() && r.summary.budget(d.Signer) > 0 {
		r.spendOnOldDenial(d)
		r.voidDenial = false
		return
	}
	r.voidDenial = r.spend(d.Signer) != 0
}

// Postdated reports whether a denial names an epoch that has not begun, though its signer has spent its whole budget.
// A node cannot tell it from a denial that follows a refill which the node has yet to see. So the log takes it,
// revokes nobody, and ends all that signer's denials. The budget may have been spent before version 3, or have been cut.
func (s *Summary) Postdated(d *OldDenial) bool {
	return d.Epoch > s.Authority.Epoch && s.budget(d.Signer) == 0 && s.Authority.Policy.Budget > 0
}

// A Release is the approvers' decision to end a signer's unsealed denials of the epochs before one.
// It can only ever end more, so its approvals need no epoch of their own.
type Release struct {
	Signer SignerID
	// Before may be AllEpochs.
	Before uint32
}

// Code implements codec.Value.
func (l *Release) Code(c *codec.Coder) {
	codec.Uint(c, &l.Signer)
	codec.Uint(c, &l.Before)
}

// Ends reports whether the release covers a single-signer denial.
func (l *Release) Ends(d *OldDenial) bool {
	return d.Signer == l.Signer && (d.Epoch < l.Before || l.Before == AllEpochs)
}

// Statement is what a signer signs to approve the release.
func (l *Release) Statement(network Hash) Statement {
	return NewStatement("approve release", network, l)
}

func (r *run) authorizeRelease(u *Update) error {
	authority := &r.summary.Authority
	switch {
	case u.Release == nil:
		return ErrMalformed
	case int(u.Release.Signer) >= len(authority.Signers):
		return ErrNotSigner
	case u.Release.Before <= r.summary.DenialsFrom(u.Release.Signer):
		return ErrDenialEnded
	}
	return r.authorizeApprovals(u)
}

func (r *run) release(l *Release) Refusal {
	r.endDenials(l.Signer, l.Before)
	r.effects = append(r.effects, Effect{Kind: KindRelease})
	return 0
}
