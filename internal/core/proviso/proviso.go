// Package proviso lets an update of admissions say "unless this key is withdrawn first".
//
// The log does not know which tokens a depot's closure ends, and a signed update may wait for any time. So the issuer
// names the mark of the next closure, and once that is in the log no replica proposes the update and no signer votes for it.
//
// A proviso is a copy of one of the update's admissions, on a token of no uses whose key is the mark. Every release
// seals that as a refused item, so blocks are built and replayed as they always were.
package proviso

import (
	"fmt"

	"meshlock/internal/core/trust"
)

// ErrLapsed says that an update can never be sealed.
var ErrLapsed = fmt.Errorf("%w since these admissions were signed", trust.ErrTokenWithdrawn)

// Unless makes a proviso out of a vouched admission.
func Unless(mark trust.PublicKey, a trust.Admission) trust.Admission {
	a.Token, a.TokenUses = mark, 0
	return a
}

// Is reports whether an item is a proviso, and so no machine's request.
func Is(a *trust.Admission) bool { return a.TokenUses == 0 && a.Token != trust.PublicKey{} }

// Check returns ErrLapsed if one of an update's provisos names a withdrawn key.
func Check(u *trust.Update, withdrawn func(trust.PublicKey) bool) error {
	for i := range u.Admissions {
		if a := &u.Admissions[i]; Is(a) && withdrawn(a.Token) {
			return ErrLapsed
		}
	}
	return nil
}

// CheckBlock judges a block by the log below it. One that holds the withdrawal too passes, or
// a leader of 0.7.0 would offer it for ever. Its receipt then shows those machines.
func CheckBlock(p *trust.Proposal, parent *trust.Directory) error {
	withdrawn := func(key trust.PublicKey) bool { return parent.Token(key).Withdrawn }
	for i := range p.Entries {
		if err := Check(&p.Entries[i].Update, withdrawn); err != nil {
			return fmt.Errorf("update %d of block %d: %w", i, p.Header.Height, err)
		}
	}
	return nil
}
