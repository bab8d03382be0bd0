package daemon

import (
	"meshlock"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// release is what the node tells others that it runs.
func release() wire.Release {
	r, _ := wire.ParseRelease(meshlock.Release()) // that is always three numbers
	return r
}

func reportReleases(status *control.Status, releases map[trust.PublicKey]wire.Release) {
	status.Releases = make(map[trust.PublicKey]string, len(releases))
	for server, r := range releases {
		status.Releases[server] = r.String()
	}
}
