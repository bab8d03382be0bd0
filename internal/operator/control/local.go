package control

import (
	"context"
	"sync/atomic"
)

// Local returns a client whose calls go straight to the server's handlers, with no socket and no encoding.
// It is for code in the daemon's own process, and has an operator's rights. Use it once every route has been added.
func (s *Server) Local() *Client { return &Client{local: s, required: new(atomic.Uint64)} }

// callLocal fails in the same words as a call over the socket does.
func (route Route[Q, R]) callLocal(ctx context.Context, c *Client, request Q) (none R, _ error) {
	serve, served := c.local.handlers[route.Path].(func(context.Context, Q) (R, error))
	if !served {
		return none, Errorf(Invalid, noSuchCommand, c.local.role)
	}
	if ctx.Err() != nil {
		return none, c.explain(ctx, ctx.Err())
	}
	reply, err := serve(context.WithValue(ctx, requiredKey{}, c.requiredFor(route.Path)), request)
	switch {
	case err == nil:
		return reply, nil
	case ctx.Err() != nil:
		return none, c.explain(ctx, ctx.Err())
	}
	return none, AsError(err)
}
