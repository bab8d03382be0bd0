package store_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent/store"
)

// A fullDisk has stored a log's present head, and has room for no other.
type fullDisk struct {
	*log
	stored      *trust.State
	credentials []*trust.Credential
	applied     []trust.Applied
}

func newFullDisk(t *testing.T, machines int) *fullDisk {
	l := newLog(t, 4, machines)
	f := &fullDisk{log: l, stored: l.net.State}
	for _, m := range l.machines {
		f.credentials = append(f.credentials, l.net.Credential(m))
	}
	l.must(store.WriteJournal(l.disk, l.net.ID))
	l.disk.SetCapacity(l.disk.Size())
	return f
}

func (f *fullDisk) commit(updates ...trust.Update) {
	f.applied = append(f.applied, f.net.Commit(updates...))
}

func (f *fullDisk) keep(applied []trust.Applied) { f.keepHead(f.net.State, applied) }

func (f *fullDisk) keepHead(head *trust.State, applied []trust.Applied) {
	c := f.start(f.disk)
	c.chain.Advance(head, applied)
	c.chain.Save()
	c.world.Run(time.Second)
}

// denied lists the machines that a start on a disk refuses at a head.
func (f *fullDisk) denied(d *disktest.Memory, head *trust.State) (machines []int) {
	excluded := f.start(d.Clone()).excluded
	for i, k := range f.credentials {
		if excluded.Denies(&head.Sight, k) != nil {
			machines = append(machines, i)
		}
	}
	return machines
}

func (f *fullDisk) wantDenied(d *disktest.Memory, head *trust.State, want ...int) {
	f.Helper()
	if got := f.denied(d, head); !slices.Equal(got, want) {
		f.Fatalf("denies %v, want %v", got, want)
	}
}

func TestReserveDeniesOnlyWhomAHigherHeadExcluded(t *testing.T) {
	f := newFullDisk(t, 4)
	f.commit(f.net.Revoke(0, f.machines[1]), f.net.Rotate(f.machines[0])) // its own slot, so it restarts at the stored head
	between := f.net.State
	f.commit(f.net.Leave(f.machines[3]))
	f.keep(f.applied)
	f.keepHead(between, f.applied[:1]) // an old head, after a restart
	f.wantDenied(f.disk.Clone(), f.stored, 0, 1, 3)
	f.wantDenied(f.disk.Clone(), between, 0, 1, 3)
	f.wantDenied(f.disk.Clone(), f.net.State)
	other := newLog(t, 2, 4)
	other.must(disk.Replace(other.disk, store.JournalFile, trusttest.Must(f.disk.Read(store.JournalFile))))
	f.must(other.start(other.disk).excluded.Denies(&other.net.State.Sight, f.credentials[1]))

	successor := *f.credentials[1]
	successor.Admitted = f.net.State.Height() + 1
	f.must(f.start(f.disk).excluded.Denies(&between.Sight, &successor))
}

func TestReserveSparesOnlyThoseThatAreKnownToBeRevouched(t *testing.T) {
	for _, jump := range []bool{false, true} {
		f := newFullDisk(t, 3)
		f.commit(f.net.Rotate(f.machines[1]))
		f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, f.machines[2])))
		if jump {
			f.revouched = store.RevouchedIn(f.applied) // a jump carries them
			f.applied = nil
		}
		f.keep(f.applied)
		f.wantDenied(f.disk, f.stored, 0, 1)
	}
}

func TestTornReserveKeepsTheRecordBefore(t *testing.T) {
	f := newFullDisk(t, 4)
	for i := range 3 {
		f.commit(f.net.Leave(f.machines[i]))
		before := f.disk.Clone()
		f.keep(f.applied)
		for cut, torn := range tornWays(before, f.disk) {
			if got := f.denied(torn, f.stored); len(got) < i || len(got) > i+1 {
				t.Fatalf("after %d departures and a cut at %d it denies %v", i+1, cut, got)
			}
		}
	}
}

func TestReserveKeepsAsManyAsFit(t *testing.T) {
	const leavers = 4200
	f := newFullDisk(t, leavers+1)
	for batch := range slices.Chunk(f.machines[:leavers], 200) {
		var leaves []trust.Update
		for _, m := range batch {
			leaves = append(leaves, f.net.Leave(m))
		}
		f.commit(leaves...)
	}
	f.keep(f.applied)
	if got := f.denied(f.disk, f.stored); len(got) < 3900 || slices.Contains(got, leavers) {
		t.Fatalf("denies %d", len(got))
	}
}

// remounted fails every file that was opened before its last mount.
type remounted struct {
	disk.Disk
	mounts int
}

type mountedFile struct {
	disk.File
	on    *remounted
	mount int
}

func (d *remounted) Open(name string) (disk.File, error) {
	file, err := d.Disk.Open(name)
	return mountedFile{file, d, d.mounts}, err
}

func (f mountedFile) WriteAt(offset int, pieces ...[]byte) error {
	if f.mount != f.on.mounts {
		return syscall.EIO
	}
	return f.File.WriteAt(offset, pieces...)
}

func TestAJournalTakesUpADiskThatIsMountedAgain(t *testing.T) {
	l := newLog(t, 4, 1)
	d := &remounted{Disk: l.disk}
	c := l.start(d)
	d.mounts++
	c.journal.Deny(trust.NewDenial(l.net.ID, 0, l.net.Signers[0].Signing, l.net.Credential(l.machines[0]).Target(), 1), nil)
	if c.world.Run(3 * time.Second); len(l.start(l.disk.Clone()).found) != 1 {
		t.Fatalf("the denial is not stored: %v", c.writer.Err())
	}
}
