package ledger

import (
	"iter"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// earlier holds what this ledger knew of the machines that now have stand-ins. Other
// ledgers may know more or less, so it decides nothing in a block: it names
// machines for operators, and offers credentials to be logged again.
type earlier struct {
	bySlot map[uint32]*trust.Credential
	byName map[string]uint32
}

func (d *Loaded) loadEarlier(r reader, _ *trust.State) error {
	d.earlier = earlier{map[uint32]*trust.Credential{}, map[string]uint32{}}
	return r.scan(earlierRows.key(), func(key, row []byte) error {
		k := new(trust.Credential)
		err := decode(key, row, k)
		d.earlier.bySlot[k.Slot], d.earlier.byName[trust.FoldName(k.Name)] = k, k.Slot
		return err
	})
}

// follow drops those whose stand-ins a block has ended.
func (e earlier) follow(effects []trust.Effect) {
	for _, effect := range effects {
		if effect.Old == nil {
			continue
		}
		if k := e.bySlot[effect.Old.Slot]; k != nil {
			delete(e.bySlot, k.Slot)
			delete(e.byName, trust.FoldName(k.Name))
		}
	}
}

// named gives a stand-in the name and depot of an earlier credential, which may be nil.
func named(k, earlier *trust.Credential) *trust.Credential {
	if k == nil || earlier == nil || !k.StandsIn() {
		return k
	}
	shown := *k
	shown.Name, shown.Depot = earlier.Name, earlier.Depot
	return &shown
}

// InSlot returns the machine in a slot. Its Credential is nil if there is none. Like every
// Machine that has a stand-in, it has the name and depot that it had before, if they are known.
func (l *Ledger) InSlot(slot uint32) Machine {
	return Machine{Credential: named(l.directory.Slot(slot), l.earlier.bySlot[slot])}
}

// Known returns the last real credential that the ledger has had for a slot's machine, or nil.
func (l *Ledger) Known(slot uint32) *trust.Credential {
	if k := l.directory.Slot(slot); k != nil && !k.StandsIn() {
		return k
	}
	return l.earlier.bySlot[slot]
}

// Named returns the current machines with a name. Only a recovery can make that more than one.
func (l *Ledger) Named(name string) (found []Machine) {
	for _, k := range l.directory.Named(name) {
		found = append(found, l.InSlot(k.Slot))
	}
	if slot, known := l.earlier.byName[trust.FoldName(name)]; known {
		found = append(found, l.InSlot(slot))
	}
	return found
}

// Restorable returns the earlier credentials that are still the roster's, by slot.
func (l *Ledger) Restorable() (current []*trust.Credential) {
	for _, slot := range slices.Sorted(maps.Keys(l.earlier.bySlot)) {
		if k := l.earlier.bySlot[slot]; l.directory.CheckRestoration(k) == nil {
			current = append(current, k)
		}
	}
	return current
}

// Credentials is the directory's, with the names that are known for stand-ins.
func (l *Ledger) Credentials() iter.Seq[*trust.Credential] {
	all, before := l.directory.Credentials(), maps.Clone(l.earlier.bySlot)
	return func(yield func(*trust.Credential) bool) {
		for k := range all {
			if !yield(named(k, before[k.Slot])) {
				return
			}
		}
	}
}
