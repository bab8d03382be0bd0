package feed

import (
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Under version 3 of the rules, an agent of 0.8.0 replays no block, so it has none to pass on. A machine that followed it would have to take
// every head from a checkpoint, and would verify no update. So while a network supports such agents, upgraded nodes say that they are
// on each link, before their first mark. An old agent's denials, evidence and pages are as good as anyone's, so it still serves as a spare.

// A release is what the two ends of a link know of each other's programs.
type release struct {
	// upgraded says that the other end has sent wire.Upgraded, and toldUpgraded that this end has.
	upgraded, toldUpgraded bool
}

// tellUpgraded also answers one that has said so, since that may be behind the head that ended support for old agents.
func (st *station) tellUpgraded(p *peer) {
	if !p.toldUpgraded && (p.upgraded || !st.State().Settings().Binds) {
		p.toldUpgraded = true
		st.send(p, wire.Encode(&wire.Upgraded{}))
	}
}

func (st *station) onUpgraded(p *peer) {
	p.upgraded = true
	st.tellUpgraded(p)
}

// outdated reports whether a peer is an agent of 0.8.0 that can neither replay this node's newest blocks nor pass any on.
func (st *station) outdated(p *peer) bool {
	head := st.State()
	return p.Marked && !p.upgraded && head.Authority().HasRecords() && !head.Settings().Binds
}

// Outdated reports whether the other end of a link is such an agent. It is of no use as a parent.
func (st *station) Outdated(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && st.outdated(p)
}
