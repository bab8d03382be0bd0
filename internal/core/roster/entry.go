package roster

import (
	"encoding/binary"
	"net/netip"
)

// Depot is 24 bits of the hash of a depot's name, and never zero. It only
// groups machines for relaying, so two depots may share one harmlessly.
type Depot uint32

// An Entry is what every machine knows of one slot.
//
// Its base cell is 27 bytes, or 39 in a page that has ever held an IPv6 address. Numbers are big-endian.
//
//	0-15    Fingerprint; in a vacant slot, 8 bytes of ReusableAt and then zeros
//	16-17   Occupant
//	18-20   Depot
//	21-22   port
//	23-     IP address; IPv4 is mapped in a wide page
type Entry struct {
	// Fingerprint identifies the slot's current credential.
	Fingerprint [16]byte
	// Occupant stays the same through rotations and differs, almost always,
	// for the slot's next machine.
	Occupant [2]byte
	// Depot is zero when the slot is vacant.
	Depot Depot
	// Address is where the machine accepts links and probes.
	Address netip.AddrPort
	Binding Binding
	// Standing is zero when the slot is vacant.
	Standing Standing
}

// A Location is the part of an entry that the overlay needs. It is zero when the slot is vacant.
type Location struct {
	Depot   Depot
	Address netip.AddrPort
}

// Occupied reports whether a machine holds the slot.
func (l Location) Occupied() bool { return l.Depot != 0 }

// Vacancy is the entry of a freed slot that rests until the network has seen
// the given number of admissions in all.
func Vacancy(reusableAt uint64) Entry {
	var e Entry
	binary.BigEndian.PutUint64(e.Fingerprint[:], reusableAt)
	return e
}

// Occupied reports whether a machine holds the slot.
func (e Entry) Occupied() bool { return e.Depot != 0 }

// ReusableAt returns the argument of Vacancy.
func (e Entry) ReusableAt() uint64 { return binary.BigEndian.Uint64(e.Fingerprint[:]) }

// The layout of a base cell, which holds all of an entry but its binding.
const (
	occupantAt  = 16
	depotAt     = 18
	portAt      = 21
	ipAt        = 23
	narrowEntry = ipAt + 4
	wideEntry   = ipAt + 16
)

func depotOf(cell []byte) Depot {
	return Depot(binary.BigEndian.Uint32(cell[depotAt-1:]) & 0xffffff)
}

func readLocation(cell []byte) Location {
	depot := depotOf(cell)
	if depot == 0 {
		return Location{}
	}
	ip, _ := netip.AddrFromSlice(cell[ipAt:])
	return Location{depot, netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(cell[portAt:]))}
}

func writeEntry(cell []byte, e Entry) {
	clear(cell)
	copy(cell, e.Fingerprint[:])
	if !e.Occupied() {
		return
	}
	binary.BigEndian.PutUint32(cell[depotAt-1:], uint32(e.Depot))
	copy(cell[occupantAt:], e.Occupant[:])
	binary.BigEndian.PutUint16(cell[portAt:], e.Address.Port())
	ip := e.Address.Addr().As16()
	copy(cell[ipAt:], ip[wideEntry-len(cell):])
}
