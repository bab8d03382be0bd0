package denial

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A signer that is behind can complete a release or an outdated removal with an approval that was taken back. Such a denial
// is void, as trust.Trail.CheckDiscards says. A server looks the discard up in its log. A machine has no log: it remembers
// the discards in the blocks that it applies, and is shown any other by a node that refuses the denial.

// keptDiscards is how many of each signer's discards a machine remembers.
const keptDiscards = 128

// GoByLog makes the set a server's, which goes by the sealed discards alone, as its blocks and votes do.
func (set *Set) GoByLog(discarded trust.Discards) { set.logged = discarded }

// DiscardOf returns the signed discard of an approval, if this machine remembers it.
func (set *Set) DiscardOf(s trust.Statement, approval trust.Vote) *trust.Update {
	wanted := trust.NewDiscard(s, approval.Signature)
	for _, u := range set.discards[approval.Signer] {
		if *u.Record.(*trust.Discard) == *wanted {
			return u
		}
	}
	return nil
}

// discardsAgainst leaves out those of a signer that the denial removes, which must not be able to end its own removal.
func (set *Set) discardsAgainst(d *trust.OldDenial) trust.Discards {
	return func(s trust.Statement, approval trust.Vote) bool {
		return d.Removes(approval.Signer) == nil && (set.logged != nil && set.logged(s, approval) || set.DiscardOf(s, approval) != nil)
	}
}

// Void reports whether a denial rests on a discarded approval, and is of a kind that does not outlast that.
func (set *Set) Void(d *trust.OldDenial) bool {
	u := d.Update()
	if u == nil {
		return false
	}
	known := set.byID[d.ID()]
	return known != nil && known.void && slices.Equal(known.Approvals, d.Approvals) || set.whole.CheckDiscards(u, set.discardsAgainst(d)) != nil
}

// AddDiscard verifies a discard that a machine is shown, and reports whether that was news about a denial which it holds.
func (set *Set) AddDiscard(v *trust.Verifier, u *trust.Update) (news bool, err error) {
	discard, isDiscard := u.Record.(*trust.Discard)
	concerns := func(e *entry) bool {
		return slices.ContainsFunc(e.Approvals, func(approval trust.Vote) bool {
			if approval.Signer != u.Signer {
				return false
			}
			statement := e.Statement(set.head.Network)
			return *trust.NewDiscard(statement, approval.Signature) == *discard && set.DiscardOf(statement, approval) == nil
		})
	}
	if set.logged != nil || !isDiscard || !slices.ContainsFunc(slices.Concat(set.releases, set.removals), concerns) {
		return false, nil
	}
	if err := set.head.CheckAuthors(v, []*trust.Update{u})[0]; err != nil {
		return false, err
	}
	set.remember(*u)
	set.review()
	return true, nil
}

func (set *Set) remember(discard trust.Update) {
	if set.discards == nil {
		set.discards = map[trust.SignerID][]*trust.Update{}
	}
	known := set.discards[discard.Signer]
	set.discards[discard.Signer] = append(slices.Clip(known[max(0, len(known)+1-keptDiscards):]), &discard)
}

// noteDiscards reports whether some blocks hold any.
func (set *Set) noteDiscards(applied []trust.Applied) (found bool) {
	for i := range applied {
		for j := range applied[i].Entries {
			if u := &applied[i].Entries[j].Update; u.Kind == trust.KindDiscard {
				found = true
				if set.logged == nil {
					set.remember(*u)
				}
			}
		}
	}
	return found
}

// dropVoidReleases returns the revocations that such releases had lifted, which it puts back.
func (set *Set) dropVoidReleases() (back []*entry) {
	for _, r := range set.entries(func(e *entry) bool { return e.Kind == trust.DenyRelease && set.Void(e.OldDenial) }) {
		if set.settled(r.OldDenial) {
			continue
		}
		set.forget(r)
		for _, d := range r.lifted {
			if !bySingleSigner(d) || !set.endedByLog(d) {
				back = append(back, set.enter(d, d.ID(), open))
			}
		}
	}
	return back
}

// lift forgets a revocation that is released. Its releases keep it until they are sealed.
func (set *Set) lift(e *entry) {
	set.forget(e)
	for _, r := range set.releases {
		approved := slices.ContainsFunc(e.Approvals, func(v trust.Vote) bool { return v.Signer == r.Signer })
		if e.inForce() && (approved || bySingleSigner(e.OldDenial) && r.Release().Ends(e.OldDenial)) {
			r.lifted = append(slices.Clip(r.lifted), e.OldDenial)
		}
	}
}
