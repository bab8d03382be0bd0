package agent

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/gate"
	"meshlock/internal/role/agent/store"
)

// ErrNotOwner reports a credential shown by someone without its identity key.
var ErrNotOwner = errors.New("the credential belongs to another identity than the link's")

// A Peer is a machine for which the tunnel passes packets.
type Peer = gate.Peer

func (a *Agent) newGate() *gate.Gate {
	o := &a.cfg.Observer
	added := func(peer Peer, head *trust.Sight) {
		if a.presence.Heard(peer.Credential.Slot, 0); o.PeerAdded != nil {
			o.PeerAdded(peer, head)
		}
	}
	var waiting node.Timer
	return gate.New(gate.Config{
		Tunnel: a.cfg.Tunnel, Release: a.releasePaths, Added: added, Moved: a.headMoved, Removed: o.PeerRemoved, Parted: o.Parted, Met: o.Met,
		HeldBack: func() { later(a.env, &waiting, pagesDue, a.dropPageless) },
	})
}

// enforceBlocks takes up a new head. Applied is the blocks since the last, if they are known.
func (a *Agent) enforceBlocks(last *trust.Sight, applied []trust.Applied) {
	v := a.gateView()
	for _, revouched := range [][]trust.Credential{store.RevouchedIn(applied), a.revouches.held} {
		a.peers.CarryOver(v, revouched)
		a.exchange.CarryOver(revouched)
	}
	a.exchange.FollowRotations(applied)
	a.enforce(gate.OfBlocks(applied, last, v))
}
