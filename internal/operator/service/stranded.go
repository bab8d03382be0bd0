package service

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/feed"
)

// A node judges a machine's silence by its depot's tree as that is after a revocation. But a machine that lacks the
// revocation still follows its parents in the tree from before, and the revoked machine may be one of those.

const (
	// reparenting is twice what a machine needs to replace parents that hang.
	reparenting = 25 * time.Second
	// lately is how long a revocation counts as new. It allows for the coordinator's clock, which dates it.
	lately = 2 * time.Minute
)

// formerTrees knows the trees of some refused machines' depots, as they were with those machines.
type formerTrees struct {
	// refused and ranked are by folded depot. A depot is ranked when that is first needed.
	refused, ranked map[string][]control.Machine
	list            func(depot string) (control.Machines, error)
}

func newFormerTrees(refused []control.Machine, list func(depot string) (control.Machines, error)) formerTrees {
	t := formerTrees{map[string][]control.Machine{}, map[string][]control.Machine{}, list}
	for _, m := range refused {
		if m.Revoked == nil || m.Revoked.Time.IsZero() || time.Since(m.Revoked.Time) < lately {
			t.refused[trust.FoldName(m.Depot)] = append(t.refused[trust.FoldName(m.Depot)], m)
		}
	}
	return t
}

// markStranded calls a silent machine unreached if its former parent and spare are each refused or mute.
func (t formerTrees) markStranded(fleet *control.Fleet) {
	mute, silent := map[trust.PublicKey]bool{}, map[string][]*control.MachineReport{}
	for i, m := range fleet.Listed {
		mute[m.Identity] = !m.Reported()
		if depot := trust.FoldName(m.Depot); m.Answer == control.Silent && !m.Reached() && t.refused[depot] != nil {
			silent[depot] = append(silent[depot], &fleet.Listed[i])
		}
	}
	for depot, reports := range silent {
		for _, m := range t.refused[depot] {
			mute[m.Identity] = true
		}
		ranked, stranded := t.rank(depot), map[trust.PublicKey]bool{}
		for rank := feed.Roots; rank < len(ranked); rank++ {
			parent, spare := feed.ParentAndSpare(rank)
			stranded[ranked[rank].Identity] = mute[ranked[parent].Identity] && mute[ranked[spare].Identity]
		}
		for _, report := range reports {
			if ranked == nil || stranded[report.Identity] {
				report.Answer = control.Unreached
			}
		}
	}
}

// rank returns nil if the depot cannot be listed.
func (t formerTrees) rank(depot string) []control.Machine {
	if t.ranked[depot] == nil {
		if listed, err := t.list(t.refused[depot][0].Depot); err == nil {
			all := slices.Concat(t.refused[depot], slices.DeleteFunc(listed, func(m control.Machine) bool { return !isLetIn(m) }))
			slices.SortStableFunc(all, func(a, b control.Machine) int { return cmp.Compare(a.Slot, b.Slot) })
			t.ranked[depot] = slices.CompactFunc(all, func(a, b control.Machine) bool { return a.Identity == b.Identity })
		}
	}
	return t.ranked[depot]
}
