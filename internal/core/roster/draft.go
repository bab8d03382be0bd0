package roster

import (
	"errors"
	"slices"
)

// ErrBadPage reports a page of the wrong size, or the wrong number of pages.
var ErrBadPage = errors.New("malformed roster page")

// Edit starts a changed copy of r.
func (r Roster) Edit() *Draft { return &Draft{table: r} }

// A Draft is a roster being changed. Edited pages are hashed once.
type Draft struct {
	// Once edited, table has a list of shelves of its own. Those with a zero hash are open.
	table  Roster
	edited bool
	// filling is the shelf of the last SetPage.
	filling uint32
}

// Slots returns the number of slots ever used.
func (d *Draft) Slots() uint32 { return d.table.slots }

// Entry returns a slot's entry as changed so far.
func (d *Draft) Entry(slot uint32) Entry { return d.table.Entry(slot) }

// Set changes a slot that is at most Slots. A draft takes either Set or
// SetPage, not both.
func (d *Draft) Set(slot uint32, e Entry) {
	d.open(slot/shelfSlots).set(slot%shelfSlots, e)
	d.table.slots = max(d.table.slots, slot+1)
}

// SetPage replaces a whole page with a copy of the given bytes. It is quickest in rising order.
func (d *Draft) SetPage(index uint32, page []byte) error {
	if _, valid := shapeOf(len(page)); index >= MaxPages || !valid {
		return ErrBadPage
	}
	if d.edited && d.filling != index/fanout {
		d.close(d.filling) // while its pages are in the cache
	}
	d.filling = index / fanout
	d.open(d.filling).setPage(index%fanout, page, fanout*len(page))
	return nil
}

// SetPages is SetPage for consecutive pages. Those that are empty stay as they are.
func (d *Draft) SetPages(first uint32, pages [][]byte) error {
	for i, page := range pages {
		if len(page) == 0 {
			continue
		}
		if err := d.SetPage(first+uint32(i), page); err != nil {
			return err
		}
	}
	return nil
}

// FinishPages ends a draft made with SetPage, AppendRun or Apply as a roster of the given size. It
// fails if a page is missing or spare. The caller compares the root.
func (d *Draft) FinishPages(slots uint32) (Roster, error) {
	pages := int(PagesFor(slots))
	if slots < d.table.slots || slots > MaxSlots || len(d.table.shelves) != (pages+fanout-1)/fanout {
		return Roster{}, ErrBadPage
	}
	for i, b := range d.table.shelves {
		if b.shelf == nil || int(b.held) != 1<<min(fanout, pages-i*fanout)-1 {
			return Roster{}, ErrBadPage
		}
	}
	d.table.slots = slots
	return d.Finish(), nil
}

// Finish returns the changed roster. The draft must not be used again.
func (d *Draft) Finish() Roster {
	if d.edited {
		for index := range d.table.shelves {
			d.close(uint32(index))
		}
		d.table.root = hashAbove(d.table.shelves, depth-1)
	}
	return d.table
}

func (d *Draft) open(index uint32) *shelf {
	if !d.edited {
		d.table.shelves, d.edited = slices.Clone(d.table.shelves), true
	}
	for int(index) >= len(d.table.shelves) {
		d.table.shelves = append(d.table.shelves, branch{})
	}
	b := &d.table.shelves[index]
	if b.hash != [32]byte{} || b.shelf == nil {
		*b = branch{shelf: b.editable()}
	}
	return b.shelf
}

func (d *Draft) close(index uint32) {
	if b := &d.table.shelves[index]; b.hash == [32]byte{} {
		b.hash = b.close()
		b.shelf = d.table.pool.share(b.hash, b.shelf)
	}
}
