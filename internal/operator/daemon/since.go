package daemon

import (
	"net/netip"
	"os"
	"strconv"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
)

// doubting adds one duty to an observer. A container's connection from before the agent kept any record, as in an upgrade, cannot be found,
// and may be with a machine that the agent never meets. But that machine was admitted by then. So the file at path
// keeps the first height of the record, and doubt is told the address of each peer that was admitted above it.
func doubting(observer agent.Observer, path string, doubt func(netip.Addr)) agent.Observer {
	text, _ := os.ReadFile(path) // there is none at first
	since, err := strconv.ParseUint(string(text), 10, 64)
	known, enforced, added := err == nil, observer.Enforced, observer.PeerAdded
	observer.Enforced = func(e agent.Enforcement) {
		if !known {
			since, known = e.Head.Height(), true
			_ = os.WriteFile(path, strconv.AppendUint(nil, since, 10), 0o600) // it is in memory; else the next start takes its own height
		}
		enforced(e)
	}
	observer.PeerAdded = func(peer agent.Peer, head *trust.Sight) {
		if !known || peer.Credential.Admitted > since {
			doubt(peer.Address())
		}
		added(peer, head)
	}
	return observer
}
