package agent

import (
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

const (
	displacementsFile = "displacements"

	// A disk that loses cloneCount keys within clonePeriod is taken for one of two
	// copies that run in turn. Restoring a backup also restores its count, so only a
	// chain of restores, each from a backup made after the last, adds up.
	cloneCount  = 3
	clonePeriod = 30 * 24 * time.Hour
)

// displacements are the latest times that a key of this disk was replaced by a foreign one.
type displacements struct {
	identity trust.PublicKey
	latest   []displacement // oldest first
	file     *store.File
}

type displacement struct {
	generation uint32 // of the key that was lost
	noticed    uint64 // in seconds, by the wall clock, which no coordinator sets
}

func (d *displacement) Code(c *codec.Coder) {
	codec.Uint(c, &d.generation)
	codec.Uint(c, &d.noticed)
}

func (d *displacements) Code(c *codec.Coder) {
	d.identity.Code(c)
	codec.List(c, &d.latest, cloneCount)
}

// add counts a key once, though a crash or a restored keys file loses it again.
func (d *displacements) add(generation uint32, now time.Time) {
	d.latest = slices.DeleteFunc(d.latest, func(old displacement) bool {
		return now.Sub(time.Unix(int64(old.noticed), 0)).Abs() > clonePeriod
	})
	if n := len(d.latest); n == 0 || generation > d.latest[n-1].generation {
		d.latest = append(d.latest[max(0, n+1-cloneCount):], displacement{generation, uint64(max(0, now.Unix()))})
	}
}

// count records a lost key, and reports whether that has happened too
// often. A record that is damaged or not written only delays the alarm.
func (d *displacements) count(lost *trust.Credential, now time.Time) (repeated bool) {
	if d.identity != lost.Identity {
		d.identity, d.latest = lost.Identity, nil
	}
	d.add(lost.Generation, now)
	d.file.Save()
	return len(d.latest) == cloneCount
}

// displaced handles a slot that holds a key which this machine never made. Once,
// that is a restored disk, and the machine rotates again. Only this disk's own keys
// count as lost: a restored one may replay several foreign keys in a row.
func (r *rotation) displaced(old *trust.Credential) {
	a := r.agent
	if old.NodeKey != r.made {
		a.env.Log().Warn("the log holds a node key that this disk does not: it was restored or copied")
		if a.keys.holds(old) != nil && a.displacements.count(old, a.env.Now()) {
			// This is no proof, so the machine still takes its slot back.
			r.raiseClone("this machine keeps losing its slot: if it has a copy, revoke it and enrol each afresh; if it was only restored, rotate its key to clear the alarm")
		}
		return
	}
	// A key made since the start can only have been replaced by a running copy.
	a.keys.yielded = r.healing // or the two would take turns for ever
	r.raiseClone("another machine is using this one's identity: revoke it and enrol each copy afresh")
	if a.keys.yielded {
		r.tell(Rotation{}, ErrCloned)
	}
}

func (r *rotation) raiseClone(advice string) {
	if a := r.agent; !a.keys.cloned {
		a.keys.cloned = true
		a.raise(AlarmClone, advice)
	}
}
