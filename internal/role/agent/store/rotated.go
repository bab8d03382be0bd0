package store

import (
	"bytes"
	"slices"

	"meshlock/internal/core/trust"
)

// Rotated reports whether one of the blocks that are still held rotates a machine.
func (c *Chain) Rotated(machine trust.Target) bool {
	return slices.ContainsFunc(c.recent.blocks, func(b trust.SealedBlock) bool {
		if !bytes.Contains(b.Body, machine.Identity[:]) {
			return false
		}
		entries, _ := b.Entries() // it has been replayed
		return slices.ContainsFunc(entries, func(e trust.Entry) bool { return e.Update.Kind == trust.KindRotate && e.Update.Machine == machine })
	})
}
