package roster

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"meshlock/internal/core/codec"
)

const (
	// A tag is a checksum of tagSlots cells. It only finds what has changed: the
	// root decides whether that was all.
	tagSlots = 4
	// PageTagBytes is the size of one page's tags.
	PageTagBytes = PageSlots / tagSlots * crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Change is a slot's new entry.
type Change struct {
	Slot uint32
	Entry
}

// Code implements codec.Value.
func (h *Change) Code(c *codec.Coder) {
	codec.Uint(c, &h.Slot)
	c.Fixed(h.Fingerprint[:])
	c.Fixed(h.Occupant[:])
	codec.Uint(c, &h.Depot)
	c.Address(&h.Address)
}

// Tags returns the tags of up to count pages, starting at first.
func (r Roster) Tags(first, count uint32) []byte {
	var tags []byte
	room := make([]byte, 0, MaxPageBytes)
	for index := first; index < min(first+count, r.Pages()); index++ {
		page := r.page(index, room)
		for size := len(page) / PageSlots * tagSlots; len(page) > 0; page = page[size:] {
			tags = binary.BigEndian.AppendUint32(tags, crc32.Checksum(page[:size], castagnoli))
		}
	}
	return tags
}

// Unlike returns the entries of those pages that another roster's Tags do not match.
func (r Roster) Unlike(first, count uint32, theirs []byte) []Change {
	var changes []Change
	own := r.Tags(first, count)
	for at := 0; at < len(own); at += crc32.Size {
		if end := at + crc32.Size; end <= len(theirs) && bytes.Equal(own[at:end], theirs[at:end]) {
			continue
		}
		from := first*PageSlots + uint32(at/crc32.Size*tagSlots)
		for slot := from; slot < min(from+tagSlots, r.slots); slot++ {
			changes = append(changes, Change{slot, r.Entry(slot)})
		}
	}
	return changes
}

// Since returns the changes that lead to r from an earlier roster. It reports false if there are
// more than limit, or if a page has been widened, which its entries may no longer show.
func (r Roster) Since(old Roster, limit int) (changes []Change, ok bool) {
	if r.slots < old.slots || int(r.slots-old.slots) > limit {
		return nil, false
	}
	room, oldRoom, blank := make([]byte, 0, MaxPageBytes), make([]byte, 0, MaxPageBytes), make([]byte, narrowPageBytes)
	for index := range r.Pages() {
		before := blank
		if index < old.Pages() {
			if r.PageHash(index) == old.PageHash(index) && (index+1)*PageSlots <= old.slots {
				continue
			}
			before = old.page(index, oldRoom)
		}
		page := r.page(index, room)
		if len(page) != len(before) {
			return nil, false
		}
		for slot := index * PageSlots; slot < min((index+1)*PageSlots, r.slots); slot++ {
			if slot >= old.slots || !bytes.Equal(cell(page, slot), cell(before, slot)) {
				changes = append(changes, Change{slot, readEntry(cell(page, slot))})
			}
		}
		if len(changes) > limit {
			return nil, false
		}
	}
	return changes, true
}

// Apply sets untrusted changes, all of which must be to slots below limit.
func (d *Draft) Apply(changes []Change, limit uint32) error {
	for _, change := range changes {
		switch {
		case change.Slot > d.Slots() || change.Slot >= min(limit, MaxSlots):
			return ErrBadPage
		case change.Slot == d.Slots() || change.Entry != d.Entry(change.Slot):
			d.Set(change.Slot, change.Entry)
		}
	}
	return nil
}
