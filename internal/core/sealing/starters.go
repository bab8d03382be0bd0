package sealing

import (
	"slices"

	"meshlock/internal/core/trust"
)

// Starters returns the signers that have reported no higher head, and only as having yet to catch up.
func (c *RollCall) Starters(head *trust.State) []trust.SignerID {
	b := ballotAfter(head, c.verifier)
	answered, caughtUp := c.counted(&b, false), c.counted(&b, true)
	return slices.DeleteFunc(b.ActiveIDs(), func(id trust.SignerID) bool {
		key := b.Signers[id].SealingKey
		return !slices.Contains(answered, key) || slices.Contains(caughtUp, key)
	})
}

// Locked reports whether a signer has reported a lock on a block.
func (c *RollCall) Locked(on *trust.Header) bool {
	return slices.ContainsFunc(c.answers, func(a answer) bool { return a.Standing.Lock != nil && a.Standing.Lock.Block.Header == *on })
}
