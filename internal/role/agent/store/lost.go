package store

import (
	"slices"

	"meshlock/internal/core/trust"
)

// endedSince returns those machines of the head that a disk has gone back to which a later head, or a denial there, has ended.
// That is final on any branch of the log. A replaced key is not: its machine may have been restored too.
func endedSince(stored, lost *trust.State, denials []*trust.Denial) exclusions {
	between := excludedBetween(stored, lost, nil)
	e := exclusions{from: stored.Height(), to: lost.Height(), gone: slices.Concat(between.gone, between.vacant)}
	if lost.Authority().Epoch > stored.Authority().Epoch { // the older one may lack their signers, or the budget for them
		set := trust.NewDenials(&lost.Sight)
		set.Restore(denials)
		for _, d := range denials {
			for _, t := range d.Targets {
				if set.Blocks(t) && t.Since() <= e.from {
					e.gone = append(e.gone, t.Slot)
				}
			}
		}
	}
	slices.Sort(e.gone)
	return e
}
