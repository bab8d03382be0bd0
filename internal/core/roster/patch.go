package roster

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"
	"slices"
)

// A machine that holds an old copy of a page sends a short checksum of each entry, and gets a patch with the entries
// that differ. Checksums can match by chance, so only the page's hash decides whether the result is right.

const (
	sumBytes = 2
	// PageSumsBytes is the size of PageSums.
	PageSumsBytes = PageSlots * sumBytes
	// A patch starts with a bit for each slot, which says whether its cells follow.
	patchHeadBytes = PageSlots / 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// HashPage returns the hash of a page, or false if no page has that length.
func HashPage(page []byte) ([32]byte, bool) {
	s, valid := shapeOf(len(page))
	if !valid {
		return [32]byte{}, false
	}
	return s.hash(page), true
}

// RootOf returns the root of the roster whose pages have some hashes. There must be from 1 to MaxPages of them.
func RootOf(pages [][32]byte) [32]byte {
	var shelves []branch
	for hashes := range slices.Chunk(pages, fanout) {
		children := make([]byte, 0, fanout*sha256.Size)
		for i := range hashes {
			children = append(children, hashes[i][:]...)
		}
		shelves = append(shelves, branch{hash: sha256.Sum256(children)})
	}
	return hashAbove(shelves, depth-1)
}

// PageSums returns the checksums of a valid page's entries.
func PageSums(page []byte) []byte {
	s, _ := shapeOf(len(page))
	sums := make([]byte, 0, PageSumsBytes)
	for slot := range uint32(PageSlots) {
		c := s.cells(page, slot)
		sum := crc32.Update(crc32.Checksum(c.base, castagnoli), castagnoli, c.binding)
		sums = append(sums, byte(sum), byte(sum>>8))
	}
	return sums
}

// PatchFor returns what turns a page of the same size, with those PageSums, into this valid page.
func PatchFor(page []byte, theirs *[PageSumsBytes]byte) []byte {
	s, _ := shapeOf(len(page))
	own, patch := PageSums(page), make([]byte, patchHeadBytes, 1<<10)
	for slot := range uint32(PageSlots) {
		if at := slot * sumBytes; !bytes.Equal(own[at:at+sumBytes], theirs[at:at+sumBytes]) {
			c := s.cells(page, slot)
			patch[slot/8] |= 1 << (slot % 8)
			patch = append(append(patch, c.base...), c.binding...)
		}
	}
	return patch
}

// Patched returns a copy of a valid page with an untrusted patch applied.
func Patched(old, patch []byte) ([]byte, error) {
	if len(patch) < patchHeadBytes {
		return nil, ErrBadPage
	}
	s, _ := shapeOf(len(old))
	page, rest := bytes.Clone(old), patch[patchHeadBytes:]
	for slot := range uint32(PageSlots) {
		if patch[slot/8]>>(slot%8)&1 == 0 {
			continue
		}
		c := s.cells(page, slot)
		if len(rest) < len(c.base)+len(c.binding) {
			return nil, ErrBadPage
		}
		rest = rest[copy(c.base, rest):]
		rest = rest[copy(c.binding, rest):]
	}
	if len(rest) > 0 {
		return nil, ErrBadPage
	}
	return page, nil
}

// PageBytes returns the size of a page below Pages.
func (r Roster) PageBytes(index uint32) int { return r.shape(index).bytes() }
