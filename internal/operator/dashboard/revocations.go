package dashboard

import (
	"context"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// One refresh reads at most logPages of logPage updates.
const logPages, logPage = 5, 1000

// revocations finds the newest in the log, however far back it is, and reads no block twice.
type revocations struct {
	newest *control.LogEntry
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
	i := slices.IndexFunc(page, isRevocation)
	if i >= 0 {
		newest := page[i]
		newest.Items = nil
		for _, e := range page[i:] { // within its budget, a signer revokes each machine by an update of its own
			if e.Height == newest.Height && isRevocation(e) && slices.Equal(e.By, newest.By) {
				newest.Items = append(revoked(e), newest.Items...)
			}
		}
		r.newest = &newest
	}
	if r.before = page[len(page)-1].Height; i >= 0 || r.before <= r.read {
		r.read, r.before = r.top+1, 0
	}
}

func isRevocation(e control.LogEntry) bool {
	return e.Kind == trust.KindRevoke.String() && (len(e.Refused) == 0 || len(e.Refused) < len(e.Items))
}

// revoked leaves out the machines that had already gone.
func revoked(e control.LogEntry) (items []string) {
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
	for i := range machines {
		names = append(names, machines[i].Name)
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
