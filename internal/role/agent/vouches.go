package agent

import (
	"cmp"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

const vouchesFile = "vouches"

// A sealedVouch is a re-vouch, and the height that logged it.
type sealedVouch struct {
	trust.Revouch
	height uint64
}

func (v *sealedVouch) Code(c *codec.Coder) {
	v.Revouch.Code(c)
	codec.Uint(c, &v.height)
}

func vouchOf(k *trust.Credential) sealedVouch {
	return sealedVouch{trust.Revouch{Machine: k.Target(), Voucher: k.Voucher, Vouch: k.Vouch}, k.Vouched}
}

// vouches holds every machine's last re-vouch in the blocks that this one has replayed, in order of slot. A machine that was off
// brings the rest of its credential itself. So unlike revouches, this list needs no limit, and rotations do not change it.
type vouches struct {
	held []sealedVouch
	file *store.File
}

func (v *vouches) Code(c *codec.Coder) { codec.List(c, &v.held, roster.MaxSlots) }

// learn follows each whole head.
func (v *vouches) learn(head *trust.State, applied []trust.Applied) {
	var all []sealedVouch
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.Kind == trust.KindRevouch {
				all = append(all, vouchOf(effect.New))
			}
		}
	}
	if len(all) == 0 {
		return
	}
	slices.Reverse(all) // a slot's newest comes first, and stays
	all = slices.DeleteFunc(slices.Concat(all, v.held), func(held sealedVouch) bool { return head.Gone(held.Machine) })
	slices.SortStableFunc(all, func(a, b sealedVouch) int { return cmp.Compare(a.Machine.Slot, b.Machine.Slot) })
	v.held = slices.CompactFunc(all, func(a, b sealedVouch) bool { return a.Machine.Slot == b.Machine.Slot })
	v.file.Save()
}

// vouchesFor lists the re-vouches of an admission that this machine knows.
func (a *Agent) vouchesFor(machine trust.Target) (found []sealedVouch) {
	at, held := slices.BinarySearchFunc(a.vouches.held, machine.Slot, func(v sealedVouch, slot uint32) int { return cmp.Compare(v.Machine.Slot, slot) })
	if held {
		found = append(found, a.vouches.held[at])
	}
	// Even a machine that has jumped over a removal, or has joined since, fetches the removal.
	for _, d := range a.removals.held {
		if d.Change == nil || int(d.Change.Authority.Epoch) >= len(a.head.Epochs) {
			continue
		}
		if i := slices.IndexFunc(d.Change.Revouches, func(r trust.Revouch) bool { return r.Machine == machine }); i >= 0 {
			found = append(found, sealedVouch{d.Change.Revouches[i], a.head.Epochs[d.Change.Authority.Epoch].Header.Height})
		}
	}
	return found
}

// renewals lists what a re-vouch may have made of a credential. Only the roster can bear one out.
func (a *Agent) renewals(old trust.Credential) (renewed []trust.Credential) {
	for _, v := range a.vouchesFor(old.Target()) {
		old.Vouched, old.Voucher, old.Vouch = v.height, v.Voucher, v.Vouch
		renewed = append(renewed, old)
	}
	return renewed
}
