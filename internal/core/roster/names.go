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

// Unbound returns the slots of the machines without a binding, whose names the roster does not tell, in the pages that the part holds.
func (p Part) Unbound() []uint32 { return p.search(byHost, 0) }
