package store_test

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/store"
)

// The layout of a record, from the comment of package record.
const kindAt, recordHeader = 4, 25

func recordOf(kind byte, body []byte) []byte { return recordAt(kind, 1, body) }

func recordAt(kind byte, height uint64, body []byte) []byte {
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	header := binary.BigEndian.AppendUint64(append([]byte("mlk1"), kind), height)
	header = binary.BigEndian.AppendUint32(header, uint32(len(body)))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(body, castagnoli))
	return append(binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoli)), body...)
}

// FuzzTail gives a record of blocks or a jump right checksums, so that only verifying it can refuse it.
func FuzzTail(f *testing.F) {
	l := newLog(f, 4, 40)
	snapshot := trusttest.Must(l.disk.Read(store.HeadsFile))
	roots := map[trust.Head][32]byte{l.net.State.Head(): l.net.State.Roster.Root()}
	for _, jump := range []bool{false, true} {
		d := l.disk.Clone()
		heads, _ := l.open(d)
		applied := l.net.Commit(l.net.Rotate(l.machines[0]))
		if roots[l.net.State.Head()] = l.net.State.Roster.Root(); jump {
			l.must(heads.Jump(l.net.State))
		} else {
			l.must(heads.Append(l.net.State, []trust.Applied{applied}))
		}
		record := trusttest.Must(d.Read(store.HeadsFile))[len(snapshot):]
		if heads, loss := l.openBytes(slices.Concat(snapshot, recordOf(record[kindAt], record[recordHeader:]))); loss != nil || heads.State().Head() != l.net.State.Head() {
			f.Fatal("a good record does not load:", loss)
		}
		f.Add(record[kindAt], record[recordHeader:])
	}
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		l.TB = t
		heads, _ := l.openBytes(slices.Concat(snapshot, recordOf(kind, body)))
		if root, sealed := roots[heads.State().Head()]; !sealed || root != heads.State().Roster.Root() {
			t.Fatal("loaded a head or a roster that was never sealed")
		}
	})
}

// FuzzFront gives its record right checksums. Whatever it holds, the stored front knows only sealed entries.
func FuzzFront(f *testing.F) {
	l := newLog(f, 4, 300)
	l.net.Commit(l.net.Rotate(l.machines[0]))
	head := l.net.State
	proof := head.Known.Prove(roster.Wants([]uint32{0}))
	front := slices.Concat([]byte{1}, codec.Encode(&head.Checkpoint), codec.Encode(&proof))
	load := func(t testing.TB, front []byte) *trust.Sight {
		l.TB = t
		d := l.disk.Clone()
		l.must(d.Write("front", recordAt(7, head.Height(), front)))
		return l.start(d).chain.Sight()
	}
	if loaded := load(f, front); loaded.Head() != head.Head() || !loaded.Known.Knows(0) {
		f.Fatal("a good front does not load")
	}
	f.Add(front)
	f.Fuzz(func(t *testing.T, front []byte) {
		loaded := load(t, front)
		for slot := range head.Roster.Slots() {
			if entry, known := loaded.Known.Entry(slot); !loaded.Known.Whole() && (loaded.Head() != head.Head() || known && entry != head.Roster.Entry(slot)) {
				t.Fatal("loaded a head or an entry that was never sealed")
			}
		}
	})
}

// FuzzJournal gives a base right checksums. Whatever it holds, the store starts, knows only sealed heads and takes denials.
func FuzzJournal(f *testing.F) {
	l := newLog(f, 4, 300)
	c := l.start(l.disk)
	c.deny(l.denial(0))
	c.learn(0)
	first := trusttest.Must(l.disk.Read(store.JournalFile))
	f.Add(first[recordHeader : recordHeader+binary.BigEndian.Uint32(first[13:])])
	f.Add(slices.Concat([]byte{3, 1}, l.net.ID[:], []byte{3}, codec.Encode(l.denial(1)), []byte{4, 1}, codec.Encode(c.chain.Sight().Prove(0, 0)), []byte{0, 0}))
	f.Fuzz(func(t *testing.T, body []byte) {
		l.TB = t
		d := l.disk.Clone()
		l.must(d.Overwrite(store.JournalFile, recordAt(9, 100, body)))
		c := l.start(d)
		if sight := c.chain.Sight(); sight.Head() != l.net.HeadAt(sight.Height()) || !c.deny(l.denial(2)) {
			t.Fatalf("it is at height %d, and says %v", sight.Height(), c.writer.Err())
		}
	})
}

// FuzzReserve gives a base right checksums. Whatever it holds, the store knows only sealed heads.
func FuzzReserve(f *testing.F) {
	l := newLog(f, 4, 300)
	l.must(store.WriteJournal(l.disk, l.net.ID))
	empty := l.disk.Clone()
	c := l.start(l.disk)
	l.disk.SetCapacity(l.disk.Size())
	c.advance(1)
	c.learn(0)
	written := trusttest.Must(l.disk.Read(store.ReserveFile))
	for _, half := range [][]byte{written, written[len(written)/2:]} {
		f.Add(half[recordHeader : recordHeader+binary.BigEndian.Uint32(half[13:])])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		l.TB = t
		d := empty.Clone()
		l.must(d.Overwrite(store.ReserveFile, recordAt(9, 100, body)))
		if sight := l.start(d).chain.Sight(); sight.Head() != l.net.HeadAt(sight.Height()) {
			t.Fatalf("it is at height %d", sight.Height())
		}
	})
}
