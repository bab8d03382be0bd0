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

// countDisplacement records a lost key, and reports whether that has happened too
// often. A record that is damaged or not written only delays the alarm.
func (a *Agent) countDisplacement(generation uint32) (repeated bool) {
	var d displacements
	if store.Load(a.cfg.Disk, displacementsFile, &d) != nil || d.identity != a.identity.Public() {
		d = displacements{identity: a.identity.Public()}
	}
	d.add(generation, a.env.Now())
	a.putOff(displacementsFile, func() {
		if err := store.Save(a.cfg.Disk, displacementsFile, &d); err != nil {
			a.diskFailed(err)
		}
	})
	return len(d.latest) == cloneCount
}

// displaced handles a slot that holds a key which this machine never made. Once,
// that is a restored disk, and the machine rotates again. Held says that the old key
// was this disk's: a restored one may replay several foreign keys in a row.
func (a *Agent) displaced(old *trust.Credential, held bool) {
	r := &a.rotation
	if old.NodeKey != r.made {
		a.env.Log().Warn("the log holds a node key that this disk does not: it was restored or copied")
		if held && a.countDisplacement(old.Generation) {
			// This is no proof, so the machine still takes its slot back.
			a.raiseClone("this machine keeps losing its slot: if it has a copy, revoke it and enrol each afresh; if it was only restored, rotate its key to clear the alarm")
		}
		return
	}
	// A key made since the start can only have been replaced by a running copy.
	a.keys.yielded = r.healing // or the two would take turns for ever
	a.raiseClone("another machine is using this one's identity: revoke it and enrol each copy afresh")
	if a.keys.yielded {
		r.tell(Rotation{}, ErrCloned)
	}
}

func (a *Agent) raiseClone(advice string) {
	if !a.keys.cloned {
		a.keys.cloned = true
		a.raise(AlarmClone, advice)
	}
}
