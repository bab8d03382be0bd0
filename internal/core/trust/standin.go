package trust

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"meshlock/internal/core/roster"
)

const unknown = "unknown-"

// A stand-in's keys hold its entry's fingerprint, the entry's occupant, and the height at which the roster had that entry.
const occupantAt, seenAt = 16, 18

// StandIn returns what a directory holds for a slot whose credential it has lacked
// since a recovery. It says only what the roster's entry did at a height. It passes no gate,
// and can only be revoked or replaced by the real one.
func StandIn(slot uint32, entry roster.Entry, height uint64) *Credential {
	k := &Credential{Slot: slot, Voucher: math.MaxUint16}
	k.Name, k.Depot, k.Address = unknown+MeshAddress(slot).String(), UnknownDepot(entry.Depot), entry.Address
	copy(k.Identity[:], entry.Fingerprint[:])
	copy(k.Identity[occupantAt:], entry.Occupant[:])
	binary.BigEndian.PutUint64(k.Identity[seenAt:], height)
	k.NodeKey = NodeKey(k.Identity)
	return k
}

// UnknownDepot is what a depot is called when only the roster's short form of its name is known.
func UnknownDepot(depot roster.Depot) string { return fmt.Sprintf("%s%06x", unknown, uint32(depot)) }

// DepotUnknown reports whether k is a stand-in that has an UnknownDepot.
func (k *Credential) DepotUnknown() bool { return k.StandsIn() && strings.HasPrefix(k.Depot, unknown) }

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
	return holder.Admitted <= t.Since() && holder.occupant() == t.occupant()
}

// MayName is Names, and is also true of a stand-in whose entry has the target's occupant. Nothing else tells
// whose it is. That is wrong for 1 in 65,536 machines that took over the slot in the lost blocks.
func (t Target) MayName(holder Target) bool {
	return t.Names(holder) || holder.StandsIn() && t.Slot == holder.Slot && t.occupant() == holder.occupant()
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
