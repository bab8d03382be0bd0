package store_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/store"
)

func TestAFullDiskRefusesExactlyTheCredentialsThatAnUnstoredHeadDoes(t *testing.T) {
	for seed := range uint64(10) {
		f, random := newFullDisk(t, 10), rand.New(rand.NewPCG(seed, 0))
		f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Policy.Rest = 1 }))
		members := slices.Clone(f.machines)
		for range 40 {
			switch i := random.IntN(len(members)); {
			case random.IntN(3) == 0:
				f.commit(f.net.Rotate(members[i]))
				f.credentials = append(f.credentials, f.net.Credential(members[i]))
			case random.IntN(2) == 0 && len(members) > 1:
				f.leave(members[i : i+1])
				members = slices.Delete(members, i, i+1)
			default:
				members = append(members, f.admit(0, 1)...)
			}
		}
		var want []int
		for i, k := range f.credentials {
			if f.net.State.Current(k) != nil {
				want = append(want, i)
			}
		}
		f.keep([][]trust.Applied{f.applied, nil}[seed%2])
		f.wantDenied(f.disk, f.stored, want...)
	}
}

// The smallest journal is the one that a full disk makes of a reserve of 0.6.0.
func TestWhatAJournalHasNoRoomToTellMustBeProved(t *testing.T) {
	for _, rotated := range []int{50, 200, 600} {
		l := newLog(t, 4, 700)
		f := &fullDisk{log: l, stored: l.net.State}
		f.must(f.disk.Write("reserve-0", make([]byte, 4<<10)))
		f.disk.SetCapacity(f.disk.Size())
		for batch := range slices.Chunk(f.machines[1:][:rotated], 50) {
			var rotations []trust.Update
			for _, m := range batch {
				f.credentials, rotations = append(f.credentials, f.net.Credential(m)), append(rotations, f.net.Rotate(m))
			}
			f.commit(rotations...)
		}
		f.keep(f.applied)
		if got := f.denied(f.disk, f.stored); len(got) != rotated {
			t.Fatalf("it refuses %d of %d old keys", len(got), rotated)
		}
		excluded := f.start(f.disk).excluded
		for i, m := range f.machines {
			k := f.net.Credential(m)
			err := excluded.Denies(&f.stored.Sight, k)
			if mayWait := i > 0 && rotated > 50 && (i <= rotated || rotated > 200); err != nil && (!mayWait || !errors.Is(err, trust.ErrUnproved)) {
				t.Fatalf("after %d rotations, machine %d: %v", rotated, i, err)
			}
			f.must(excluded.Denies(&f.net.State.Sight, k))
		}
	}
}

func TestExclusionsThat070StoredStillHold(t *testing.T) {
	f := newFullDisk(t, 2)
	from := byte(f.stored.Height())
	// One record: its two heights, slot 1 gone, and four empty lists.
	body := slices.Concat([]byte{2, 1}, codec.Encode(&f.net.ID), []byte{5, 1, from, from + 1, 1, 1, 0, 0, 0, 0})
	f.must(f.disk.Overwrite(store.JournalFile, recordAt(9, 100, body)))
	f.must(f.disk.Sync(store.JournalFile))
	for range 2 {
		f.wantDenied(f.disk, f.stored, 1)
		if c := f.start(f.disk); c.damage != nil || !c.deny(f.denial(len(trusttest.Must(f.disk.Read(store.NoteFile))))) {
			t.Fatalf("%v, %v", c.damage, c.writer.Err())
		}
	}
}
