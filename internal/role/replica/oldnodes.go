package replica

import "meshlock/internal/protocol/wire"

// This file has all that a replica does for nodes of 0.9.1 once the network has switched to version 4 of the rules.

// outdated reports whether a server has said that it does not know the rules in force. It takes no more blocks, and cannot tell
// that it is stuck. So such a signer counts as no voter, and such a replica is left out of the group, which it might go on leading.
func (r *Replica) outdated(c *conn) bool {
	return c.running != nil && c.running.Rules < r.head().Authority().Policy.Rules
}

// confirmToOldAgent follows a rotation's receipt, whose proof an agent of 0.9.1 may be unable to read.
func (r *Replica) confirmToOldAgent(w waiter, height uint64) {
	if head := r.head(); w.tag&wire.Brief != 0 && head.Authority().HasTickets() && !head.Settings().OldAgentsEnded {
		w.conn.send(&wire.Saved{Tag: w.tag, Height: height})
	}
}
