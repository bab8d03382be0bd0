// Package roster is the table of machine slots that every machine holds.
//
// Slots are packed into pages, and pages hang under a hash tree of fixed
// depth, so one hash names the whole table and its size does not depend on the
// length of the log. A Roster never changes: an edit records what differs and
// shares the rest. That lets a source keep serving the pages of one head while
// it moves on to the next.
//
// An entry has two parts. The base is what 0.8.0 knows: the fingerprint of the
// slot's credential, its depot and where to dial it. The Binding says whose the
// slot is, whatever key that machine has. A page without bindings has the bytes
// and the hash that it has in 0.8.0.
package roster

import (
	"crypto/sha256"
	"iter"
	"slices"
)

const (
	// PageSlots is the number of slots in a page.
	PageSlots = 128
	// MaxSlots is the number of host addresses in the mesh's /10.
	MaxSlots = 1<<22 - 2
	// MaxPages is the number of pages of the largest roster.
	MaxPages = (MaxSlots + PageSlots - 1) / PageSlots

	// The hash of a page covers its bytes, and that of a branch its children's
	// hashes. Depth is fixed, so the two cannot be taken for each other.
	fanout = 16
	depth  = 4
)

// A Roster maps slots to entries. The zero value is empty.
//
// A page is 128 base cells and then 128 binding cells, of the least width that holds them all. Its hash is SHA-256 of its
// bytes, or if it has bindings, of the SHA-256 of each of the two parts. Four levels of branches stand above the pages, each
// with up to 16 children. The root of an empty roster is zero.
type Roster struct {
	shelves []branch
	root    [32]byte
	slots   uint32
	pool    *Pool
}

// A branch is a shelf with its hash. The branches above it are not kept.
type branch struct {
	hash [32]byte
	*shelf
}

// Slots returns the number of slots ever used.
func (r Roster) Slots() uint32 { return r.slots }

// Pages returns the number of pages.
func (r Roster) Pages() uint32 { return PagesFor(r.slots) }

// PagesFor returns the number of pages that hold the given number of slots.
func PagesFor(slots uint32) uint32 { return uint32((uint64(slots) + PageSlots - 1) / PageSlots) }

// Root returns the hash of the whole table, or zero if it is empty.
func (r Roster) Root() [32]byte { return r.root }

// Page returns the bytes of a page below Pages. They must not be changed.
func (r Roster) Page(index uint32) []byte { return r.page(index, nil) }

func (r Roster) page(index uint32, room []byte) []byte {
	return r.shelves[index/fanout].page(index%fanout, room)
}

func (r Roster) shape(index uint32) shape { return r.shelves[index/fanout].shapes[index%fanout] }

// PageHash returns the hash of a page below Pages.
func (r Roster) PageHash(index uint32) [32]byte { return r.shelves[index/fanout].hashes[index%fanout] }

// Entry returns a slot's entry, which is vacant if the slot was never used.
func (r Roster) Entry(slot uint32) Entry {
	if slot >= r.slots {
		return Entry{}
	}
	return r.shelves[slot/shelfSlots].entry(slot % shelfSlots)
}

// Location returns that part of a slot's entry, for less than the whole.
func (r Roster) Location(slot uint32) Location {
	if slot >= r.slots {
		return Location{}
	}
	return readLocation(r.shelves[slot/shelfSlots].cells(slot % shelfSlots).base)
}

// Standing returns that part of a slot's entry, for less than the whole.
func (r Roster) Standing(slot uint32) Standing {
	if slot >= r.slots {
		return Standing{}
	}
	return r.shelves[slot/shelfSlots].standing(slot % shelfSlots)
}

// Depots yields each occupied slot with its depot, lowest slot first.
func (r Roster) Depots() iter.Seq2[uint32, Depot] {
	return func(yield func(uint32, Depot) bool) {
		var room [MaxPageBytes]byte
		for index := range r.Pages() {
			page, shape := r.page(index, room[:0]), r.shape(index)
			for slot := index * PageSlots; slot < (index+1)*PageSlots; slot++ {
				if depot := depotOf(shape.cells(page, slot).base); depot != 0 && !yield(slot, depot) {
					return
				}
			}
		}
	}
}

// Members yields the occupied slots of a depot, lowest first.
func (r Roster) Members(depot Depot) iter.Seq[uint32] {
	return slices.Values(r.Part().search(byDepot, uint32(depot)))
}

// hashAbove returns the hash of the branch so many levels above some shelves.
func hashAbove(shelves []branch, levels int) [32]byte {
	if levels == 0 {
		return shelves[0].hash
	}
	each := 1
	for range levels - 1 {
		each *= fanout
	}
	children := make([]byte, 0, fanout*sha256.Size)
	for first := 0; first < len(shelves); first += each {
		hash := hashAbove(shelves[first:min(first+each, len(shelves))], levels-1)
		children = append(children, hash[:]...)
	}
	return sha256.Sum256(children)
}
