package control

import (
	"context"
	"net/http"
)

type perishableKey struct{}

// markPerishable notes a request that must not be carried out late, because it lowers a defence. A late revocation is still wanted.
func markPerishable(ctx context.Context, r *http.Request) context.Context {
	return context.WithValue(ctx, perishableKey{}, r.URL.Path == DisableRoute.Path || r.URL.Path == DiscardRoute.Path)
}

// Abandoned reports whether such a request's command has given up, as it has if the node was paused. Ask just before acting.
func Abandoned(ctx context.Context) bool {
	caller, remote := ctx.Value(callerKey{}).(*callerConn)
	return remote && ctx.Value(perishableKey{}) == true && caller.hasHungUp()
}
