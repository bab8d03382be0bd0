package signer

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A signer whose store was set back may be the only one to know that blocks are lost, so it shows their seals to the others that
// start. Those only make them wait. Taken for a sealed head, they would be a gap that no roster closes, which `recover` refuses.

// memoryLasts outlasts the longest pause between the copies of a large mail.
const memoryLasts = 10 * time.Second

// A memory is another signer's word that it has held more than it has.
type memory struct {
	*wire.HasHeld
	at time.Duration
	// held is what its seals prove to the signers of an epoch.
	held  uint64
	epoch uint32
}

// tellHeld answers a roll call.
func (se *sealer) tellHeld(via node.Link, to trust.PublicKey, call *wire.RollCall) {
	if has := se.state().Height(); se.canvass.held > has {
		if m := (&wire.HasHeld{Has: has, Seals: se.canvass.seals.Above(has)}); len(m.Seals) > 0 {
			m.Signature = se.cfg.Sealing.Sign(m.Statement(se.state().Network, call.Nonce))
			se.mail(via, to, m)
		}
	}
}

func (se *sealer) receiveHeld(sender trust.SignerID, m *wire.HasHeld) {
	head := se.state()
	statement := m.Statement(head.Network, se.voting.rollCall.Nonce)
	if !se.voter.Ready() && head.Authority().CheckVote(se.verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		se.canvass.memories[sender] = &memory{m, se.env.Uptime(), head.Reached(se.verifier, m.Seals), head.Authority().Epoch}
	}
}

// heldByOthers returns the signer that has held most above the head, and that height, or 0. The word of one at another
// height lasts only while it is repeated, since the blocks that it lacks may show it that approvers gave those up.
func (se *sealer) heldByOthers() (who trust.SignerID, height uint64) {
	c, head, call := &se.canvass, se.state(), se.voting.rollCall
	if len(c.memories) == 0 || se.voter.Ready() || call.MostCaughtUp(head) {
		return 0, 0
	}
	for _, id := range slices.Sorted(maps.Keys(c.memories)) {
		m := c.memories[id]
		if epoch := head.Authority().Epoch; m.epoch != epoch {
			m.held, m.epoch = head.Reached(se.verifier, m.Seals), epoch
		}
		if m.held > max(height, head.Height()) && !se.sealsAgain(m.held, m.Seals) && (m.Has == head.Height() || se.env.Uptime()-m.at < memoryLasts) {
			who, height = id, m.held
		}
	}
	return who, height
}

// sealsAgain reports whether all that was held above the head is one block, on which a signer is still locked.
func (se *sealer) sealsAgain(held uint64, seals trust.Seals) bool {
	at := slices.IndexFunc(seals, func(h trust.SealedHeader) bool { return h.Header.Height == held })
	if at < 0 || held != se.state().Height()+1 {
		return false
	}
	lock := se.voter.Standing().Lock
	if lock == nil || lock.Block.Header != seals[at].Header {
		lock = se.voting.rollCall.Locked(&seals[at].Header)
	}
	// A higher seal that proves nothing is false, unless the locked block names other voters.
	return lock != nil && (!slices.ContainsFunc(seals, func(h trust.SealedHeader) bool { return h.Header.Height > held }) || keepsAuthority(&lock.Block))
}

func keepsAuthority(block *trust.Block) bool {
	entries, err := block.Entries()
	return err == nil && !slices.ContainsFunc(entries, func(e trust.Entry) bool { return e.Update.Change != nil })
}

// ownHeld is the highest that this signer has held and may have lost, until it votes.
func (se *sealer) ownHeld() uint64 {
	if c := &se.canvass; !se.sealsAgain(c.held, c.seals) {
		return c.held
	}
	return se.state().Height()
}

// mostHeld is the same for any signer.
func (se *sealer) mostHeld() uint64 {
	_, height := se.heldByOthers()
	return max(height, se.ownHeld())
}

// whoHeld names that signer, for a status.
func (se *sealer) whoHeld() string {
	if who, height := se.heldByOthers(); height > se.ownHeld() {
		return "signer " + se.state().Authority().Signers[who].Name
	}
	return "it"
}
