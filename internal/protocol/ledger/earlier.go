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
	// bySlot is nil before any recovery.
	bySlot     map[uint32]*trust.Credential
	byName     map[string]uint32
	byIdentity map[trust.PublicKey]uint32
	byNodeKey  map[trust.NodeKey]uint32
	// standIns has, by the start of its identity, the slot of each machine that had a stand-in when the directory was loaded.
	standIns map[[8]byte]uint32
}

func (d *Loaded) loadEarlier(r reader) error {
	e := earlier{map[uint32]*trust.Credential{}, map[string]uint32{}, map[trust.PublicKey]uint32{}, map[trust.NodeKey]uint32{}, map[[8]byte]uint32{}}
	for k := range d.directory.Credentials() {
		if k.StandsIn() && k.Target().HasIdentity() {
			e.standIns[[8]byte(k.Identity[:])] = k.Slot
		}
	}
	err := r.scan(earlierRows.key(), func(key, row []byte) error {
		k := new(trust.Credential)
		err := decode(key, row, k)
		e.bySlot[k.Slot], e.byName[trust.FoldName(k.Name)], e.byIdentity[k.Identity], e.byNodeKey[k.NodeKey] = k, k.Slot, k.Slot, k.Slot
		return err
	})
	d.earlier = e
	return err
}

// follow takes the effects of a block, which may end stand-ins.
func (e earlier) follow(effects []trust.Effect) {
	for _, effect := range effects {
		if effect.Old == nil || KeepsCredential(effect) {
			continue
		}
		if k := e.bySlot[effect.Old.Slot]; k != nil {
			delete(e.bySlot, k.Slot)
			delete(e.byIdentity, k.Identity)
			delete(e.byNodeKey, k.NodeKey)
			delete(e.byName, trust.FoldName(k.Name))
		}
	}
}

// named gives a stand-in the name and depot that its machine had. Without those its depot is not known,
// since the roster has only a short form, which a depot that began in lost blocks may share with a known one.
func (e earlier) named(k *trust.Credential) *trust.Credential {
	if k == nil || !k.StandsIn() || e.bySlot[k.Slot] == nil {
		return k
	}
	shown := *k
	shown.Name, shown.Depot = e.bySlot[k.Slot].Name, e.bySlot[k.Slot].Depot
	return &shown
}

// InSlot returns the machine in a slot. Its Credential is nil if there is none. Like every
// Machine that has a stand-in, it has the name and depot that it had before, if they are known.
func (l *Ledger) InSlot(slot uint32) Machine {
	return Machine{Credential: l.earlier.named(l.directory.Slot(slot))}
}

// Named returns the current machines with a name. Only a recovery of machines without bindings can make that more than one.
func (l *Ledger) Named(name string) (found []Machine) {
	for _, k := range l.directory.Named(name) {
		found = append(found, l.InSlot(k.Slot))
	}
	if slot, known := l.earlier.byName[trust.FoldName(name)]; known && !l.directory.Slot(slot).HasName(name) {
		found = append(found, l.InSlot(slot))
	}
	return found
}

// Credentials is the directory's, with the names that are known for stand-ins.
func (l *Ledger) Credentials() iter.Seq[*trust.Credential] {
	all, now := l.directory.Credentials(), earlier{bySlot: maps.Clone(l.earlier.bySlot)}
	return func(yield func(*trust.Credential) bool) {
		for k := range all {
			if !yield(now.named(k)) {
				return
			}
		}
	}
}

// Known returns the last real credential that the ledger has had for a slot's machine, or nil.
func (l *Ledger) Known(slot uint32) *trust.Credential {
	if k := l.directory.Slot(slot); k != nil && !k.StandsIn() {
		return k
	}
	return l.earlier.bySlot[slot]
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
