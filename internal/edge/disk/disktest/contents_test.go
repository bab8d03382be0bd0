package disktest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestContentsAgreeWithAPlainFileAndNeverChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		versions, plain := []*contents{nil}, [][]byte{nil}
		for i := range 30 {
			var pieces [][]byte
			for range random.IntN(4) {
				pieces = append(pieces, bytes.Repeat([]byte{byte(random.IntN(3) * i)}, random.IntN(mostUnshared)))
			}
			offset, data := random.IntN(len(plain[i])+20), slices.Concat(pieces...)
			next := append(slices.Clone(plain[i]), make([]byte, max(0, offset+len(data)-len(plain[i])))...)
			copy(next[offset:], data)
			versions, plain = append(versions, versions[i].with(offset, pieces...)), append(plain, next)
		}
		for i, version := range versions {
			if !bytes.Equal(version.bytes(), plain[i]) {
				t.Fatalf("the contents differ after %d writes", i)
			}
		}
	}
}

func TestAFileThatIsWrittenInPlaceLetsGoOfOldWrites(t *testing.T) {
	var c *contents
	for round := range 100 {
		half := round % 2 * 1000
		c = c.with(half, []byte{1}, make([]byte, 999))
		for i := range 10 {
			c = c.with(half+1+i, []byte{2})
		}
	}
	writes := 0
	for ; c != nil; c = c.before {
		writes++
	}
	if writes != 22 {
		t.Fatalf("it holds %d writes", writes)
	}
}
