package daemon

import (
	"context"

	"meshlock/internal/edge/host"
	"meshlock/internal/edge/underlay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// locateOn finds a machine's site off its loop, and calls back on the loop.
func locateOn(h *host.Host) func(found func(wire.Site)) {
	if h.Address().Addr().IsLoopback() {
		return nil
	}
	return func(found func(wire.Site)) {
		go func() {
			if lan, known := underlay.LAN(); known {
				_ = h.Do(func() { found(wire.Site{LAN: lan}) }) // it fails only once the role has ended
			}
		}()
	}
}

// watchNetwork tells an agent of each change to the host's addresses and default routes, until ctx ends.
func watchNetwork(ctx context.Context, h *host.Host, a *agent.Agent) {
	context.AfterFunc(ctx, underlay.WatchNetwork(func() bool {
		h.Post(a.NetworkChanged)
		return true
	}))
}
