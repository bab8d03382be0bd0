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
