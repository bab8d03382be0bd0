package roster

import (
	"encoding/binary"
	"slices"
)

func (n NameHash) key() uint32 { return binary.BigEndian.Uint32(n[:]) }

// Named returns the slots of the machines that are bound to a name, lowest first, in the pages that the part holds.
func (p Part) Named(name NameHash) []uint32 {
	return slices.DeleteFunc(p.search(byName, name.key()), func(slot uint32) bool {
		binding := p.table.Entry(slot).Binding
		return !binding.Bound() || binding.Name != name
	})
}

// HasUnbound reports whether those pages have a machine without a binding, whose name they do not tell.
func (p Part) HasUnbound() bool {
	return slices.ContainsFunc(p.table.shelves, func(b branch) bool { return b.searchable() && len(b.search(nil, 0, byHost, 0)) > 0 })
}
