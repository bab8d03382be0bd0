package service

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// A Search asks for a list of machines, or for part of one.
type Search struct {
	control.Query
	// Idle, unless it is nil, keeps the machines in the roster that the signer has not seen for so long. Each comes
	// with its Seen. The signer first asks every machine for a sign of life, unless the time is 0, which keeps them all.
	Idle *time.Duration
	// After leaves out the machines whose identities are not above it.
	After trust.PublicKey
	// Enough, unless it is 0, ends the list once it has at least so many machines. None with a lower identity is left out.
	Enough int
}

// A Listing is the machines that match a query.
type Listing struct {
	Machines control.Machines `json:"machines"`
	// Unsure are left out although they may match, because blocks were lost.
	Unsure control.Machines `json:"unsure,omitempty"`
	Vantage
}

// List answers from the node's own head. Call CatchUp first to answer for the network.
func (s Service) List(ctx context.Context, search Search) (Listing, error) {
	machines := control.Machines{}
	list, err := s.ListPages(ctx, search, func(page control.Machines) error {
		machines = append(machines, page...)
		return nil
	})
	list.Machines = machines
	return list, err
}

// ListPages is List for a caller that takes the machines a page at a time, and so gets none in the Listing. No page is empty.
func (s Service) ListPages(ctx context.Context, search Search, take func(control.Machines) error) (list Listing, err error) {
	q := &search.Query
	q.Name, q.Depot = selection.Composed(q.Name), selection.Composed(q.Depot)
	if err := s.requireDepot(q.Depot); err != nil {
		return list, err
	}
	if search.Idle != nil && *search.Idle != 0 {
		began := time.Now()
		if err := s.callRoll(ctx, search); err != nil {
			return list, err
		}
		search.Idle = new(max(*search.Idle, time.Since(began)+time.Second)) // however slow that was, a machine that answered is not idle
	}
	list.Vantage, err = s.vantage(ctx)
	if err == nil {
		err = s.readPages(ctx, search, take)
	}
	if err == nil && (q.Name+q.Key+q.Signer != "" || len(q.Tokens) > 0) {
		list.Unsure, err = call(ctx, s, control.UnsureRoute, *q)
	}
	list.Unsure = s.seenOf(list.Unsure)
	return list, err
}

func (s Service) readPages(ctx context.Context, search Search, take func(control.Machines) error) error {
	q := control.PageQuery{Query: search.Query, After: search.After, Limit: control.MaxPage}
	if search.Enough > 0 {
		q.Limit = min(search.Enough, control.MaxPage)
	}
	for taken := 0; search.Enough == 0 || taken < search.Enough; {
		page, err := s.readPage(ctx, q, search.Idle)
		page.Machines = s.seenOf(page.Machines)
		if err == nil && len(page.Machines) > 0 {
			err = take(page.Machines)
		}
		if err != nil || page.Last == (trust.PublicKey{}) {
			return err
		}
		taken += len(page.Machines)
		q.After, q.Height, q.Limit = page.Last, page.Height, min(4*q.Limit, control.MaxPage)
	}
	return nil
}

func (s Service) readPage(ctx context.Context, q control.PageQuery, idle *time.Duration) (control.Page, error) {
	if idle != nil {
		page, err := call(ctx, s, control.SeenRoute, q)
		page.Machines = slices.DeleteFunc(page.Machines, func(m control.Machine) bool { return m.Seen == nil || m.Seen.Idle() < *idle })
		return page, err
	}
	page, err := call(ctx, s, control.PageRoute, q)
	if q.After == (trust.PublicKey{}) && control.IsOtherRelease(err) { // a server of 0.8.0 has no pages
		page.Machines, err = call(ctx, s, control.MachinesRoute, q.Query)
	}
	return page, err
}
