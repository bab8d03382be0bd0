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
// A barrier ends earlier proposals only for the machines that it contests, or a repeated command would end unrelated ones.

// everySlot stands for all machines in a barrier.
const everySlot = math.MaxUint32

// A barrier's marks say which amendments they end.
const forOneSigner, forProposals = 0xff, 0xfe

// barrierAt is what a barrier names in place of a slot's machine, since a trust.Sought that names a machine keeps it out.
func barrierAt(ends byte, slot uint32) trust.Target {
	mark := bytes.Repeat([]byte{0xff}, len(trust.PublicKey{}))
	mark[3] = ends
	binary.BigEndian.PutUint32(mark[4:], slot)
	return trust.Target{Identity: trust.PublicKey(mark)}
}

// NewBarrier returns the record of a barrier for some slots, which contests others. For no slots, or more than a record holds, it is for all.
func NewBarrier(slots, contested []uint32, permit trust.PublicKey) *trust.Sought {
	if len(slots) == 0 || len(slots)+len(contested) > trust.MaxItems {
		slots = []uint32{everySlot}
	}
	barrier := &trust.Sought{Permit: permit}
	for _, slot := range slots {
		barrier.Machines = append(barrier.Machines, barrierAt(forOneSigner, slot))
	}
	for _, slot := range contested {
		barrier.Machines = append(barrier.Machines, barrierAt(forProposals, slot))
	}
	return barrier
}

// IsBarrier reports whether an update is one.
func IsBarrier(u *trust.Update) bool {
	if !IsKeepOut(u) {
		return false
	}
	first := u.Record.(*trust.Sought).Machines[0]
	return first == barrierAt(forOneSigner, binary.BigEndian.Uint32(first.Identity[4:]))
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
			if height, err := l.LastSought(barrierAt(forOneSigner, slot).Identity); err != nil || m.Machine.Seen <= height {
				return err == nil, err
			}
		}
	}
	return false, nil
}
