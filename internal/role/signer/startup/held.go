package startup

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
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

// SetHeld says what the signer has held, by a record outside its store. Height 0 forgets that.
func (c *Check) SetHeld(height uint64, seals trust.Seals) { c.held, c.seals = height, seals }

// RaiseHeld adds a sealed head that the signer has voted on, if that is higher.
func (c *Check) RaiseHeld(head trust.SealedHeader) {
	if head.Header.Height > c.held {
		c.held, c.seals = head.Header.Height, append(c.seals, head)
	}
}

// Held returns that height.
func (c *Check) Held() uint64 { return c.held }

// SetBack reports that the store is older than one that a signer has had, or empty although the network is not new.
func (c *Check) SetBack() bool { return c.head().Height() < c.MostHeld() }

// HasHeld returns the seals of more than the signer now has, for it to sign and show to others, or nil.
func (c *Check) HasHeld() *wire.HasHeld {
	has := c.head().Height()
	if seals := c.seals.Above(has); c.held > has && len(seals) > 0 {
		return &wire.HasHeld{Has: has, Seals: seals}
	}
	return nil
}

// ReceiveHeld takes another signer's answer to this one's roll call.
func (c *Check) ReceiveHeld(sender trust.SignerID, m *wire.HasHeld) {
	head := c.head()
	statement := m.Statement(head.Network, c.cfg.RollCall().Nonce)
	if !c.cfg.Voting() && head.Authority().CheckVote(c.cfg.Verifier, statement, trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		c.memories[sender] = &memory{m, c.env.Uptime(), head.Reached(c.cfg.Verifier, m.Seals), head.Authority().Epoch}
	}
}

// heldByOthers returns the signer that has held most above the head, and that height, or 0. The word of one at another
// height lasts only while it is repeated, since the blocks that it lacks may show it that approvers gave those up.
func (c *Check) heldByOthers() (who trust.SignerID, height uint64) {
	head, call := c.head(), c.cfg.RollCall()
	if len(c.memories) == 0 || c.cfg.Voting() || call.MostCaughtUp(head) {
		return 0, 0
	}
	for _, id := range slices.Sorted(maps.Keys(c.memories)) {
		m := c.memories[id]
		if epoch := head.Authority().Epoch; m.epoch != epoch {
			m.held, m.epoch = head.Reached(c.cfg.Verifier, m.Seals), epoch
		}
		if m.held > max(height, head.Height()) && !c.sealsAgain(m.held, m.Seals) && (m.Has == head.Height() || c.env.Uptime()-m.at < memoryLasts) {
			who, height = id, m.held
		}
	}
	return who, height
}

// sealsAgain reports whether all that was held above the head is one block, on which a signer is still locked.
func (c *Check) sealsAgain(held uint64, seals trust.Seals) bool {
	at := slices.IndexFunc(seals, func(h trust.SealedHeader) bool { return h.Header.Height == held })
	if at < 0 || held != c.head().Height()+1 {
		return false
	}
	lock := c.cfg.Lock()
	if lock == nil || lock.Block.Header != seals[at].Header {
		lock = c.cfg.RollCall().Locked(&seals[at].Header)
	}
	// A higher seal that proves nothing is false, unless the locked block names other voters.
	return lock != nil && (!slices.ContainsFunc(seals, func(h trust.SealedHeader) bool { return h.Header.Height > held }) || keepsAuthority(&lock.Block))
}

func keepsAuthority(block *trust.Block) bool {
	entries, err := block.Entries()
	return err == nil && !slices.ContainsFunc(entries, func(e trust.Entry) bool { return e.Update.Change != nil })
}

// ownHeld is the highest that this signer has held and may have lost, until it votes.
func (c *Check) ownHeld() uint64 {
	if !c.sealsAgain(c.held, c.seals) {
		return c.held
	}
	return c.head().Height()
}

// MostHeld is the highest that this signer or another has held and may have lost.
func (c *Check) MostHeld() uint64 {
	_, height := c.heldByOthers()
	return max(height, c.ownHeld())
}

// whoHeld names that signer, for a status.
func (c *Check) whoHeld() string {
	if who, height := c.heldByOthers(); height > c.ownHeld() {
		return "signer " + c.head().Authority().Signers[who].Name
	}
	return "it"
}
