package feed

import (
	"meshlock/internal/core/chain"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A jump proves no descent. So a machine keeps the head that it has left, with its roster, as its anchor.
// It lets go once a server has proved that block to be in the log, or the log has named it as superseded.
// Until then it refuses the machines that the anchor had ended. If the proof fails, it shows the anchor as a rival.

// An Anchor is a head that a machine has left without a proof of descent.
type Anchor struct {
	*trust.State
	// Suspect says that the machine's present head seems to have a machine which this one had ended, or that a proof has failed.
	Suspect bool
}

type anchoring struct {
	anchor *Anchor
	// inquiredAt is the head against which the proof was last asked for.
	inquiredAt *trust.Trail
}

// Anchor returns the machine's anchor, or nil.
func (st *station) Anchor() *Anchor { return st.anchor }

// idleAt reports whether no server could say more of the anchor than a later head does.
func (a *Anchor) idleAt(head *trust.State) bool {
	return head.Settles(a.Head(), nil) || !a.Suspect && !head.Provable(a.Height())
}

// anchorFor returns nil for one that would be idle.
func anchorFor(left, next *trust.State) *Anchor {
	if left.Height() == 0 || !next.Authority().HasTickets() || next.Settles(left.Head(), nil) {
		return nil
	}
	anchor := &Anchor{left, !left.Precedes(&next.Trail) || supersede.Revives(left, next)}
	if anchor.idleAt(next) {
		return nil
	}
	return anchor
}

// moveAnchor follows each new head. Of two heads that it has left, a machine keeps the older, unless only the other is suspect.
func (st *station) moveAnchor(left, next *trust.State, replayed bool) {
	anchor := st.anchor
	if anchor != nil && anchor.idleAt(next) {
		anchor = nil
	}
	if !replayed && !st.isServer() && (anchor == nil || !anchor.Suspect) {
		if another := anchorFor(left, next); anchor == nil || another != nil && another.Suspect {
			anchor = another
		}
	}
	st.setAnchor(anchor)
}

func (st *station) setAnchor(anchor *Anchor) {
	if anchor == st.anchor {
		return
	}
	if st.anchor, st.inquiredAt = anchor, nil; st.config.Anchored != nil {
		st.config.Anchored(anchor)
	}
}

// Inquiry returns the question about the anchor that a server can answer. The feed takes the answer.
func (st *station) Inquiry() wire.Message {
	if st.inquiredAt == nil {
		st.inquiredAt = new(st.State().Trail)
	}
	return &wire.AskDescent{Of: st.anchor.Height(), At: st.inquiredAt.Height()}
}

// inquire spares the machine a link of its own, if it has just jumped with a server's help.
func (st *station) inquire(p *peer) {
	if p != nil && st.anchor != nil && st.inAuthority(p) {
		st.send(p, wire.Encode(st.Inquiry()))
	}
}

// A blockProver is a Store that has the hashes of its earlier blocks.
type blockProver interface {
	ProveBlock(height, at uint64) (chain.Proof, error)
}

func (st *station) onAskDescent(p *peer, m *wire.AskDescent) {
	if log, ok := st.store.(blockProver); ok && m.At <= st.State().Height() && p.Link.Backlog() <= maxUnread {
		proof, _ := log.ProveBlock(m.Of, m.At) // without one, the machine shows its anchor
		st.send(p, wire.Encode(&wire.Descent{AskDescent: *m, Proof: proof}))
	}
}

func (st *station) onDescent(p *peer, m *wire.Descent) {
	switch anchor, at := st.anchor, st.inquiredAt; {
	case at == nil || m.AskDescent != wire.AskDescent{Of: anchor.Height(), At: at.Height()} || !st.inAuthority(p):
	case at.Settles(anchor.Head(), m.Proof):
		st.setAnchor(nil)
	default:
		anchor.Suspect, st.inquiredAt = true, nil
		st.send(p, wire.Encode(BranchOf(anchor.State)))
	}
}
