// Package roster is the table of machine slots that every machine holds.
//
// Slots are packed into pages, and pages hang under a hash tree of fixed
// depth, so one hash names the whole table and its size does not depend on the
// length of the log. A Roster never changes: an edit copies the pages that it
// touches and shares the rest. That lets a source keep serving the pages of one
// head while it moves on to the next.
package roster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"iter"
	"maps"
	"slices"
)

const (
	// PageSlots is the number of slots in a page.
	PageSlots = 128
	// MaxSlots is the number of host addresses in the mesh's /10.
	MaxSlots = 1<<22 - 2
	// MaxPages is the number of pages of the largest roster.
	MaxPages = (MaxSlots + PageSlots - 1) / PageSlots

	fanoutBits = 4
	fanout     = 1 << fanoutBits
	depth      = 4
)

// ErrBadPage reports a page of the wrong size, or the wrong number of pages.
var ErrBadPage = errors.New("malformed roster page")

// A node is a page or a branch. The hash of a page covers its bytes, and that
// of a branch its children's hashes. Depth is fixed, so the two cannot be
// taken for each other.
type node struct {
	hash     [32]byte
	page     []byte
	children *[fanout]*node
}

// A Roster maps slots to entries. The zero value is empty.
type Roster struct {
	root  *node
	slots uint32
	pool  *Pool
}

// Slots returns the number of slots ever used.
func (r Roster) Slots() uint32 { return r.slots }

// Pages returns the number of pages.
func (r Roster) Pages() uint32 { return PagesFor(r.slots) }

// PagesFor returns the number of pages that hold the given number of slots.
func PagesFor(slots uint32) uint32 { return uint32((uint64(slots) + PageSlots - 1) / PageSlots) }

// Root returns the hash of the whole table, or zero if it is empty.
func (r Roster) Root() [32]byte {
	if r.root == nil {
		return [32]byte{}
	}
	return r.root.hash
}

func childIndex(page uint32, level int) uint32 { return page >> (fanoutBits * (level - 1)) % fanout }

func (r Roster) leaf(page uint32) *node {
	n := r.root
	for level := depth; level > 0; level-- {
		n = n.children[childIndex(page, level)]
	}
	return n
}

// Page returns the bytes of a page below Pages. They must not be changed.
func (r Roster) Page(index uint32) []byte { return r.leaf(index).page }

// PageHash returns the hash of a page below Pages.
func (r Roster) PageHash(index uint32) [32]byte { return r.leaf(index).hash }

// Entry returns a slot's entry, which is vacant if the slot was never used.
func (r Roster) Entry(slot uint32) Entry {
	if slot >= r.slots {
		return Entry{}
	}
	return readEntry(cell(r.Page(slot/PageSlots), slot))
}

// Members yields the occupied slots of a depot, lowest first.
func (r Roster) Members(depot Depot) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range r.Pages() {
			page := r.Page(index)
			for slot := index * PageSlots; slot < (index+1)*PageSlots; slot++ {
				if depotOf(cell(page, slot)) == depot && !yield(slot) {
					return
				}
			}
		}
	}
}

// Edit starts a changed copy of r.
func (r Roster) Edit() *Draft { return &Draft{base: r, slots: r.slots, pages: map[uint32]*node{}} }

// A Draft is a roster being changed. Edited pages are hashed once, in Finish.
type Draft struct {
	base  Roster
	slots uint32
	// pages holds the changed pages. One with a zero hash is the draft's own.
	pages map[uint32]*node
}

// Slots returns the number of slots ever used.
func (d *Draft) Slots() uint32 { return d.slots }

// Entry returns a slot's entry as changed so far.
func (d *Draft) Entry(slot uint32) Entry {
	if changed := d.pages[slot/PageSlots]; changed != nil {
		return readEntry(cell(changed.page, slot))
	}
	return d.base.Entry(slot)
}

// Set changes a slot that is at most Slots. A draft takes either Set or
// SetPage, not both.
func (d *Draft) Set(slot uint32, e Entry) {
	index := slot / PageSlots
	own := d.pages[index]
	if own == nil {
		own = &node{}
		if index < d.base.Pages() {
			own.page = bytes.Clone(d.base.Page(index))
		} else {
			own.page = make([]byte, narrowPageBytes)
		}
		d.pages[index] = own
	}
	if e.Address.Addr().Is6() && len(own.page) == narrowPageBytes {
		own.page = widen(own.page)
	}
	writeEntry(cell(own.page, slot), e)
	d.slots = max(d.slots, slot+1)
}

// SetPage replaces a whole page with a copy of the given bytes.
func (d *Draft) SetPage(index uint32, page []byte) error {
	if index >= MaxPages || len(page) != narrowPageBytes && len(page) != MaxPageBytes {
		return ErrBadPage
	}
	hash := sha256.Sum256(page)
	d.pages[index] = d.base.pool.share(hash, func() *node { return &node{hash: hash, page: bytes.Clone(page)} })
	return nil
}

// FinishPages ends a draft made with SetPage as a roster of the given size. It
// fails if a page is missing or spare. The caller compares the root.
func (d *Draft) FinishPages(slots uint32) (Roster, error) {
	pages := PagesFor(slots)
	if slots < d.base.slots || slots > MaxSlots {
		return Roster{}, ErrBadPage
	}
	added := uint32(0)
	for index := range d.pages {
		if index >= pages {
			return Roster{}, ErrBadPage
		}
		if index >= d.base.Pages() {
			added++
		}
	}
	if d.base.Pages()+added != pages {
		return Roster{}, ErrBadPage
	}
	d.slots = slots
	return d.Finish(), nil
}

// Finish returns the changed roster. The draft must not be used again.
func (d *Draft) Finish() Roster {
	changed := slices.Sorted(maps.Keys(d.pages))
	return Roster{root: d.rebuild(d.base.root, depth, changed), slots: d.slots, pool: d.base.pool}
}

// rebuild returns old with the changed pages, all of which lie under it.
func (d *Draft) rebuild(old *node, level int, changed []uint32) *node {
	if len(changed) == 0 {
		return old
	}
	if level == 0 {
		leaf := d.pages[changed[0]]
		if leaf.hash != [32]byte{} {
			return leaf
		}
		leaf.hash = sha256.Sum256(leaf.page)
		return d.base.pool.share(leaf.hash, func() *node { return leaf })
	}
	var children [fanout]*node
	if old != nil {
		children = *old.children
	}
	hashes := make([]byte, 0, fanout*32)
	for i := range uint32(fanout) {
		n := 0
		for n < len(changed) && childIndex(changed[n], level) == i {
			n++
		}
		children[i], changed = d.rebuild(children[i], level-1, changed[:n]), changed[n:]
		if children[i] != nil {
			hashes = append(hashes, children[i].hash[:]...)
		}
	}
	hash := sha256.Sum256(hashes)
	return d.base.pool.share(hash, func() *node { return &node{hash: hash, children: new(children)} })
}
