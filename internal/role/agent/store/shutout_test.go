package store_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/store"
)

func TestAFullDiskRefusesExactlyTheCredentialsThatItsLastHeadDoes(t *testing.T) {
	for seed := range uint64(14) {
		f, random := newFullDisk(t, 10), rand.New(rand.NewPCG(seed, 0))
		if seed >= 10 {
			f.loseReserve()
		}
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
		f.commit() // so that no credential is new in the last head, whose pages nobody brings
		f.heads = f.heads[:len(f.heads)-1]
		var want []int
		for i, k := range f.credentials {
			if f.net.State.Current(k) != nil {
				want = append(want, i)
			}
		}
		f.keep([][]trust.Applied{f.applied, nil}[seed%2])
		f.wantDenied(f.disk, want...)
	}
}

func TestAHeadThatHasNoRoomAnywhereIsOwed(t *testing.T) {
	f := newFullDisk(t, 2)
	f.loseReserve()
	c := f.start(f.disk)
	for n := 0; c.deny(f.denial(n)); n++ {
	}
	f.leave(f.machines[:1])
	f.admit(0, 200)
	f.keep(f.applied)
	for range 2 {
		if owed := f.start(f.disk).journal.Owed(); owed.Height != f.net.State.Height() {
			t.Fatalf("it owes %+v", owed)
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
		f.wantDenied(f.disk, 1)
		if c := f.start(f.disk); c.damage != nil || !c.deny(f.denial(len(trusttest.Must(f.disk.Read(store.NoteFile))))) {
			t.Fatalf("%v, %v", c.damage, c.writer.Err())
		}
	}
}

func TestWhat080JournalledBeyondItsHeadStillHolds(t *testing.T) {
	f := newFullDisk(t, 3)
	from := byte(f.stored.Height())
	f.commit(f.net.Rotate(f.machines[2]))
	f.credentials = append(f.credentials, f.net.Credential(f.machines[2]))
	page := trust.Evidence{Checkpoints: f.net.State.Proof()[1:], Proof: f.net.State.Known.Prove(roster.Wants([]uint32{2}))}
	body := slices.Concat([]byte{3, 1}, codec.Encode(&f.net.ID),
		[]byte{4, 0, 1}, codec.Encode(&page), []byte{0}, // evidence, in the second of its three lists
		[]byte{6, 1, from, from + 2, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0}) // exclusions: two heights, and slot 1 vacant
	f.must(f.disk.Overwrite(store.JournalFile, recordAt(9, 100, body)))
	f.must(f.disk.Sync(store.JournalFile))
	for range 2 {
		f.wantDenied(f.disk, 1, 2)
		if c := f.start(f.disk); c.damage != nil || c.journal.Owed() != (store.Owed{}) {
			t.Fatalf("%v; it owes %+v", c.damage, c.journal.Owed())
		}
	}
}
