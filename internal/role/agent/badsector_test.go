package agent_test

import (
	"syscall"
	"testing"
	"time"

	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent"
)

// badSector is a disk on which one file fails so many reads, or until it is replaced.
type badSector struct {
	*disktest.Memory
	file  string
	reads int
}

func (d *badSector) Read(name string) ([]byte, error) {
	if name == d.file && d.reads > 0 {
		d.reads--
		return nil, syscall.EIO
	}
	return d.Memory.Read(name)
}

func (d *badSector) Rename(from, to string) error {
	if to == d.file {
		d.reads = 0
	}
	return d.Memory.Rename(from, to)
}

func TestABadSectorIsDamageLikeAnyOtherAndOneFailedReadIsNone(t *testing.T) {
	for _, file := range []string{"heads", "journal"} {
		for _, reads := range []int{1, 1 << 30} {
			f := newFleet(t, 1, 4)
			m, denied, revoked := f.machines[0], f.machines[2], f.machines[3]
			revoked.node.PowerOff()
			f.commit(f.net.Revoke(0, revoked.keys))
			m.deny(f.net.Deny(0, denied.Status().Credential.Target()))
			f.world.Run(2 * time.Second)
			d := &badSector{m.disk, file, reads}
			m.config.Disk = d
			f.world.Isolate(m.node, revoked.node)
			revoked.node.Restart()
			if m.powerCycle(); !m.node.Up() || m.is(agent.StandingMember) != (reads == 1) || (m.Status().Damage == nil) != (reads == 1) {
				t.Fatalf("%s, %d reads: up %v, %+v", file, reads, m.node.Up(), m.Status())
			}
			f.mute(m, revoked)
			f.world.Heal()
			f.awaitHead(m)
			f.talk(m, f.machines[1])
			if f.mute(m, denied); d.reads > 0 {
				t.Fatalf("%s was not replaced", file)
			}
		}
	}
}
