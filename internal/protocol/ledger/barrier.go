package ledger

import (
	"bytes"
	"slices"

	"meshlock/internal/core/trust"
)

// A request to amend a machine that is as wished changes nothing, so the log's rules would let an earlier amendment that is
// still on its way undo it. Such a request logs a barrier instead: no amendment that one signer made before it is sealed after it.
// An amendment shows when it was made by the Seen of its machines, which is the first height that could have it.

// barrier is what a KeepOut names in place of a machine.
var barrier = trust.Target{Identity: trust.PublicKey(bytes.Repeat([]byte{0xff}, len(trust.PublicKey{})))}

// NewBarrier returns the record of a barrier.
func NewBarrier(permit trust.PublicKey) *trust.Sought {
	return KeepOut([]trust.Target{barrier}, permit)
}

// IsBarrier reports whether an update is one.
func IsBarrier(u *trust.Update) bool {
	return IsKeepOut(u) && u.Record.(*trust.Sought).Machines[0] == barrier
}

// Barred reports whether an update is one signer's amendment from before the latest barrier.
// A signer of 0.10.0 gives the height of the admission as Seen. That says nothing, so its amendments are never barred.
func (l *Ledger) Barred(u *trust.Update) (bool, error) {
	if u.Kind != trust.KindAmend || l.Loading() {
		return false, nil
	}
	var height uint64
	_, err := l.get(keptOutRows.key(barrier.Identity[:8]...), number(&height))
	return slices.ContainsFunc(u.Amendment.Machines, func(m trust.Amend) bool {
		k := l.directory.Ref(m.Machine)
		return k != nil && k.Target().Since() < m.Machine.Seen && m.Machine.Seen <= height
	}), err
}
