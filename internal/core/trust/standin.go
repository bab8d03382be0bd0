package trust

import (
	"fmt"
	"math"
	"strings"

	"meshlock/internal/core/roster"
)

const unknown = "unknown-"

// StandIn returns what a directory holds for a slot whose credential it has lacked
// since a recovery. It says only what the roster's entry does, and has the entry's fingerprint
// for its keys. It passes no gate, and can only be revoked or replaced by the real one.
func StandIn(slot uint32, entry roster.Entry) *Credential {
	k := &Credential{Slot: slot, Voucher: math.MaxUint16}
	k.Name, k.Depot, k.Address = unknown+MeshAddress(slot).String(), UnknownDepot(entry.Depot), entry.Address
	copy(k.Identity[:], entry.Fingerprint[:])
	k.NodeKey = NodeKey(k.Identity)
	return k
}

// UnknownDepot is what a depot is called when only the roster's short form of its name is known.
func UnknownDepot(depot roster.Depot) string { return fmt.Sprintf("%s%06x", unknown, uint32(depot)) }

// DepotUnknown reports whether k is a stand-in that has an UnknownDepot.
func (k *Credential) DepotUnknown() bool { return k.StandsIn() && strings.HasPrefix(k.Depot, unknown) }

// StandsIn reports whether the target is a stand-in's. No machine is admitted at height 0.
func (t Target) StandsIn() bool { return t.Admitted == 0 }

// StandsIn reports whether k is a StandIn.
func (k *Credential) StandsIn() bool { return k.Admitted == 0 }

// Fills reports whether k is the credential of a slot's entry, or its stand-in.
func (k *Credential) Fills(entry roster.Entry) bool {
	if k.StandsIn() {
		return entry.Occupied() && *k == *StandIn(k.Slot, entry)
	}
	return entry.Occupied() && entry.Fingerprint == k.Fingerprint()
}

// StandIns returns one for each machine of a head.
func (s *State) StandIns() []*Credential {
	all := make([]*Credential, 0, s.Summary.Machines)
	for slot := range s.Roster.Depots() {
		all = append(all, StandIn(slot, s.Roster.Entry(slot)))
	}
	return all
}
