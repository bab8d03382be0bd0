package store

import (
	"slices"

	"meshlock/internal/core/trust"
)

// excludedByLost returns all that a head and the denials at it have shut out, since the one that a disk has gone back to. That was before some time.
func excludedByLost(stored, lost *trust.State, denials []*trust.Denial, before uint64) []exclusions {
	sealed := excludedBetween(stored, lost, nil)
	sealed.lostAt, sealed.relocked = before, !slices.Equal(stored.Authority().Disablements, lost.Authority().Disablements)
	denied := exclusions{from: lost.Height(), to: lost.Height(), lostAt: before}
	if lost.Authority().Epoch == stored.Authority().Epoch {
		return []exclusions{sealed}
	}
	// The older authority may lack their signers, or the budget for them.
	set := trust.NewDenials(&lost.Sight)
	set.Restore(denials)
	for _, d := range denials {
		for _, t := range d.Targets {
			if set.Blocks(t) {
				denied.vacant = append(denied.vacant, t.Slot)
			}
		}
	}
	slices.Sort(denied.vacant)
	return []exclusions{sealed, denied}
}
