package signer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A signer whose store was set back may be the only one to know that blocks are lost, so it tells the others that start.
// Its word proves nothing. A liar gains that signers which mostly start together wait for approvers.

// A memory is another signer's word that it has held more than it has.
type memory struct {
	has, held uint64
	at        time.Duration
}

// tellHeld answers a roll call. A restore on a new host leaves only a guess that there was a first block.
func (se *sealer) tellHeld(via node.Link, to trust.PublicKey, call *wire.RollCall) {
	if held := se.canvass.held; held > se.state().Height() && (held > 1 || len(se.cfg.Past.Replicas) > 0) {
		m := &wire.HasHeld{Has: se.state().Height(), Held: held}
		m.Signature = se.cfg.Sealing.Sign(m.Statement(se.state().Network, call.Nonce))
		se.mail(via, to, m)
	}
}

func (se *sealer) receiveHeld(sender trust.SignerID, m *wire.HasHeld) {
	statement := m.Statement(se.state().Network, se.voting.rollCall.Nonce)
	if !se.voter.Ready() && se.state().Authority().CheckVote(se.verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		se.canvass.memories[sender] = memory{m.Has, m.Held, se.env.Uptime()}
	}
}

// heldByOthers returns the signer that has held most above the head, and that height, or 0. The word of one at another
// height lasts only while it is repeated, since the blocks that it lacks may show it that approvers gave those up.
func (se *sealer) heldByOthers() (who trust.SignerID, height uint64) {
	c, head, call := &se.canvass, se.state(), se.voting.rollCall
	if len(c.memories) == 0 || se.voter.Ready() || call.MostCaughtUp(head) {
		return 0, 0
	}
	safe := head.Height()
	if se.voter.Standing().Lock != nil || call.Locked(head) {
		safe++ // that block is sealed again
	}
	for _, id := range slices.Sorted(maps.Keys(c.memories)) {
		if m := c.memories[id]; m.held > cmp.Or(height, safe) && (m.has == head.Height() || se.env.Uptime()-m.at < confirm.WordLasts) {
			who, height = id, m.held
		}
	}
	return who, height
}

// mostHeld is the highest that this signer or another is known to have held, until it votes.
func (se *sealer) mostHeld() uint64 {
	_, height := se.heldByOthers()
	return max(height, se.canvass.held)
}

// whoHeld names that signer, for a status.
func (se *sealer) whoHeld() string {
	if who, height := se.heldByOthers(); height > se.canvass.held {
		return "signer " + se.state().Authority().Signers[who].Name
	}
	return "it"
}
