package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// A Change replaces the authority. The new one's epoch ties the approvals to
// the epoch before it, so a change takes effect at most once.
type Change struct {
	Authority Authority
	// Refill lists the signers whose revocation budgets become full again.
	Refill []SignerID
	// Burn lists the signers, current or not, whose tickets are burnt. That ends their holds. It comes before the Refill.
	Burn []SignerID
	// Dismiss ends the orders and removals that were stale already: those of the epochs before the approvers' own.
	Dismiss bool
	// Revouches keep good machines in when their voucher is cut off.
	Revouches []Revouch
	// Recovery is nil in an ordinary change.
	Recovery *Recovery
	// Settings replace the network's, unless they are nil.
	Settings *Settings
}

func (*Change) kind() Kind { return KindChange }

func (k *Change) codeAction(c *codec.Coder) {
	k.Code(c)
	codec.ListOf(c, &k.Burn, MaxSigners, codec.Uint)
	c.Bool(&k.Dismiss)
	codec.Optional(c, &k.Recovery)
	hasSettings := k.Settings != nil
	if c.Bool(&hasSettings); hasSettings {
		filled(&k.Settings).codeWhole(c)
		k.Settings.codeAccess(c)
	}
}

// Code implements codec.Value for the fields that every version of the rules has.
func (k *Change) Code(c *codec.Coder) {
	k.Authority.Code(c)
	codec.ListOf(c, &k.Refill, MaxActiveSigners, codec.Uint)
	codec.List(c, &k.Revouches, MaxItems)
}

// filled returns what p points to, after making it if it was nil, so that a decoder has somewhere to write.
func filled[T any](p **T) *T {
	if *p == nil {
		*p = new(T)
	}
	return *p
}

// Keeps reports whether a change vouches again for a machine.
func (k *Change) Keeps(t Target) bool {
	return slices.ContainsFunc(k.Revouches, func(kept Revouch) bool { return kept.Machine == t })
}

// RemovesStolen reports whether a change removes a signer of an authority as stolen, or corrects such a removal.
func (k *Change) RemovesStolen(current *Authority) bool {
	return slices.ContainsFunc(current.NewHandOvers(&k.Authority), func(id SignerID) bool { return k.Authority.HandOver(id).stolen() })
}

// Denies reports whether a change that follows an authority travels as a Removal.
func (k *Change) Denies(current *Authority) bool { return len(k.Burn) > 0 || k.RemovesStolen(current) }
