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

// A fullDisk has stored a log's present head, and has no free space.
type fullDisk struct {
	*log
	stored      *trust.State
	credentials []*trust.Credential
	applied     []trust.Applied
	// heads are those that have been sealed since.
	heads []*trust.State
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

// loseReserve leaves a disk that can store only summaries.
func (f *fullDisk) loseReserve() {
	f.must(store.Remove(f.disk, store.ReserveFile))
	f.disk.SetCapacity(f.disk.Size())
}

func (f *fullDisk) commit(updates ...trust.Update) {
	f.applied = append(f.applied, f.net.Commit(updates...))
	f.heads = append(f.heads, f.net.State)
}

func (f *fullDisk) keep(applied []trust.Applied) { f.keepHead(f.net.State, applied) }

func (f *fullDisk) keepHead(head *trust.State, applied []trust.Applied) {
	c := f.start(f.disk)
	c.chain.Advance(head, applied)
	c.chain.Save()
	c.world.Run(time.Second)
}

// denied lists the machines that a start on a disk refuses, whichever of the later heads they bring their page of.
func (f *fullDisk) denied(d *disktest.Memory) (machines []int) {
	c := f.start(d.Clone())
	for i, k := range f.credentials {
		passes := func(s *trust.Sight) bool { return s.Current(k) == nil && c.excluded.Denies(s.Showing(k), k) == nil }
		passesBy := func(head *trust.State) bool {
			return passes(trusttest.Must(c.chain.Sight().Learn(f.net.Verifier, head.Prove(k.Slot, 0))))
		}
		if !passes(c.chain.Sight()) && !slices.ContainsFunc(f.heads, passesBy) {
			machines = append(machines, i)
		}
	}
	return machines
}

func (f *fullDisk) wantDenied(d *disktest.Memory, want ...int) {
	f.Helper()
	if got := f.denied(d); !slices.Equal(got, want) {
		f.Fatalf("denies %v, want %v", got, want)
	}
}

func TestJ2AFullDiskStoresTheHeadItself(t *testing.T) {
	f := newFullDisk(t, 4)
	f.commit(f.net.Revoke(0, f.machines[1]), f.net.Rotate(f.machines[0]))
	f.commit(f.net.Change(func(*trust.Change) {}))
	f.commit(f.net.Leave(f.machines[3]))
	f.keep(f.applied)
	f.wantDenied(f.disk, 0, 1, 3)
	c := f.start(f.disk)
	if head, durable := c.chain.Stored(); head.Head() != f.net.State.Head() || !durable || c.journal.Owed() != (store.Owed{}) {
		t.Fatalf("it starts at height %d, and owes %+v", head.Height(), c.journal.Owed())
	}

	other := newLog(t, 2, 4)
	other.must(disk.Replace(other.disk, store.ReserveFile, trusttest.Must(f.disk.Read(store.ReserveFile))))
	if other.start(other.disk).chain.State().Head() != other.net.State.Head() {
		t.Error("it starts from another network's reserve")
	}

	f.disk.SetCapacity(-1)
	c.world.Run(5 * time.Second)
	f.must(store.Remove(f.disk, store.ReserveFile))
	if heads, loss := f.open(f.disk); loss != nil || heads.State().Head() != f.net.State.Head() || c.writer.Err() != nil {
		t.Fatalf("with room again, the file of heads is at height %d: %v, %v", heads.State().Height(), loss, c.writer.Err())
	}
}

func TestAHeadInTheReserveKeepsItsRevouches(t *testing.T) {
	f := newFullDisk(t, 3)
	f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, f.machines[2])))
	f.revouched = store.RevouchedIn(f.applied)
	f.keep(nil)
	if heads, _ := f.open(f.disk); len(f.revouched) != 1 || !slices.Equal(heads.Revouched(), f.revouched) {
		t.Fatalf("it finds %v", heads.Revouched())
	}
}

func TestTornReserveKeepsTheRecordBefore(t *testing.T) {
	f := newFullDisk(t, 20)
	for i := range 3 { // a base, a jump, and a base for a jump that is too long
		before, last := f.disk.Clone(), f.net.State.Head()
		f.leave(f.machines[i:][:1+i/2*5])
		f.keep(nil)
		for cut, torn := range tornWaysOf(store.ReserveFile, before, f.disk) {
			if heads, loss := f.open(torn); loss != nil || heads.State().Head() != last && heads.State().Head() != f.net.State.Head() {
				t.Fatalf("after write %d and a cut at %d it is at height %d: %v", i, cut, heads.State().Height(), loss)
			}
		}
	}
}

func TestJ4ALostReserveIsNoticed(t *testing.T) {
	f := newFullDisk(t, 4)
	f.start(f.disk)
	f.leave(f.machines[:1])
	f.disk.SetCapacity(f.disk.Size() + 100) // for the note of the height
	f.keep(f.applied)
	f.must(store.Remove(f.disk, store.ReserveFile))
	if _, loss := f.open(f.disk); loss == nil || loss.Reached != f.net.State.Height() {
		t.Errorf("without the head: %+v", loss)
	}

	l := newLog(t, 4, 300)
	l.start(l.disk).learn(0)
	l.must(store.Remove(l.disk, store.ReserveFile))
	for range 2 {
		if owed := l.start(l.disk).journal.Owed(); owed != (store.Owed{Height: l.net.State.Height()}) {
			t.Errorf("without the evidence it owes %+v", owed)
		}
	}
}

func TestTheReserveHoldsAHeadThatIsLargerThanItself(t *testing.T) {
	f := newFullDisk(t, 1)
	f.disk.SetCapacity(-1)
	others := f.admit(0, 6000)
	f.keep(nil)
	for i, m := range append(f.machines, others[:2]...) {
		f.disk.SetCapacity([]int{f.disk.Size(), -1}[i%2]) // the disk is mended once in between
		f.leave([]*trusttest.Machine{m})
		f.keep(nil)
		f.wantDenied(f.disk, []int{0, 1, 2}[:i+1]...)
		heads, loss := f.open(f.disk.Clone())
		if size := len(trusttest.Must(f.disk.Read(store.ReserveFile))); loss != nil || heads.State().Head() != f.net.State.Head() || size > 256<<10 {
			t.Fatalf("it starts at height %d, from a reserve of %d bytes: %v", heads.State().Height(), size, loss)
		}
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
	c.journal.Deny(l.net.Deny(0, l.net.Credential(l.machines[0]).Target()), nil)
	if c.world.Run(3 * time.Second); len(l.start(l.disk.Clone()).found) != 1 {
		t.Fatalf("the denial is not stored: %v", c.writer.Err())
	}
}

// admit commits machines that the stored head lacks.
func (f *fullDisk) admit(signer trust.SignerID, count int) []*trusttest.Machine {
	added := make([]*trusttest.Machine, count)
	for i := range added {
		added[i] = f.net.NewMachine("south")
	}
	for batch := range slices.Chunk(added, 200) {
		f.commit(f.net.Admit(signer, batch...))
	}
	for _, m := range added {
		f.credentials = append(f.credentials, f.net.Credential(m))
	}
	return added
}

func (f *fullDisk) leave(machines []*trusttest.Machine) {
	for batch := range slices.Chunk(machines, 200) {
		var leaves []trust.Update
		for _, m := range batch {
			leaves = append(leaves, f.net.Leave(m))
		}
		f.commit(leaves...)
	}
}
