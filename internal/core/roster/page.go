package roster

import "crypto/sha256"

// MaxPageBytes is the size of a page with IPv6 addresses, room for every tag, and standings.
const MaxPageBytes = PageSlots * (wideEntry + widestBinding + standingBytes)

// A shape is the width of a page's cells. A page has a base cell for each slot, and then a binding cell for each.
//
// Base cells are narrow until the page first holds an IPv6 address. Binding cells are always the smallest
// that hold the page's bindings. So a page without bindings is the same, byte for byte, as a page of 0.8.0.
type shape struct{ base, binding uint8 }

var emptyShape = shape{base: narrowEntry}

// shapeOf returns the shape of a page of some length, if there is one.
func shapeOf(length int) (s shape, valid bool) {
	for _, base := range []int{narrowEntry, wideEntry} {
		if binding := length/PageSlots - base; length%PageSlots == 0 && validWidth(binding) {
			return shape{uint8(base), uint8(binding)}, true
		}
	}
	return shape{}, false
}

func (s shape) baseBytes() int { return PageSlots * int(s.base) }
func (s shape) bytes() int     { return PageSlots * (int(s.base) + int(s.binding)) }

// A cells is the bytes of one slot's entry.
type cells struct{ base, binding []byte }

func (s shape) cells(page []byte, slot uint32) cells {
	at, base, binding := int(slot%PageSlots), int(s.base), int(s.binding)
	return cells{page[at*base:][:base], page[s.baseBytes()+at*binding:][:binding]}
}

func (c cells) read() (e Entry) {
	at := readLocation(c.base)
	e.Fingerprint, e.Occupant, e.Depot, e.Address = [16]byte(c.base), [2]byte(c.base[occupantAt:]), at.Depot, at.Address
	split, _ := splitWidth(uint8(len(c.binding)))
	e.Binding, e.Standing = readBinding(c.binding[:split]), readStanding(c.binding[split:])
	return e
}

func (c cells) write(e Entry) {
	writeEntry(c.base, e)
	split, _ := splitWidth(uint8(len(c.binding)))
	writeBinding(c.binding[:split], e.Binding)
	writeStanding(c.binding[split:], e.Standing)
}

func (c cells) copyFrom(from cells) {
	copy(c.base, from.base)
	copy(c.binding, from.binding)
}

// reshaped returns a page's entries in another shape. It leaves out any binding that does not fit.
func reshaped(page []byte, from, to shape) []byte {
	result := make([]byte, to.bytes())
	for slot := range uint32(PageSlots) {
		e := from.cells(page, slot).read()
		if joinWidths(e.width(), to.binding) != to.binding {
			e.Binding, e.Standing = Binding{}, Standing{}
		}
		to.cells(result, slot).write(e)
	}
	return result
}

// hash returns the hash of a page. It joins those of the two parts, so a proof can leave out the part that its reader has.
func (s shape) hash(page []byte) [32]byte {
	base := sha256.Sum256(page[:s.baseBytes()])
	if s.binding == 0 {
		return base
	}
	return joinHashes(base, sha256.Sum256(page[s.baseBytes():]))
}

func joinHashes(base, bindings [32]byte) [32]byte {
	return sha256.Sum256(append(base[:], bindings[:]...))
}
