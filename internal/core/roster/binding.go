package roster

import (
	"encoding/binary"
	"slices"

	"meshlock/internal/core/codec"
)

// A Host is a mesh address, counted from the start of the mesh's /10. Zero is no address.
type Host uint32

// MaxHost is the last address that a machine can have.
const MaxHost = Host(MaxSlots)

// SlotHost returns the address of a machine that has the address of its slot.
// Every machine does until its network gives out fresh addresses.
func SlotHost(slot uint32) Host { return Host(slot + 1) }

// A Binding is the part of an entry that a rotation leaves unchanged. It is zero for a machine that joined while
// agents of 0.8.0 were supported, until the log binds that machine. A vacant slot keeps its last machine's binding,
// which means nothing: so only admissions, re-vouches and amendments change a page's bindings, and proofs can usually leave them out.
//
// Its cell in a page is:
//
//	0-2     Host, or zero if the entry has no binding
//	3-10    Identity
//	11-20   Vouch
//	21-28   Name
//	29-     Amended and the Term, each packed like a Grant unless it is zero; the Grants;
//	        each other tag's number plus one, in 2 bytes; and zeros
//
// If any machine of the page has a Standing, every cell is followed by one, in 5 bytes.
type Binding struct {
	Host Host
	// Identity is the start of the machine's identity key.
	Identity [8]byte
	// Vouch is a hash of the credential as it was vouched for, without its claim. Only a re-vouch changes it.
	Vouch [10]byte
	// Name is a hash of the machine's name.
	Name NameHash
	Tags Tags
	// Amended is the height at which the machine was last retagged, renamed or moved, or 0.
	Amended uint64
	Grants  Grants
	Term    Term
}

// A NameHash stands for a machine's name. The log gives no two machines the same.
type NameHash [8]byte

// Bound reports whether the binding is set.
func (b Binding) Bound() bool { return b.Host != 0 }

// Code implements codec.Value.
func (b *Binding) Code(c *codec.Coder) {
	codec.Uint(c, &b.Host)
	c.Fixed(b.Identity[:])
	c.Fixed(b.Vouch[:])
	c.Fixed(b.Name[:])
	tail := b.tail()
	if c.String(&tail, widestBinding-tagsAt); c.Decoding() {
		b.setTail([]byte(tail))
	}
	if b.Host == 0 || b.Host > MaxHost || !b.Tags.Valid() || b.tail() != tail {
		c.Reject("malformed binding")
	}
}

// The layout of a binding's cell.
const (
	identityAt    = 3
	vouchAt       = identityAt + len(Binding{}.Identity)
	nameAt        = vouchAt + len(Binding{}.Vouch)
	tagsAt        = nameAt + len(NameHash{})
	widestBinding = tagsAt + (notes+MaxTags)*grantBytes
)

// bindingWidths are the sizes that a page's binding cells can have: none, or room for a tail of 0, 2, 4, 8, 18 or 32 bytes, or for any.
// They are chosen so that a page's length tells its shape.
var bindingWidths = [...]int{0, tagsAt, tagsAt + 2, tagsAt + 4, tagsAt + 8, tagsAt + 18, tagsAt + 32, widestBinding}

// width returns the size of the smallest cell that holds the binding.
func (b Binding) width() uint8 {
	if !b.Bound() {
		return 0
	}
	at, _ := slices.BinarySearch(bindingWidths[:], tagsAt+len(b.tail()))
	return uint8(bindingWidths[at])
}

func hostOf(cell []byte) Host { return Host(binary.BigEndian.Uint32(cell) >> 8) }

func readBinding(cell []byte) Binding {
	if len(cell) == 0 || hostOf(cell) == 0 {
		return Binding{}
	}
	b := Binding{Host: hostOf(cell), Identity: [8]byte(cell[identityAt:]), Vouch: [10]byte(cell[vouchAt:]), Name: NameHash(cell[nameAt:])}
	b.setTail(cell[tagsAt:])
	return b
}

func writeBinding(cell []byte, b Binding) {
	clear(cell)
	if !b.Bound() {
		return
	}
	binary.BigEndian.PutUint32(cell, uint32(b.Host)<<8)
	copy(cell[identityAt:], b.Identity[:])
	copy(cell[vouchAt:], b.Vouch[:])
	copy(cell[nameAt:], b.Name[:])
	copy(cell[tagsAt:], b.tail())
}

// HostIn returns the address of the machine whose entry this is, given its slot.
func (e Entry) HostIn(slot uint32) Host {
	if e.Binding.Bound() {
		return e.Binding.Host
	}
	return SlotHost(slot)
}

// unlocated is above every slot.
const unlocated = 1 << 23

// Unlocated returns a number that stands for the slot of an address, while that slot is unknown.
// Only a whole roster knows it, as a vacant one. Wants asks for the page of whichever slot has the address.
func Unlocated(host Host) (slot uint32) { return unlocated + uint32(host) }

// UnlocatedHost is the inverse of Unlocated.
func UnlocatedHost(slot uint32) (host Host, is bool) {
	host = Host(slot - unlocated)
	return host, host > 0 && host <= MaxHost
}

// Find returns the slot of the machine that has an address, if the part holds that slot's page.
func (p Part) Find(host Host) (slot uint32, found bool) {
	if host == 0 {
		return 0, false
	}
	slot = uint32(host - 1)
	if e, _ := p.Entry(slot); e.Occupied() && e.HostIn(slot) == host {
		return slot, true
	}
	if slots := p.search(byHost, uint32(host)); len(slots) > 0 {
		return slots[0], true
	}
	return 0, false
}
