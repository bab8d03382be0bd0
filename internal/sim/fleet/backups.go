package fleet

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

// setbacksForAlarm is the manual's number. A disk that has lost its key so often
// has the same history as one of several copies that run in turn.
const setbacksForAlarm = 3

// A backup is a copy of a machine's disk.
type backup struct {
	disk *disk.Memory
	// submitted is how many keys the machine had submitted by then, from any disk.
	submitted int
	setbacks  int
}

// backups holds a machine's, and the judge's own count of the keys that its present disk can have lost.
type backups struct {
	held      []backup
	submitted []trust.NodeKey
	// setbacks counts the restores across a rotation that led to the present disk.
	setbacks int
}

func (b *backups) take(d *disk.Memory) {
	b.held = append(b.held, backup{d.Clone(), len(b.submitted), b.setbacks})
}

func (b *backups) noteSubmitted(key trust.NodeKey) {
	if !slices.Contains(b.submitted, key) {
		b.submitted = append(b.submitted, key)
	}
}

func (b *backups) restore(old backup) *disk.Memory {
	if b.setbacks = old.setbacks; len(b.submitted) > old.submitted {
		b.setbacks++
	}
	return old.disk.Clone()
}
