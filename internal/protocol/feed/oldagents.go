package feed

import (
	"slices"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Under version 4 of the rules, an agent of 0.9.1 replays no block, so it has none to pass on. A machine that followed it would have to take
// every head from a checkpoint, and would verify no update. So while a network supports such agents, upgraded nodes say that they are
// on each link, before their first mark. An old agent's denials, evidence and pages are as good as anyone's, so it still serves as a spare.

var upgradedFrames = slices.Concat(wire.Encode(&wire.ReplaysRecords{}), wire.Encode(&wire.ReplaysTickets{}))

// A release is what the two ends of a link know of each other's programs.
type release struct {
	// upgraded says that the other end has sent wire.ReplaysTickets, and toldUpgraded that this end has.
	upgraded, toldUpgraded bool
}

// tellUpgraded also answers one that has said so, since that may be behind the head that ended support for old agents.
func (st *station) tellUpgraded(p *peer) {
	if !p.toldUpgraded && (p.upgraded || !st.State().Settings().OldAgentsEnded) {
		p.toldUpgraded = true
		st.send(p, upgradedFrames)
	}
}

func (st *station) onUpgraded(p *peer) {
	p.upgraded = true
	st.tellUpgraded(p)
}

// outdated reports whether a peer runs 0.9.1, and so can neither replay this node's newest blocks nor pass any on.
func (st *station) outdated(p *peer) bool {
	head := st.State()
	return p.Marked && !p.upgraded && head.Authority().HasTickets() && !head.Settings().OldAgentsEnded
}

// Outdated reports whether the other end of a link is such a peer. It is of no use as a parent.
func (st *station) Outdated(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && st.outdated(p)
}

// readable turns such a peer's request for blocks into one for checkpoints, if it takes either.
func (st *station) readable(p *peer, m *wire.Pull) *wire.Pull {
	if m.Mode == wire.PullBlocks || m.After >= st.State().Height() || !st.outdated(p) {
		return m
	}
	return &wire.Pull{After: m.After, Mode: wire.PullCheckpoints}
}
