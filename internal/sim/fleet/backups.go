package fleet

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/sim"
)

// A backup is a copy of a machine's disk.
type backup struct {
	disk *disktest.Memory
	// made is how many keys the machine had made by then, on any disk.
	made     int
	restores []restore
	// keyless marks a joiner's disk from before its first start, which lacks the keys that it has applied with.
	keyless bool
}

// A restore is the keys that were made between a backup and its return.
type restore []trust.NodeKey

// backups holds a machine's, and the judge's own record of the keys that its present disk has missed.
type backups struct {
	held []backup
	// made are the keys of its rotations, and applied those of its requests to join.
	made, applied []trust.NodeKey
	// restores are those that led to the present disk.
	restores []restore
}

func (b *backups) take(d *disktest.Memory) {
	b.held = append(b.held, backup{disk: d.Clone(), made: len(b.made), restores: b.restores})
}

func (b *backups) noteKey(key trust.NodeKey) {
	if !slices.Contains(b.made, key) {
		b.made = append(b.made, key)
	}
}

func (f *fleet) hearApplication(from *sim.Node, key trust.NodeKey) {
	for _, m := range f.machines {
		if m.Node == from && !slices.Contains(m.backups.applied, key) {
			m.backups.applied = append(m.backups.applied, key)
		}
	}
}

func (b *backups) restore(old backup) *disktest.Memory {
	missed := b.made[old.made:]
	if old.keyless {
		missed = slices.Concat(missed, b.applied)
	}
	b.restores = append(slices.Clone(old.restores), missed)
	return old.disk.Clone()
}

// setbacks counts the restores across a rotation that led to a machine's present disk.
// A key that was submitted and never took the slot is no rotation.
func (f *fleet) setbacks(m *machine) (n int) {
	var inLog []trust.NodeKey
	for height := range f.notary.sealed {
		t := f.truthAt(uint64(height))
		if slot, in := t.find(m.Key); in {
			inLog = append(inLog, t.slots[slot].key)
		}
	}
	for _, missed := range m.backups.restores {
		if slices.ContainsFunc(missed, func(key trust.NodeKey) bool { return slices.Contains(inLog, key) }) {
			n++
		}
	}
	return n
}
