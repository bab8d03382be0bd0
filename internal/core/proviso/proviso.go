// Package proviso lets an update of admissions say "unless this key is withdrawn first".
//
// The log does not know which tokens a depot's closure ends, and a signed update may wait for any time. So the issuer
// names the mark of the next closure, and once that is in the log no signer votes to let those machines in.
//
// A proviso is a copy of one of the update's admissions, on a token of no uses whose key is the mark. Every release
// seals that as a refused item, so blocks are built and replayed as they always were.
// It covers the admission that it copies, and the later ones into the same depot.
package proviso

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// ErrLapsed says that an update has admissions that must not take effect.
var ErrLapsed = fmt.Errorf("%w since these admissions were signed", trust.ErrTokenWithdrawn)

// Unless makes a proviso out of a vouched admission.
func Unless(mark trust.PublicKey, a trust.Admission) trust.Admission {
	a.Token, a.TokenUses = mark, 0
	return a
}

// Is reports whether an item is a proviso, and so no machine's request.
func Is(a *trust.Admission) bool { return a.TokenUses == 0 && a.Token != trust.PublicKey{} }

// Lapsed returns the positions of the admissions that are covered by a proviso whose mark is withdrawn.
func Lapsed(u *trust.Update, withdrawn func(trust.PublicKey) bool) (items []int) {
	copied := map[trust.PublicKey]bool{}
	for i := range u.Admissions {
		if a := &u.Admissions[i]; Is(a) && withdrawn(a.Token) {
			copied[a.Identity] = true
		}
	}
	if len(copied) == 0 {
		return nil
	}
	closed := map[string]bool{}
	for i := range u.Admissions {
		a := &u.Admissions[i]
		depot := trust.FoldName(a.Depot)
		if closed[depot] = closed[depot] || copied[a.Identity]; closed[depot] && !Is(a) {
			items = append(items, i)
		}
	}
	return items
}

// Check returns ErrLapsed if any of an update's admissions has lapsed.
func Check(u *trust.Update, withdrawn func(trust.PublicKey) bool) error {
	if len(Lapsed(u, withdrawn)) > 0 {
		return ErrLapsed
	}
	return nil
}

// CheckBlock refuses a block that lets a machine in by an admission that has lapsed in the log below it. A leader of 0.7.0
// cannot leave such an update out, so two kinds of block pass: one in which the log's own rules refuse those admissions, and one
// that holds the mark too, whose receipt then shows those machines.
func CheckBlock(p *trust.Proposal, parent *trust.Directory) error {
	withdrawn := func(key trust.PublicKey) bool { return parent.Token(key).Withdrawn }
	for i := range p.Entries {
		entry := &p.Entries[i]
		if slices.ContainsFunc(Lapsed(&entry.Update, withdrawn), func(item int) bool { return entry.Outcomes[item].Refusal == 0 }) {
			return fmt.Errorf("update %d of block %d: %w", i, p.Header.Height, ErrLapsed)
		}
	}
	return nil
}
