package trust

import (
	"math"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// Each machine's entry in the roster has a binding, which says whose the slot is whatever key the machine has.
// A network from before version 4 of the rules may have entries without one, which its leader binds after the switch.

// binds reports whether entries get bindings.
func (r *run) binds() bool { return r.summary.Extension.Settings.Binds }

// NameHashOf returns what a binding holds of a name.
func NameHashOf(name string) roster.NameHash {
	folded := FoldName(name)
	hash := HashOf("name", codec.Func(func(c *codec.Coder) { c.String(&folded, MaxName) }))
	return roster.NameHash(hash[:])
}

// NameHash returns the hash of the machine's name. A stand-in takes it from its entry's binding.
func (k *Credential) NameHash() roster.NameHash {
	if k.StandsIn() && k.Target().HasIdentity() {
		return roster.NameHash(k.Identity[standInNameAt:])
	}
	return NameHashOf(k.Name)
}

// vouchHash covers all of a credential that a rotation, a rename and a move leave unchanged.
func (k *Credential) vouchHash() [10]byte {
	lasting := *k
	lasting.Subject, lasting.Claim, lasting.Relabelled, lasting.First = *k.Signed(), Claim{}, 0, Label{}
	hash := HashOf("binding", &lasting)
	return [10]byte(hash[:])
}

// binding returns the binding of the credential's machine, without its tags.
func (k *Credential) binding() roster.Binding {
	return roster.Binding{Host: k.Host(), Identity: [8]byte(k.Identity[:]), Vouch: k.vouchHash(), Name: k.NameHash()}
}

// Owns reports whether an entry is bound to the credential's machine and vouch, whatever key, name and depot the machine has now.
func (k *Credential) Owns(entry roster.Entry) bool {
	return !k.StandsIn() && k.Target().occupies(entry) && entry.Binding.Host == k.Host() && entry.Binding.Vouch == k.vouchHash()
}

// labels reports whether an entry has the credential's name and depot.
func (k *Credential) labels(entry roster.Entry) bool {
	return entry.Binding.Name == k.NameHash() && entry.Depot == DepotOf(k.Depot) && k.Relabelled <= entry.Binding.Amended
}

// slotRest is the admissions for which a freed slot rests, on top of the policy's, while addresses are those of slots.
const slotRest = 60_000

// rested returns the count of admissions up to which the rests of freed slots are over.
func (r *run) rested() uint64 {
	switch admissions := r.summary.Admissions; {
	case r.binds():
		return math.MaxUint64 // the slot's next machine gets an address of its own
	case r.summary.Authority.HasRecords():
		return admissions - min(admissions, slotRest)
	default:
		return admissions
	}
}

// A Bound is the binding of a machine that joined before bindings began.
type Bound struct {
	Slot uint32
	roster.Binding
}

// Code implements codec.Value.
func (b *Bound) Code(c *codec.Coder) {
	codec.Uint(c, &b.Slot)
	b.Binding.Code(c)
}

// NextBinding returns the update that binds up to limit of a state's unbound machines, from a slot on, and the slot
// at which to go on. The update is nil if the directory has the credential of no such machine.
func NextBinding(s *State, d *Directory, from uint32, limit int) (u *Update, next uint32) {
	var bound []Bound
	for next = from; next < s.Roster.Slots() && len(bound) < limit; next++ {
		if k := d.Slot(next); k != nil && !k.StandsIn() && !s.Roster.Entry(next).Binding.Bound() {
			bound = append(bound, Bound{next, k.binding()})
		}
	}
	if len(bound) == 0 {
		return nil, next
	}
	return &Update{Kind: KindBind, Bound: bound}, next
}

// refusesBinding holds bindings to the credentials. Machines have none, so they leave this rule to the seal.
func (d *Directory) refusesBinding(bound []Bound) Refusal {
	for _, b := range bound {
		if k := d.Slot(b.Slot); k == nil || k.StandsIn() || k.binding() != b.Binding {
			return ErrNotCurrent
		}
	}
	return 0
}

func (r *run) bind(bound []Bound) Refusal {
	slots := make([]uint32, len(bound))
	for i, b := range bound {
		entry := r.roster.Entry(b.Slot)
		if !r.binds() || !entry.Occupied() || entry.Binding.Bound() || b.Host != roster.SlotHost(b.Slot) || taggingOf(b.Binding).any() || b.Amended != 0 || slices.Contains(slots[:i], b.Slot) {
			return ErrNotCurrent
		}
		slots[i] = b.Slot
	}
	for _, b := range bound {
		entry := r.roster.Entry(b.Slot)
		entry.Binding = b.Binding
		r.roster.Set(b.Slot, entry)
	}
	r.effects = append(r.effects, Effect{Kind: KindBind, Bound: slots})
	return 0
}
