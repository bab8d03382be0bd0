package trust

import (
	"encoding/binary"
	"fmt"
	"math"

	"meshlock/internal/core/roster"
)

const unknown = "unknown-"

// A stand-in's node key holds its entry's fingerprint, the entry's occupant, and the height at which the roster had that entry.
// So does its identity. But if the entry has a binding, the start of the machine's real identity and the hash of its name take the
// place of the fingerprint there, and a flag says so. Those stay the same through any rotations and recoveries.
const standInNameAt, occupantAt, seenAt, boundAt = 8, 16, 18, 26

// StandIn returns what a directory holds for a slot whose credential it has lacked
// since a recovery. It says only what the roster's entry did at a height. It passes no gate,
// and can only be revoked or replaced by the real one.
func StandIn(slot uint32, entry roster.Entry, height uint64) *Credential {
	k := &Credential{Slot: slot, Fresh: freshHost(slot, entry.HostIn(slot)), Voucher: math.MaxUint16}
	k.Name, k.Depot, k.Address = unknown+k.MeshAddress().String(), UnknownDepot(entry.Depot), entry.Address
	copy(k.Identity[:], entry.Fingerprint[:])
	copy(k.Identity[occupantAt:], entry.Occupant[:])
	binary.BigEndian.PutUint64(k.Identity[seenAt:], height)
	k.NodeKey = NodeKey(k.Identity)
	if b := entry.Binding; b.Bound() {
		copy(k.Identity[:], b.Identity[:])
		copy(k.Identity[standInNameAt:], b.Name[:])
		k.Identity[boundAt] = 1
	}
	return k
}

// HasIdentity reports whether the target's first eight bytes are those of its machine's identity.
// That is false only of the stand-in for an entry without a binding.
func (t Target) HasIdentity() bool { return !t.StandsIn() || t.Identity[boundAt] == 1 }

// resembles reports whether all that two targets tell of their machines agrees.
func (t Target) resembles(other Target) bool {
	return t.Slot == other.Slot && t.occupant() == other.occupant() &&
		(!t.HasIdentity() || !other.HasIdentity() || [8]byte(t.Identity[:]) == [8]byte(other.Identity[:]))
}

// HasName reports whether a name is the machine's. For a stand-in that is its own name, or the one that its entry is bound to.
func (k *Credential) HasName(name string) bool {
	return FoldName(k.Name) == FoldName(name) || k.StandsIn() && k.NameHash() == NameHashOf(name)
}

// UnknownDepot is what a depot is called when only the roster's short form of its name is known.
func UnknownDepot(depot roster.Depot) string { return fmt.Sprintf("%s%06x", unknown, uint32(depot)) }

// StandsIn reports whether the target is a stand-in's. No machine is admitted at height 0.
func (t Target) StandsIn() bool { return t.Admitted == 0 }

// Since returns a height at which the target's machine was in. A lower head cannot judge it.
func (t Target) Since() uint64 {
	if t.StandsIn() {
		return binary.BigEndian.Uint64(t.Identity[seenAt:])
	}
	return t.Admitted
}

// Names reports whether a revocation of t is one of the machine that holds a slot. A stand-in's names whoever
// held it at its height, through any rotation, and never a later occupant: that is admitted above the height.
func (t Target) Names(holder Target) bool {
	switch {
	case !t.StandsIn() || t.Slot != holder.Slot:
		return t == holder
	case holder.StandsIn():
		return [seenAt]byte(t.Identity[:]) == [seenAt]byte(holder.Identity[:])
	}
	return holder.Admitted <= t.Since() && t.resembles(holder)
}

// MayName is Names, and is also true of a stand-in whose entry resembles the target.
// For an entry without a binding, that is wrong for 1 in 65,536 machines that took over the slot in the lost blocks.
func (t Target) MayName(holder Target) bool {
	return t.Names(holder) || holder.StandsIn() && t.resembles(holder)
}

// StandsIn reports whether k is a StandIn.
func (k *Credential) StandsIn() bool { return k.Admitted == 0 }

// Fills reports whether k is the credential of a slot's entry, or its stand-in.
func (k *Credential) Fills(entry roster.Entry) bool {
	if k.StandsIn() {
		return entry.Occupied() && *k == *StandIn(k.Slot, entry, k.Target().Since())
	}
	return entry.Occupied() && entry.Fingerprint == k.Fingerprint()
}

// StandIns returns one for each machine of a head.
func (s *State) StandIns() []*Credential {
	all := make([]*Credential, 0, s.Summary.Machines)
	for slot := range s.Roster.Depots() {
		all = append(all, StandIn(slot, s.Roster.Entry(slot), s.Height()))
	}
	return all
}
