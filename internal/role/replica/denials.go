package replica

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// A leader seals the denials that it enforces, whether or not their authors are running. Signers submit them too,
// for a receipt and to bring the text of a reason, which no denial carries.

// sealable is the updates of the leader's open denials, each in the order in which it is to be sealed.
type sealable struct {
	revocations, removals []trust.Update
	// released are the holds that one of the removals would end. They are sealed only if the log refuses that.
	released []trust.Update
}

func (s sealable) any() bool { return len(s.revocations)+len(s.removals) > 0 }

func (g *reign) sealable() (s sealable) {
	open := g.feed.Blocklist().Open()
	if len(open) == 0 {
		return s
	}
	reasons, burnt := g.pool.reasons(), g.burntByRivals()
	for _, d := range open {
		switch d := d.(type) {
		case *trust.Hold:
			if d.Ticket >= burnt[d.Signer] {
				s.revocations = append(s.revocations, d.Update(reasons[d.Motive.Reason]))
			}
		case *trust.Order:
			s.revocations = append(s.revocations, d.Update(reasons[d.Revocation.Motive.Reason]))
		case *trust.Removal:
			s.removals = append(s.removals, d.Update())
		case *trust.OldDenial:
			// One that is dated ahead may follow a refill on a lost branch. Sealing it would end all its signer's denials.
			if d.Kind == trust.DenySingleSigner && !g.head().Summary.Postdated(d) {
				s.revocations = append(s.revocations, trust.NewSealedDenial(d))
			}
		}
	}
	authority := g.head().Authority()
	s.removals = slices.DeleteFunc(s.removals, func(u trust.Update) bool {
		return g.loading() || !g.wouldSeal(&u.Change.Authority) || g.newReplicas(&u) != nil // its submission waits for those
	})
	slices.SortStableFunc(s.removals, func(a, b trust.Update) int {
		return cmp.Compare(len(authority.NewHandOvers(&b.Change.Authority)), len(authority.NewHandOvers(&a.Change.Authority)))
	})
	s.revocations = slices.DeleteFunc(s.revocations, func(u trust.Update) bool {
		released := u.Hold != nil && slices.ContainsFunc(s.removals, func(r trust.Update) bool { return slices.Contains(r.Change.Burn, u.Signer) })
		if released {
			s.released = append(s.released, u)
		}
		return released
	})
	return s
}

// wouldSeal reports whether the signers that can vote now would be a quorum of another authority.
// A removal that would stop the log stays a denial until they are.
func (r *Replica) wouldSeal(next *trust.Authority) bool {
	voters, _ := r.heardSigners()
	votes := 0
	for _, id := range voters {
		votes += next.Weight(id)
	}
	return votes >= next.Quorum()
}

// reasons returns the texts that have come with queued updates, by their digests.
func (p *pool) reasons() map[trust.Hash]*trust.Reason {
	reasons := map[trust.Hash]*trust.Reason{}
	for _, l := range p.lanes {
		for i := 0; l.class.urgent() && i < len(l.queue); i++ {
			if u := l.queue[i].update; u.Reason != nil {
				reasons[u.Motive().Reason] = u.Reason
			}
		}
	}
	return reasons
}

// enforce has the replica take a submitted hold or order as a denial, so that the blocklist alone decides whether it may be sealed.
func (r *Replica) enforce(u *trust.Update) error {
	switch u.Kind {
	case trust.KindHold:
		return cmp.Or(r.head().Summary.CheckHold(u.Hold), r.feed.Deny(u.Hold))
	case trust.KindOrder:
		return r.feed.Deny(u.AsDenial(r.head().Authority()))
	}
	return nil
}
