package notices

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// Sift returns the stored denials that a node had taken, without what 0.6.0 to 0.8.0 stored and did not enforce.
//
// Those releases stored pardons, and the notices that the pardons lifted. They also stored all of a flood, as
// the proof of a theft. No honest signer has had over two budgets open in one epoch, so a store with more keeps
// the earliest budget of them, as those releases ranked them.
func Sift(stored []trust.Denial, head *trust.Sight) []trust.Denial {
	type account struct {
		signer trust.SignerID
		epoch  uint32
	}
	var allPardons []*trust.OldDenial
	accounts := map[account][]*trust.OldDenial{}
	for _, one := range stored {
		d, isOld := one.(*trust.OldDenial)
		if !isOld {
			continue
		}
		if d.Pardon() {
			allPardons = append(allPardons, d)
		} else if (d.Kind == trust.DenySingleSigner || d.Kind == trust.DenyUndated) && d.Targets[0].Since() <= head.Height() && !head.Gone(d.Targets[0]) {
			key := account{d.Signer, d.Epoch}
			accounts[key] = append(accounts[key], d)
		}
	}
	budget, flood := 0, map[*trust.OldDenial]bool{}
	for i := range head.Epochs {
		budget = max(budget, int(head.Epochs[i].Summary.Authority.Policy.Budget))
	}
	for key, denials := range accounts {
		// The budget of an epoch above the head is unknown.
		if len(denials) > 2*budget && key.epoch <= head.Authority().Epoch {
			slices.SortStableFunc(denials, func(a, b *trust.OldDenial) int { return cmp.Compare(a.Issued, b.Issued) })
			for _, d := range denials[budget:] {
				flood[d] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(stored), func(one trust.Denial) bool {
		d, isOld := one.(*trust.OldDenial)
		if !isOld {
			return false
		}
		pardoned := d.Kind == trust.DenyCarried && slices.ContainsFunc(allPardons, func(p *trust.OldDenial) bool { return pardons(p, d) })
		return d.Pardon() || pardoned || flood[d]
	})
}
