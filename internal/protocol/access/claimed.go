package access

import "meshlock/internal/protocol/node"

// Claimed returns the slot that the other end of a guarded link has shown, for as long as no head bears that out.
func Claimed(guarded node.Link) (slot uint32, shown bool) {
	if l, ok := guarded.(*link); ok && len(l.shown) > 0 {
		return l.shown[0].Slot, true
	}
	return 0, false
}
