package service

import (
	"cmp"
	"context"
	"slices"
	"sync"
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
	// datedAhead is how far in the future a block's date may be, and still make it new.
	datedAhead = 2 * time.Minute
	// maxLookBack is how many blocks are searched for new revocations, whatever their dates.
	maxLookBack = 1024
)

// departures holds, by folded depot and identity, until when others may still follow a machine that is no longer let in.
type departures map[string]map[trust.PublicKey]time.Time

// add counts a date in the future as the present.
func (d departures) add(depot string, machine trust.PublicKey, age time.Duration) {
	if depot = trust.FoldName(depot); isNew(age) {
		if d[depot] == nil {
			d[depot] = map[trust.PublicKey]time.Time{}
		}
		d[depot][machine] = time.Now().Add(reparenting - max(age, 0))
	}
}

func isNew(age time.Duration) bool { return -datedAhead < age && age < reparenting }

// departures finds those that the log dates as new, by the signers' clock. It adds the machines that have no date: those that
// this command has just revoked, and the blocked if the wait is about denials. It leaves out what the node cannot tell it.
func (s Service) departures(ctx context.Context, status control.Status, refused []control.Machine, started time.Time) departures {
	d, age := departures{}, func(date time.Time) time.Duration { return time.Since(date.Add(status.ClockSkew)) }
	after := status.Height
	for back := uint64(1); back <= maxLookBack && after > 0; back *= 2 {
		after = status.Height - min(back, status.Height)
		if last, _ := call(ctx, s, control.LogRoute, control.LogRequest{Before: after + 1, Limit: 1}); len(last) == 0 || !isNew(age(last[0].Time)) {
			break
		}
	}
	for after < status.Height {
		page, err := call(ctx, s, control.EventsRoute, control.EventQuery{After: control.EndOf(after), Kinds: []string{trust.KindRevoke.String(), trust.KindLeave.String()}})
		if err != nil || page.Through <= after {
			break
		}
		for _, e := range page.List {
			d.add(e.Depot, e.Identity, age(e.Time))
		}
		after = page.Through
	}
	if slices.ContainsFunc(refused, isBlocked) {
		blocked, _ := call(ctx, s, control.MachinesRoute, control.Query{State: control.StateBlocked})
		refused = slices.Concat(refused, blocked)
	}
	undated := cmp.Or(s.Undated, new(sync.Map))
	for _, m := range refused {
		if m.Revoked != nil {
			undated.Delete(m.Identity)
			d.add(m.Depot, m.Identity, age(m.Revoked.Time))
		} else if m.State != control.StateLeft {
			since, _ := undated.LoadOrStore(m.Identity, started)
			d.add(m.Depot, m.Identity, time.Since(since.(time.Time)))
		}
	}
	return d
}

// formerTrees knows the trees of depots as they were before their latest departures.
// It asks for those only if a machine is silent, and lists a depot only if that has both.
type formerTrees struct {
	departures func() departures
	list       func(depot string) (control.Machines, error)
	listed     map[string]control.Machines
}

// markStranded calls a silent machine unreached if its former parent and spare have each departed or are mute.
func (t formerTrees) markStranded(fleet *control.Fleet) {
	mute, silent := map[trust.PublicKey]bool{}, map[string][]*control.MachineReport{}
	for i, m := range fleet.Listed {
		mute[m.Identity] = !m.Reported()
		if depot := trust.FoldName(m.Depot); m.Answer == control.Silent && !m.Reached() && t.departures()[depot] != nil {
			silent[depot] = append(silent[depot], &fleet.Listed[i])
		}
	}
	for depot, reports := range silent {
		followed := map[trust.PublicKey]bool{}
		for machine, until := range t.departures()[depot] {
			if time.Now().Before(until) {
				followed[machine], mute[machine] = true, true
			}
		}
		if len(followed) == 0 {
			continue
		} else if t.listed[depot] == nil {
			t.listed[depot], _ = t.list(reports[0].Depot) // without a list, none is excused
		}
		ranked := slices.DeleteFunc(slices.Clone(t.listed[depot]), func(m control.Machine) bool { return !isLetIn(m) && !followed[m.Identity] })
		slices.SortStableFunc(ranked, func(a, b control.Machine) int { return cmp.Compare(a.Slot, b.Slot) })
		stranded := map[trust.PublicKey]bool{}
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
