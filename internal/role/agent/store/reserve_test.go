package store_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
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
	l.must(store.OpenReserve(l.disk, l.net.ID).SetAside())
	l.disk.SetCapacity(l.disk.Size())
	return f
}

func (f *fullDisk) commit(updates ...trust.Update) {
	f.applied = append(f.applied, f.net.Commit(updates...))
}

func (f *fullDisk) keep(applied []trust.Applied) {
	f.must(store.OpenReserve(f.disk, f.net.ID).Keep(f.stored, f.net.State, applied))
}

// denied lists the machines that a start on a disk refuses at a head.
func (f *fullDisk) denied(d disk.Disk, head *trust.State) (machines []int) {
	reserve := store.OpenReserve(d, head.Network)
	for i, k := range f.credentials {
		if reserve.Excluded().Denies(&head.Sight, k) != nil {
			machines = append(machines, i)
		}
	}
	return machines
}

func (f *fullDisk) wantDenied(d disk.Disk, head *trust.State, want ...int) {
	f.Helper()
	if got := f.denied(d, head); !slices.Equal(got, want) {
		f.Fatalf("denies %v, want %v", got, want)
	}
}

func TestReserveDeniesOnlyWhomAHigherHeadExcluded(t *testing.T) {
	f := newFullDisk(t, 4)
	f.commit(f.net.Revoke(0, f.machines[1]), f.net.Rotate(f.machines[2]))
	between := f.net.State
	f.commit(f.net.Leave(f.machines[3]))
	f.keep(f.applied)
	f.must(store.OpenReserve(f.disk, f.net.ID).Keep(f.stored, between, f.applied[:1])) // an old head, after a restart
	f.wantDenied(f.disk.Clone(), f.stored, 1, 3)
	f.wantDenied(f.disk.Clone(), between, 1, 3)
	f.wantDenied(f.disk.Clone(), f.net.State)
	f.wantDenied(f.disk.Clone(), trusttest.New(2, 4).State)

	successor := *f.credentials[1]
	successor.Admitted = between.Height()
	f.must(store.OpenReserve(f.disk, f.net.ID).Excluded().Denies(&between.Sight, &successor))
}

func TestReserveSparesTheRevouchedAndAfterAJumpAllWhoMayBe(t *testing.T) {
	for _, jump := range []bool{false, true} {
		f := newFullDisk(t, 3)
		f.commit(f.net.Rotate(f.machines[1]))
		f.commit(f.net.Remove(0, 1, 0, true, f.net.Revouch(1, f.machines[2])))
		if jump {
			f.keep(nil)
			f.wantDenied(f.disk, f.stored, 0)
		} else {
			f.keep(f.applied)
			f.wantDenied(f.disk, f.stored, 0, 1)
		}
	}
}

func TestTornReserveKeepsTheRecordBefore(t *testing.T) {
	f := newFullDisk(t, 4)
	for i := range 3 {
		f.commit(f.net.Leave(f.machines[i]))
		before := f.disk.Clone()
		f.keep(f.applied)
		for _, name := range []string{"reserve-0", "reserve-1"} {
			written := trusttest.Must(f.disk.Read(name))
			for cut := range 100 {
				torn := before.Clone()
				f.must(torn.Overwrite(name, written[:cut]))
				if got := f.denied(torn, f.stored); len(got) < i || len(got) > i+1 {
					t.Fatalf("after %d departures and %d bytes of %s it denies %v", i+1, cut, name, got)
				}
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
