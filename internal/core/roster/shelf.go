package roster

import (
	"crypto/sha256"
	"math/bits"
	"slices"
)

const (
	shelfSlots = fanout * PageSlots
	// maxPatches balances copying the patches at each edit against copying the shelf.
	maxPatches = 40
)

// A shelf is the pages under one branch, end to end in one piece of memory, and
// the entries that have changed since. So an edit copies no page, and a roster
// is a few dozen objects to the garbage collector.
type shelf struct {
	bytes   []byte
	patches []patch
	// held and wide are the pages in bytes, and those of them with IPv6 addresses.
	held, wide pageSet
	// stale and ownsBytes belong to the draft that is changing the shelf.
	stale     pageSet
	ownsBytes bool
	hashes    [fanout][32]byte
}

// A patch is a cell that replaces the one in a shelf's bytes.
type patch struct {
	slot uint16
	cell [wideEntry]byte
}

type pageSet uint16

func (s pageSet) has(page uint32) bool  { return s>>page&1 == 1 }
func (s pageSet) below(page uint32) int { return bits.OnesCount16(uint16(s) & (1<<page - 1)) }

func (s *shelf) offset(page uint32) int {
	return s.held.below(page)*narrowPageBytes + s.wide.below(page)*(MaxPageBytes-narrowPageBytes)
}

// unpatched returns a page as it lies in bytes, or nothing if it is not held.
func (s *shelf) unpatched(page uint32) []byte {
	return slices.Clip(s.bytes[s.offset(page):s.offset(page+1)])
}

// page returns a page's current bytes. It appends them to room if they need patching.
func (s *shelf) page(page uint32, room []byte) []byte {
	current, copied := s.unpatched(page), false
	for i := range s.patches {
		if slot := uint32(s.patches[i].slot); slot/PageSlots == page {
			if !copied {
				current, copied = append(room, current...), true
			}
			copy(cell(current, slot), s.patches[i].cell[:])
		}
	}
	return current
}

func (s *shelf) patchOf(slot uint32) *patch {
	for i := range s.patches {
		if uint32(s.patches[i].slot) == slot {
			return &s.patches[i]
		}
	}
	return nil
}

// cell returns a slot's current bytes.
func (s *shelf) cell(slot uint32) []byte {
	stored := cell(s.unpatched(slot/PageSlots), slot)
	if p := s.patchOf(slot); p != nil {
		return p.cell[:len(stored)]
	}
	return stored
}

func (s *shelf) entry(slot uint32) Entry { return readEntry(s.cell(slot)) }

// editable returns a copy of a shelf, which may be nil, that still shares its bytes.
func (s *shelf) editable() *shelf {
	if s == nil {
		return new(shelf)
	}
	own := *s
	own.patches = append(make([]patch, 0, len(s.patches)+1), s.patches...)
	return &own
}

// takeBytes gives an editable shelf bytes of its own, of at least some capacity, in place of its patches.
func (s *shelf) takeBytes(capacity int) {
	if s.ownsBytes {
		return
	}
	patches := s.patches
	s.bytes, s.patches, s.ownsBytes = append(make([]byte, 0, max(capacity, len(s.bytes))), s.bytes...), nil, true
	for i := range patches {
		copy(s.cell(uint32(patches[i].slot)), patches[i].cell[:])
	}
}

func (s *shelf) set(slot uint32, e Entry) {
	page := slot / PageSlots
	if !s.held.has(page) {
		s.setPage(page, make([]byte, narrowPageBytes), len(s.bytes)+narrowPageBytes)
	}
	if e.Address.Addr().Is6() && !s.wide.has(page) {
		s.setPage(page, widen(s.page(page, nil)), len(s.bytes)+MaxPageBytes-narrowPageBytes)
	}
	if !s.ownsBytes && s.patchOf(slot) == nil {
		if len(s.patches) < maxPatches {
			s.patches = append(s.patches, patch{slot: uint16(slot)})
		} else {
			s.takeBytes(0)
		}
	}
	writeEntry(s.cell(slot), e)
	s.stale |= 1 << page
}

func (s *shelf) setPage(page uint32, contents []byte, capacity int) {
	s.takeBytes(capacity)
	s.bytes = slices.Replace(s.bytes, s.offset(page), s.offset(page+1), contents...)
	s.held, s.stale, s.wide = s.held|1<<page, s.stale|1<<page, s.wide&^(1<<page)
	if len(contents) == MaxPageBytes {
		s.wide |= 1 << page
	}
}

// close ends the editing of a shelf, and returns its hash.
func (s *shelf) close() [32]byte {
	var room [MaxPageBytes]byte
	children := make([]byte, 0, fanout*sha256.Size)
	for page := range uint32(fanout) {
		if s.stale.has(page) {
			s.hashes[page] = sha256.Sum256(s.page(page, room[:0]))
		}
		if s.held.has(page) {
			children = append(children, s.hashes[page][:]...)
		}
	}
	s.stale, s.ownsBytes = 0, false
	return sha256.Sum256(children)
}
