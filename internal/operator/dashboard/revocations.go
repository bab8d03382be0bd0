package dashboard

import (
	"context"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// One refresh reads at most logPages of logPage updates.
const logPages, logPage = 5, 1000

// revocations finds the newest in the log, however far back it is, and reads no block twice.
type revocations struct {
	newest *control.LogEntry
	// reinstated has the reinstatements that have been read, by their updates.
	reinstated map[trust.Hash]control.LogEntry
	// Blocks below read have been looked at. So have those from before up to top, while a search is under way.
	read, before, top uint64
}

func (r *revocations) searching() bool { return r.before > 0 }

// follow takes the end of the log.
func (r *revocations) follow(ctx context.Context, client *control.Client, recent []control.LogEntry) error {
	head := recent[0].Height
	if head+1 < r.read { // its store was replaced
		*r = revocations{}
	}
	if !r.searching() || slices.ContainsFunc(recent, isRevocation) {
		r.top = head
		r.take(recent)
	}
	for pages := 0; r.searching() && pages < logPages; pages++ {
		page, err := control.LogRoute.Call(ctx, client, control.LogRequest{Before: r.before, Limit: logPage})
		if err != nil {
			return err
		}
		r.take(page)
	}
	return nil
}

func (r *revocations) take(page []control.LogEntry) {
	if r.reinstated == nil {
		r.reinstated = map[trust.Hash]control.LogEntry{}
	}
	for _, e := range page {
		if e.Kind == trust.KindReinstate.String() {
			r.reinstated[e.Update] = e
		}
	}
	i := slices.IndexFunc(page, isRevocation)
	if i >= 0 {
		newest := page[i]
		newest.Items = nil
		for _, e := range page[i:] { // within its budget, a signer revokes each machine by an update of its own
			if e.Height == newest.Height && isRevocation(e) && slices.Equal(e.By, newest.By) {
				newest.Items = append(unrefused(e), newest.Items...)
			}
		}
		r.newest = &newest
	}
	if r.before = page[len(page)-1].Height; i >= 0 || r.before <= r.read {
		r.read, r.before = r.top+1, 0
	}
}

// reinstatedSince lists the machines that have been reinstated after the newest revocation, which that may have undone.
func (r *revocations) reinstatedSince() (items []string) {
	if r.newest == nil {
		return nil
	}
	maps.DeleteFunc(r.reinstated, func(_ trust.Hash, e control.LogEntry) bool { return e.Height <= r.newest.Height })
	for _, e := range r.reinstated {
		items = append(items, unrefused(e)...)
	}
	slices.Sort(items)
	return items
}

func isRevocation(e control.LogEntry) bool {
	return e.Kind == trust.KindRevoke.String() && (len(e.Refused) == 0 || len(e.Refused) < len(e.Items))
}

// unrefused leaves out the machines that the log passed over.
func unrefused(e control.LogEntry) (items []string) {
	for i, item := range e.Items {
		if !slices.Contains(e.Refused, i) {
			items = append(items, item)
		}
	}
	return items
}

// denied names the machines that an unsealed denial blocks.
func denied(ctx context.Context, client *control.Client, status *control.Status) (names []string, err error) {
	if status.Denials == 0 {
		return nil, nil
	}
	machines, err := control.MachinesRoute.Call(ctx, client, control.Query{State: control.StateBlocked})
	for _, m := range machines {
		if m.Suspending {
			m.Name += " (only suspended)"
		}
		names = append(names, m.Name)
	}
	return names, err
}

// deniers names the signers of the unsealed revocations that the node holds.
func deniers(unsealed []control.UnsealedRevocation) (names []string) {
	for _, r := range unsealed {
		if r.HeldHere && r.State != control.RevocationLapsed {
			names = append(names, r.By...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
