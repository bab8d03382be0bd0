package agent

import (
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/store"
)

const (
	// slowSync is the time for a sync from which writes give way to contacts.
	slowSync = 100 * time.Millisecond
	// longestPutOff is how long contacts can keep a write waiting.
	longestPutOff = wantLimit
)

// A timedDisk knows how long its syncs take.
type timedDisk struct {
	disk.Disk
	env node.Env
	// syncTime is that of the slowest of the recent syncs.
	syncTime time.Duration
}

// Sync implements disk.Disk.
func (d *timedDisk) Sync(name string) error {
	began := d.env.Uptime()
	err := d.Disk.Sync(name)
	d.syncTime = max(d.env.Uptime()-began, d.syncTime/2)
	return err
}

// chores are the writes that no peer waits for, oldest first. The agent stands still
// during a sync, so on a slow disk each would hold up a step of every contact.
type chores struct {
	disk    *timedDisk
	waiting []chore
	timer   node.Timer
}

type chore struct {
	name string
	due  time.Duration
	do   func()
}

// giveWay reports whether a new chore must queue.
func (c *chores) giveWay() bool { return c.disk.syncTime >= slowSync || len(c.waiting) > 0 }

// putOff does a chore at once on a quick disk, and otherwise when no contact is under
// way. It is dropped if one of that name is waiting, and a crash may lose it.
func (a *Agent) putOff(name string, do func()) {
	switch c := &a.chores; {
	case !c.giveWay():
		do()
	case !slices.ContainsFunc(c.waiting, func(other chore) bool { return other.name == name }):
		c.waiting = append(c.waiting, chore{name, a.env.Uptime() + longestPutOff, do})
		a.later(&c.timer, restStep, a.doChore) // by when a key switch has dialled
	}
}

// doChore does one at most, so that what arrives meanwhile comes before the next.
func (a *Agent) doChore() {
	c := &a.chores
	if len(c.waiting) > 0 && (len(a.wants) == 0 && len(a.contacts) == 0 || a.env.Uptime() >= c.waiting[0].due) {
		do := c.waiting[0].do
		c.waiting = slices.Delete(c.waiting, 0, 1)
		do()
	}
	if len(c.waiting) > 0 {
		a.later(&c.timer, restStep, a.doChore)
	}
}

// saveCache writes a file that the machine can do without, after about delay.
func (a *Agent) saveCache(timer *node.Timer, delay time.Duration, name string, cache codec.Value) {
	a.later(timer, delay, func() {
		a.putOff(name, func() {
			if err := store.Save(a.cfg.Disk, name, cache); err != nil {
				a.diskFailed(err)
			}
		})
	})
}
