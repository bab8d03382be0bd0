package agent

import (
	"errors"
	"slices"
)

// pagesDue is how long the gate may wait for its peers' pages, before they are taken to be withheld.
const pagesDue = 2 * wantLimit

// dropPageless parts with the peers that keep the gate's head back, if they cannot be reached.
// They have no traffic to lose, and would keep out every machine that has joined or rotated since.
func (a *Agent) dropPageless() {
	pageless := a.peers.Pageless(a.gateView())
	if len(pageless) > fewPeers {
		return
	}
	tunnel, hears := a.cfg.Tunnel.(hearer)
	for _, p := range pageless {
		if hears && tunnel.HeardWithin(p.Address(), pagesDue) {
			continue
		}
		a.ReachAgain(p.Address(), func(_ Peer, err error) {
			if errors.Is(err, ErrUnreachable) && slices.Contains(a.peers.Pageless(a.gateView()), p) {
				a.peers.Remove(p.Credential.Slot, err)
				a.env.Post(a.reconsider)
			}
		})
	}
}
