package daemon

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

const (
	// eventPatience is the longest that a call waits for a new block. The role may have been started again meanwhile, with another ledger.
	eventPatience = 500 * time.Millisecond
	// identifiedAtOnce keeps one turn of the role to about a millisecond.
	identifiedAtOnce = 128
)

// eventsRoute serves the event stream, a page at a time.
func eventsRoute[T any](server *control.Server, s *supervisor[*keeper[T]]) {
	control.Handle(server, control.EventsRoute, func(ctx context.Context, q control.EventQuery) (control.Events, error) {
		type look struct {
			view  query.View
			grown <-chan struct{}
			stale bool
		}
		take := func(k *keeper[T]) (look, error) { return look{k.view(), k.storage().Grown(), k.feed().Stale()}, nil }
		now, err := ask(ctx, s, take)
		if err == nil && q.Wait && now.view.Height() <= query.BlocksBefore(q.After) {
			select {
			case <-now.grown:
				now, err = ask(ctx, s, take)
			case <-time.After(eventPatience):
			case <-ctx.Done():
			}
		}
		if err != nil {
			return control.Events{}, err
		}
		page, err := now.view.Events(q, func(identities []trust.PublicKey) ([]*trust.Credential, error) {
			return credentialsOf(ctx, s, identities)
		})
		page.Stale = now.stale
		return page, classify(s.met(err))
	})
}

// credentialsOf returns the last credential of each identity, or nil for one that the log does not know.
func credentialsOf[T any](ctx context.Context, s *supervisor[*keeper[T]], identities []trust.PublicKey) (all []*trust.Credential, _ error) {
	for some := range slices.Chunk(identities, identifiedAtOnce) {
		found, err := ask(ctx, s, func(k *keeper[T]) (found []*trust.Credential, _ error) {
			for _, identity := range some {
				m, err := k.storage().Identified(identity)
				if err != nil {
					return nil, err
				}
				found = append(found, m.Credential)
			}
			return found, nil
		})
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}
