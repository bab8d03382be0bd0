package daemon

import (
	"context"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
)

// eventPatience is the longest that a call waits for a new block. The role may have been started again meanwhile, with another ledger.
const eventPatience = 500 * time.Millisecond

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
		page, err := now.view.Events(q, func(read func(*ledger.Ledger) error) error {
			_, err := ask(ctx, s, func(k *keeper[T]) (none control.None, _ error) { return none, read(k.storage().Ledger) })
			return err
		})
		page.Stale = now.stale
		return page, classify(s.met(err))
	})
}
