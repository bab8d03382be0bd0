package agent

import "meshlock/internal/core/trust"

// A machine without a head verifies the log from the genesis. Whoever was a quorum in an earlier epoch, such as
// a sole founder, can show it a false history from there, or answer for all the signers of an old one. The pin in
// the keys prevents that. It is the token's at first, and then names the epoch of the durable head.
//
// The pin binds a member only until its head has passed the pin. From then on that head decides
// where the machine may move, which can be to a superseding branch that lacks the pinned epoch.

// admits reports whether the pin lets the whole head move on. A member with an older head may replay the blocks up to the pin.
func (k *keyFile) admits(from, next *trust.State) bool {
	return k.onPinnedPath(&next.Trail) || k.credential != nil && from.Height() > 0 && next.Height() < k.pin.Height
}

// releasePin lifts the pin in memory, once a member's whole head has passed it. The disk keeps the pin.
func (k *keyFile) releasePin(head *trust.State) {
	if k.credential != nil && k.pin != (trust.Pin{}) && head.Height() >= k.pin.Height {
		k.lasting, k.pin = k.pin, trust.Pin{}
	}
}

// movePin follows each durable head. It costs one write for each change of authority.
func (k *keyFile) movePin(head *trust.State) {
	k.releasePin(head)
	next, released := head.Pin(), k.credential != nil && k.pin == (trust.Pin{})
	// The genesis opens the first epoch, so even the zero pin names that one.
	sameEpoch := next.Epoch == k.lasting.Epoch && (next.Epoch == 0 || next.Opening == k.lasting.Opening)
	if released && !sameEpoch && next.Height >= k.lasting.Height {
		k.lasting, k.pinned = next, head.Authority().Coordinators
		k.file.Save()
	}
}
