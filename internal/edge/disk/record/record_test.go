package record

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"testing"
)

// .ci/arm runs this where an int has 32 bits.
func TestARecordOfAnyLengthBeyondTheFileIsUnfinished(t *testing.T) {
	pieces, _ := Frame(Blocks, 7, []byte("body"))
	data := slices.Concat(pieces...)
	for _, length := range []uint32{5, math.MaxInt32, math.MaxInt32 + 1, math.MaxUint32} {
		binary.BigEndian.PutUint32(data[13:], length)
		binary.BigEndian.PutUint32(data[21:], crc32.Checksum(data[:21], castagnoli))
		if r, found := Unframe(data), Scan(data); r.Whole || r.Size <= len(data) || len(found.Records) > 0 || found.Reached > 0 {
			t.Errorf("a length of %d gave %+v and %+v", length, r, found)
		}
	}
}

func FuzzDamageHidesNoLaterRecord(f *testing.F) {
	pieces, _ := Frame(Blocks, 7, []byte("body"))
	sound := slices.Concat(pieces...)
	f.Add(sound)
	f.Add([]byte(magic + magic))
	f.Fuzz(func(t *testing.T, damage []byte) {
		data, end, reached := slices.Concat(damage, sound), 0, false
		for at, r := range All(data) {
			if at < end {
				t.Fatalf("a record at %d overlaps one that ends at %d", at, end)
			}
			end = at + r.Size
			reached = reached || at <= len(damage) && len(damage) < end // a torn record with a sound header may claim what follows it
			if pieces, _ := Frame(r.Kind, r.Height, r.Body); r.Whole && !slices.Equal(slices.Concat(pieces...), data[at:end]) {
				t.Fatalf("%x is read as %+v", data[at:end], r)
			}
		}
		if !reached {
			t.Fatalf("the record after %x is skipped", damage)
		}
	})
}
