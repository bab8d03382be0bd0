package trust

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// Weak keys are refused where they enter. That is no rule of the log, which may hold
// some from before and must stay valid.

// Weak reports whether anyone can sign for k, because it has a small order, or nobody can.
func (k PublicKey) Weak() bool {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&k))
	return err != nil || point.IsSmallOrder()
}

// Weak reports whether k has a low order, so that every secret shared with it is zero.
func (k NodeKey) Weak() bool {
	// The conversion is several times quicker than an exchange, and works for every honest key.
	if point, err := curve.NewEdwardsPoint().SetMontgomery((*curve.MontgomeryPoint)(&k), 0); err == nil {
		return point.IsSmallOrder()
	}
	_, err := x25519.X25519(make([]byte, x25519.ScalarSize), k[:])
	return err != nil
}

const weakKey = "a weak key, for which anyone can sign or nobody can"

// CheckNewKeys refuses the weak keys that a brings in. For a genesis, before is empty.
func (a *Authority) CheckNewKeys(before *Authority) error {
	for _, s := range a.Signers[min(len(before.Signers), len(a.Signers)):] {
		if s.SigningKey.Weak() || s.SealingKey.Weak() {
			return ErrBadAuthority.with("signer %q has %s", s.Name, weakKey)
		}
	}
	for _, k := range a.Coordinators {
		if k.Key.Weak() && !slices.ContainsFunc(before.Coordinators, func(old Coordinator) bool { return old.Key == k.Key }) {
			return ErrBadAuthority.with("replica %q has %s", k.Address, weakKey)
		}
	}
	return nil
}

// CheckNewKeys refuses a rotation or a change that brings in a weak key. An admission is
// left to its signer, whose later updates would wait for ever behind a refused one.
func (u *Update) CheckNewKeys(current *Authority) error {
	switch {
	case u.Kind == KindRotate:
		return u.Claim.checkNodeKey()
	case u.Kind == KindChange && u.Change != nil:
		return u.Change.Authority.CheckNewKeys(current)
	}
	return nil
}

func (k *Claim) checkNodeKey() error {
	if k.NodeKey.Weak() {
		return ErrMalformed.with("the node key is weak: it has a low order")
	}
	return nil
}

func (a *Application) checkKeys() error {
	if a.Identity.Weak() {
		return ErrMalformed.with("the identity is %s", weakKey)
	}
	return a.checkNodeKey()
}
