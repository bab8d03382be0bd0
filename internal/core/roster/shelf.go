package roster

import (
	"crypto/sha256"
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
	// held is the pages that lie in bytes, and shapes is how. The other pages have the zero shape.
	held   pageSet
	shapes [fanout]shape
	// patched has the slot of each patch. It lies beside all else that a read needs, and a read touches no patch but its own.
	patched [maxPatches]uint16
	// index belongs to bytes. It is nil if no page is held.
	index  *index
	marks  patchMarks
	hashes [fanout][32]byte
	// stale and ownsBytes belong to the draft that is changing the shelf.
	stale     pageSet
	ownsBytes bool
}

// A patch is the cells that replace those of one slot in a shelf's bytes.
type patch struct {
	base    [wideEntry]byte
	binding [widestBinding + standingBytes]byte
}

func (p *patch) cells(s shape) cells { return cells{p.base[:s.base], p.binding[:s.binding]} }

type pageSet uint16

func (s pageSet) has(page uint32) bool { return s>>page&1 == 1 }

func (s *shelf) offset(page uint32) (offset int) {
	for _, shape := range s.shapes[:page] {
		offset += shape.bytes()
	}
	return offset
}

// unpatched returns a page as it lies in bytes, or nothing if it is not held.
func (s *shelf) unpatched(page uint32) []byte {
	return slices.Clip(s.bytes[s.offset(page):][:s.shapes[page].bytes()])
}

// page returns a page's current bytes. It appends them to room if they need patching.
func (s *shelf) page(page uint32, room []byte) []byte {
	current, shape, copied := s.unpatched(page), s.shapes[page], false
	for i := range s.patches {
		if slot := uint32(s.patched[i]); slot/PageSlots == page {
			if !copied {
				current, copied = append(room, current...), true
			}
			shape.cells(current, slot).copyFrom(s.patches[i].cells(shape))
		}
	}
	return current
}

func (s *shelf) patchOf(slot uint32) *patch {
	if i := slices.Index(s.patched[:len(s.patches)], uint16(slot)); i >= 0 {
		return &s.patches[i]
	}
	return nil
}

// cells returns a slot's current bytes.
func (s *shelf) cells(slot uint32) cells {
	shape := s.shapes[slot/PageSlots]
	if p := s.patchOf(slot); p != nil {
		return p.cells(shape)
	}
	return shape.cells(s.unpatched(slot/PageSlots), slot)
}

func (s *shelf) entry(slot uint32) Entry { return s.cells(slot).read() }

// standing reads no cell of a page in which nobody has ever been suspended.
func (s *shelf) standing(slot uint32) Standing {
	split, width := splitWidth(s.shapes[slot/PageSlots].binding)
	if width == 0 {
		return Standing{}
	}
	return readStanding(s.cells(slot).binding[split:])
}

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
	s.index = new(index)
	s.bytes, s.patches, s.ownsBytes = append(make([]byte, 0, max(capacity, len(s.bytes))), s.bytes...), nil, true
	for i := range patches {
		slot := uint32(s.patched[i])
		s.cells(slot).copyFrom(patches[i].cells(s.shapes[slot/PageSlots]))
	}
}

func (s *shelf) set(slot uint32, e Entry) {
	page := slot / PageSlots
	if from, to := s.shapes[page], s.shapeWith(slot, e); !s.held.has(page) {
		s.setPage(page, make([]byte, to.bytes()), len(s.bytes)+to.bytes())
	} else if from != to {
		s.setPage(page, reshaped(s.page(page, nil), from, to), len(s.bytes)+to.bytes()-from.bytes())
	}
	if !s.ownsBytes && s.patchOf(slot) == nil {
		if len(s.patches) < maxPatches {
			s.patched[len(s.patches)] = uint16(slot)
			s.patches = append(s.patches, patch{})
		} else {
			s.takeBytes(0)
		}
	}
	s.cells(slot).write(e)
	s.markPatch(slot)
	s.stale |= 1 << page
}

// shapeWith returns the shape that a slot's page must have once the slot holds an entry.
func (s *shelf) shapeWith(slot uint32, e Entry) shape {
	now := s.shapes[slot/PageSlots]
	next := shape{max(now.base, narrowEntry), e.width()}
	if e.Address.Addr().Is6() {
		next.base = wideEntry
	}
	first := slot - slot%PageSlots
	for other := first; other < first+PageSlots && joinWidths(next.binding, now.binding) != next.binding; other++ {
		if other != slot {
			next.binding = joinWidths(next.binding, s.entry(other).width())
		}
	}
	return next
}

// setPage takes contents of a valid length.
func (s *shelf) setPage(page uint32, contents []byte, capacity int) {
	s.takeBytes(capacity)
	s.bytes = slices.Replace(s.bytes, s.offset(page), s.offset(page+1), contents...)
	s.shapes[page], _ = shapeOf(len(contents))
	s.held, s.stale = s.held|1<<page, s.stale|1<<page
}

// close ends the editing of a shelf, and returns its hash.
func (s *shelf) close() [32]byte {
	var room [MaxPageBytes]byte
	children := make([]byte, 0, fanout*sha256.Size)
	for page := range uint32(fanout) {
		if s.stale.has(page) {
			s.hashes[page] = s.shapes[page].hash(s.page(page, room[:0]))
		}
		if s.held.has(page) {
			children = append(children, s.hashes[page][:]...)
		}
	}
	s.stale, s.ownsBytes = 0, false
	return sha256.Sum256(children)
}
