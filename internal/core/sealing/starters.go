package sealing

import (
	"cmp"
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

// Locked returns a reported lock on a block, or nil. Its block lacks a body until that has been borrowed.
func (c *RollCall) Locked(on *trust.Header) *Lock {
	for _, a := range c.answers {
		if lock := a.Standing.Lock; lock != nil && lock.Block.Header == *on {
			return cmp.Or(c.whole(lock), lock)
		}
	}
	return nil
}
