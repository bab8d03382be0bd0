package ledger

import (
	"bytes"
	"encoding/binary"
	"math"

	"meshlock/internal/core/trust"
)

// A request to amend a machine that is as wished changes nothing, so the log's rules would let an earlier amendment that is
// still on its way undo it. Such a request logs a barrier instead: no amendment of its machines that one signer made before it is sealed after it.
// An amendment shows when it was made by the Seen of its machines, which is the first height that could have it.

// everySlot stands for all machines in a barrier.
const everySlot = math.MaxUint32

// barrierAt is what a KeepOut names in place of a slot's machine, which it must not keep out.
func barrierAt(slot uint32) trust.Target {
	mark := bytes.Repeat([]byte{0xff}, len(trust.PublicKey{}))
	binary.BigEndian.PutUint32(mark[4:], slot)
	return trust.Target{Identity: trust.PublicKey(mark)}
}

// NewBarrier returns the record of a barrier for some slots. For none, or more than a record holds, it is for all.
func NewBarrier(slots []uint32, permit trust.PublicKey) *trust.Sought {
	if len(slots) == 0 || len(slots) > trust.MaxItems {
		slots = []uint32{everySlot}
	}
	var marks []trust.Target
	for _, slot := range slots {
		marks = append(marks, barrierAt(slot))
	}
	return KeepOut(marks, permit)
}

// IsBarrier reports whether an update is one.
func IsBarrier(u *trust.Update) bool {
	if !IsKeepOut(u) {
		return false
	}
	first := u.Record.(*trust.Sought).Machines[0]
	return first == barrierAt(binary.BigEndian.Uint32(first.Identity[4:]))
}

// Barred reports whether an update is one signer's amendment from before the latest barrier for one of its machines.
// A signer of 0.10.0 gives the height of the admission as Seen. That says nothing, so its amendments are never barred.
func (l *Ledger) Barred(u *trust.Update) (bool, error) {
	if u.Kind != trust.KindAmend || l.Loading() {
		return false, nil
	}
	for _, m := range u.Amendment.Machines {
		if k := l.directory.Ref(m.Machine); k == nil || m.Machine.Seen <= k.Target().Since() {
			continue
		}
		for _, slot := range []uint32{everySlot, m.Machine.Slot} {
			if height, err := l.LastSought(barrierAt(slot).Identity); err != nil || m.Machine.Seen <= height {
				return err == nil, err
			}
		}
	}
	return false, nil
}
