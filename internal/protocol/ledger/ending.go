package ledger

import (
	"iter"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Many kinds of update revoke, suspend or resume a machine. This file finds what an item did, and to whom.

// Did returns the kind of the effect that an item of an update has, if the log accepts it.
func Did(u *trust.Update, item int) trust.Kind {
	suspends := false
	switch u.Kind {
	case trust.KindRevoke, trust.KindDenial:
	case trust.KindHold:
		suspends = u.Hold.Suspend
	case trust.KindOrder:
		suspends = u.Revocation.Suspend
	case trust.KindHeal:
		if item >= len(u.Heal.Ends) {
			return trust.KindWithdraw
		}
		return u.Heal.Ends[item].Does()
	case trust.KindEnd:
		return u.Ending.Cause.Does()
	case trust.KindAmendment:
		return trust.KindAmend
	case trust.KindResumption:
		return trust.KindResume
	default:
		return u.Kind
	}
	if suspends {
		return trust.KindSuspend
	}
	return trust.KindRevoke
}

// KeepsCredential reports whether an effect is a suspension, a resumption or a retag, which change only the roster's entry.
func KeepsCredential(e trust.Effect) bool {
	return e.Kind == trust.KindSuspend || e.Kind == trust.KindResume || e.Kind == trust.KindAmend && e.Old == e.New
}

// Concerned returns the machine of an accepted item at a height, as it was before the item.
// For an admission or a reinstatement it returns the machine without its keys.
func (l *Ledger) Concerned(height uint64, e *trust.Entry, item int) (*trust.Credential, error) {
	u, outcome := &e.Update, e.Outcomes[item]
	ref, named := u.Ref(item)
	switch {
	case u.Kind == trust.KindAdmit:
		return &trust.Credential{Subject: u.Admissions[item].Subject, Slot: outcome.Slot, Fresh: outcome.Fresh, Admitted: height}, nil
	case u.Kind == trust.KindReinstate:
		m := &u.Reinstatement.Machines[item]
		return &trust.Credential{Subject: m.Subject, Slot: outcome.Slot, Fresh: m.Host, Admitted: height}, nil
	case outcome.Old != nil || !named:
		return outcome.Old, nil
	}
	k := new(trust.Credential)
	if found, err := l.get(standInRows.ofSlot(ref.Slot, height), k); err != nil {
		return nil, err
	} else if !found {
		return nil, damaged("block %d names slot %d, whose machine is not recorded", height, ref.Slot)
	}
	return k, nil
}

// caused reports whether an entry had an effect of some kind on a machine.
func caused(e *trust.Entry, kind trust.Kind, identity trust.PublicKey, isSlot func(uint32) bool) bool {
	u := &e.Update
	for item, o := range e.Outcomes {
		if o.Refusal != 0 {
			continue
		}
		concerns := o.Old != nil && o.Old.Identity == identity
		if ref, named := u.Ref(item); named && o.Old == nil {
			concerns = isSlot(ref.Slot)
		} else if u.Kind == trust.KindAdmit {
			concerns = u.Admissions[item].Identity == identity
		} else if u.Kind == trust.KindReinstate {
			concerns = u.Reinstatement.Machines[item].Identity == identity
		}
		if did := Did(u, item); concerns && (did == kind || kind == trust.KindAdmit && did == trust.KindReinstate) {
			return true
		}
	}
	return false
}

// Cause returns the receipt of the update that admitted or reinstated an identity at a height, or that had another effect on it.
func (l *Ledger) Cause(height uint64, kind trust.Kind, identity trust.PublicKey) (Receipt, error) {
	return l.Find(height, func(e *trust.Entry) bool { return caused(e, kind, identity, func(uint32) bool { return false }) })
}

// Effecting returns the last entry at a height that had an effect of some kind on a machine. It is shared, and must not be changed.
func (l *Ledger) Effecting(height uint64, kind trust.Kind, k *trust.Credential) (*trust.Entry, error) {
	block, err := l.Decoded(height)
	if err != nil {
		return nil, err
	}
	for i := range slices.Backward(block.Entries) {
		if caused(&block.Entries[i], kind, k.Identity, func(slot uint32) bool { return slot == k.Slot }) {
			return &block.Entries[i], nil
		}
	}
	return nil, damaged("block %d does not %v machine %s", height, kind, k.Identity)
}

// Ending returns the entry that took a former machine out of the roster.
func (l *Ledger) Ending(m Machine) (*trust.Entry, error) {
	return l.Effecting(m.End.Height, m.End.Kind, m.Credential)
}

// Suspension returns the latest entry that suspended a slot's machine, up to a head.
// The entry is nil if a resumption followed it, or lost blocks may have it. Any goroutine may call it.
func (l *Ledger) Suspension(slot uint32, head uint64) (_ *trust.Entry, height uint64, _ error) {
	err := l.scanTo(suspendedRows.ofSlot(slot, 0), suspendedRows.ofSlot(slot, head+1), func(key, row []byte) error {
		return decode(key, row, number(&height))
	})
	if gap := l.NextGap(height); err != nil || height == 0 || gap != nil && gap.After < head {
		return nil, 0, err
	}
	block, err := l.Decoded(height)
	if err != nil {
		return nil, 0, err
	}
	for i := range slices.Backward(block.Entries) {
		e := &block.Entries[i]
		for item, o := range e.Outcomes {
			if ref, _ := e.Update.Ref(item); o.Refusal == 0 && ref.Slot == slot && Did(&e.Update, item) == trust.KindSuspend {
				return e, height, nil
			}
		}
	}
	return nil, 0, damaged("block %d does not suspend slot %d", height, slot)
}

// Untagged returns, in rising order, the slots from which a stolen signer's removal at a height took tags. Any goroutine may call it.
func (l *Ledger) Untagged(height uint64) (slots []uint32, err error) {
	_, err = l.get(untaggedRows.at(height), slotList(&slots))
	return slots, err
}

func slotList(slots *[]uint32) codec.Func {
	return func(c *codec.Coder) { codec.ListOf(c, slots, roster.MaxSlots, codec.Uint) }
}

// Suspended counts the machines that are suspended at the head.
func (l *Ledger) Suspended() int {
	if head := l.State(); l.suspended == nil {
		l.suspended = new(countSuspended(head, func(yield func(uint32) bool) {
			for slot := uint32(0); slot < head.Roster.Slots() && yield(slot); slot++ {
			}
		}))
	}
	return *l.suspended
}

func countSuspended(head *trust.State, slots iter.Seq[uint32]) (count int) {
	for slot := range slots {
		if head.Roster.Entry(slot).Standing.Suspended() {
			count++
		}
	}
	return count
}
