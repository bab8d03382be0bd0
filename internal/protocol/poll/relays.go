package poll

import (
	"slices"

	"meshlock/internal/protocol/neighbour"
)

// While the coordinator is down, a signer's poll reaches the depots as its denials do: through the relays, to each root.

// PollThroughRelays sends an open poll on a signer's links to the relays, and reports whether it has any.
func (c *Census) PollThroughRelays(nonce [16]byte) bool {
	open, sent := c.findPoll(nonce), false
	for _, p := range c.table.Peers() {
		if open != nil && c.table.LeadsToRelay(p) {
			c.send(p, open.frames())
			sent = true
		}
	}
	return sent
}

// LinkedToRelay reports whether PollThroughRelays would send anything.
func (c *Census) LinkedToRelay() bool {
	return slices.ContainsFunc(c.table.Peers(), c.table.LeadsToRelay)
}

// relaysTo reports whether a poll that came on one link goes out on another, because this machine is a relay between a signer and a root.
func (c *Census) relaysTo(from, to *neighbour.Peer) bool {
	return from.Spare && to.Spare && !to.Chosen && c.table.InAuthority(from) && !c.table.InAuthority(to)
}
