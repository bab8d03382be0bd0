package agent

import (
	"cmp"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const vouchesFile = "vouches"

// vouches holds every machine's last re-vouch in the blocks that this one has replayed or jumped over, in order of slot. A machine that was off
// brings the rest of its credential itself. So unlike revouches, this list needs no limit, and rotations do not change it.
type vouches struct {
	held []wire.SealedVouch
	file *store.File
}

func (v *vouches) Code(c *codec.Coder) { codec.List(c, &v.held, roster.MaxSlots) }

// learn follows each whole head.
func (v *vouches) learn(head *trust.State, applied []trust.Applied) {
	var all []wire.SealedVouch
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.Kind == trust.KindRevouch {
				all = append(all, wire.VouchOf(effect.New))
			}
		}
	}
	v.keep(head, all)
}

// keep takes some, of which a slot's newest comes last.
func (v *vouches) keep(head *trust.State, all []wire.SealedVouch) {
	if len(all) == 0 {
		return
	}
	slices.Reverse(all)
	all = slices.DeleteFunc(slices.Concat(all, v.held), func(held wire.SealedVouch) bool { return head.Gone(held.Machine) })
	slices.SortStableFunc(all, func(a, b wire.SealedVouch) int { // a slot's newest comes first, and stays
		return cmp.Or(cmp.Compare(a.Machine.Slot, b.Machine.Slot), cmp.Compare(b.Height, a.Height))
	})
	v.held = slices.CompactFunc(all, func(a, b wire.SealedVouch) bool { return a.Machine.Slot == b.Machine.Slot })
	v.file.Save()
}

// renewals lists what a re-vouch may have made of a credential. Only the roster can bear one out.
func (a *Agent) renewals(old trust.Credential) []trust.Credential {
	at, held := slices.BinarySearchFunc(a.vouches.held, old.Slot, func(v wire.SealedVouch, slot uint32) int { return cmp.Compare(v.Machine.Slot, slot) })
	if !held {
		return nil
	}
	v := a.vouches.held[at]
	return []trust.Credential{old.Revouched(&v.Revouch, v.Height)}
}
