package service

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// heldCall is more than a node holds a call for events while it waits for a block.
const heldCall = time.Second

// Events gives emit the events after the query's place, a page at a time, up to the node's head. A page may be empty.
//
// If the query has Wait set it follows the log until ctx ends, and calls emit about twice a second while nothing happens.
// It then fails if the node loses touch with the signers, so that a follower does not take an outage for a quiet day.
func (s Service) Events(ctx context.Context, q control.EventQuery, emit func([]control.Event) error) (err error) {
	s.Timeout += heldCall
	if q.Machine, err = s.machineFilter(ctx, q.Machine); err != nil {
		return err
	}
	q.Depots = slices.Clone(q.Depots)
	for i := range q.Depots {
		if q.Depots[i], err = s.DepotAsStored(ctx, q.Depots[i]); err != nil {
			return err
		}
		if err := s.requireDepot(q.Depots[i]); err != nil {
			return err
		}
	}
	if len(q.Depots) == 0 {
		q.Depots = s.Depots
	}
	for {
		page, err := call(ctx, s, control.EventsRoute, q)
		if err == nil {
			err = emit(page.List)
		}
		switch atHead := page.Through >= page.Head; {
		case err != nil:
			return err
		case atHead && !q.Wait:
			return nil
		case atHead && page.Stale:
			return control.Errorf(control.Unavailable, "this node has heard from no quorum of late, so it may lack events above height %d", page.Head).
				WithHint("resume after the last event, here or on another server")
		case page.Through >= q.After.Height:
			q.After = control.EndOf(page.Through)
		}
	}
}

// machineFilter turns a key into its machine's identity. A text that means no machine stays, since that may yet join.
func (s Service) machineFilter(ctx context.Context, text string) (string, error) {
	if text == "" {
		return "", nil
	}
	chosen, err := s.Resolve(ctx, text)
	switch spelling, meaning := chosen.Meaning(text); {
	case meaning.Ambiguous:
		return "", control.Errorf(control.NotFound, "%s", meaning.Problem)
	case meaning.Machine != nil && query.ReadText(spelling).StaysWith(meaning.Machine):
		return meaning.Machine.Identity.String(), err
	default:
		return spelling, err
	}
}
