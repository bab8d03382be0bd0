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
	patches patches
	// held is the pages that lie in bytes, and shapes is how. The other pages have the zero shape.
	held   pageSet
	shapes [fanout]shape
	// index belongs to bytes. It is nil if no page is held.
	index  *index
	marks  patchMarks
	hashes [fanout][32]byte
	// bindings has the hash of each page's second part, for the pages in bound. A rotation leaves it unchanged.
	bindings [fanout][32]byte
	bound    pageSet
	// stale and ownsBytes belong to the draft that is changing the shelf.
	stale     pageSet
	ownsBytes bool
}

// patches are the cells that replace those of some slots in a shelf's bytes. No page changes its shape while there are any.
type patches struct {
	// cells has stride bytes for each, which is what the shelf's widest page needs.
	cells         []byte
	stride, count uint16
	// slots lies beside all else that a read needs, so a read touches no patch but its own.
	slots [maxPatches]uint16
}

func (p *patches) all() []uint16 { return p.slots[:p.count] }

// find returns the number of a slot's patch, or -1.
func (p *patches) find(slot uint32) int { return slices.Index(p.all(), uint16(slot)) }

func (p *patches) at(i int, s shape) cells {
	cell := p.cells[i*int(p.stride):]
	return cells{cell[:s.base], cell[s.base:][:s.binding]}
}

// add makes a blank patch for a slot, in a shelf whose pages have some shapes.
func (p *patches) add(slot uint32, shapes []shape) {
	for _, s := range shapes {
		p.stride = max(p.stride, uint16(s.base)+uint16(s.binding))
	}
	p.slots[p.count], p.cells = uint16(slot), append(p.cells, make([]byte, p.stride)...)
	p.count++
}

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
	for i, slot := range s.patches.all() {
		if uint32(slot)/PageSlots == page {
			if !copied {
				current, copied = append(room, current...), true
			}
			shape.cells(current, uint32(slot)).copyFrom(s.patches.at(i, shape))
		}
	}
	return current
}

// cells returns a slot's current bytes.
func (s *shelf) cells(slot uint32) cells {
	shape := s.shapes[slot/PageSlots]
	if i := s.patches.find(slot); i >= 0 {
		return s.patches.at(i, shape)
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
	const roomFor = 2
	own.patches.cells = append(make([]byte, 0, len(s.patches.cells)+roomFor*int(s.patches.stride)), s.patches.cells...)
	return &own
}

// takeBytes gives an editable shelf bytes of its own, of at least some capacity, in place of its patches.
func (s *shelf) takeBytes(capacity int) {
	if s.ownsBytes {
		return
	}
	had := s.patches
	s.index = new(index)
	s.bytes, s.patches, s.ownsBytes = append(make([]byte, 0, max(capacity, len(s.bytes))), s.bytes...), patches{}, true
	for i, slot := range had.all() {
		s.cells(uint32(slot)).copyFrom(had.at(i, s.shapes[slot/PageSlots]))
	}
}

func (s *shelf) set(slot uint32, e Entry) {
	page := slot / PageSlots
	from, to := s.shapes[page], s.shapes[page]
	if !s.held.has(page) || !s.entry(slot).sameShapeAndBinding(e) {
		to, s.bound = s.shapeWith(slot, e), s.bound&^(1<<page)
	}
	if !s.held.has(page) {
		s.setPage(page, make([]byte, to.bytes()), len(s.bytes)+to.bytes())
	} else if from != to {
		s.setPage(page, reshaped(s.page(page, nil), from, to), len(s.bytes)+to.bytes()-from.bytes())
	}
	if !s.ownsBytes && s.patches.find(slot) < 0 {
		if s.patches.count < maxPatches {
			s.patches.add(slot, s.shapes[:])
		} else {
			s.takeBytes(0)
		}
	}
	s.cells(slot).write(e)
	s.markPatch(slot)
	s.stale |= 1 << page
}

func (e Entry) sameShapeAndBinding(next Entry) bool {
	return e.Binding == next.Binding && e.Standing == next.Standing && !next.Address.Addr().Is6()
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
	s.held, s.stale, s.bound = s.held|1<<page, s.stale|1<<page, s.bound&^(1<<page)
}

func (s *shelf) rehash(page uint32, room []byte) {
	shape, contents := s.shapes[page], s.page(page, room)
	s.hashes[page] = sha256.Sum256(contents[:shape.baseBytes()])
	if shape.binding == 0 {
		return
	}
	if !s.bound.has(page) {
		s.bindings[page], s.bound = sha256.Sum256(contents[shape.baseBytes():]), s.bound|1<<page
	}
	s.hashes[page] = joinHashes(s.hashes[page], s.bindings[page])
}

// close ends the editing of a shelf, and returns its hash.
func (s *shelf) close() [32]byte {
	var room [MaxPageBytes]byte
	children := make([]byte, 0, fanout*sha256.Size)
	for page := range uint32(fanout) {
		if s.stale.has(page) {
			s.rehash(page, room[:0])
		}
		if s.held.has(page) {
			children = append(children, s.hashes[page][:]...)
		}
	}
	s.stale, s.ownsBytes = 0, false
	return sha256.Sum256(children)
}
