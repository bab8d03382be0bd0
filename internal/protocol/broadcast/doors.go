package broadcast

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A network without relays has no other way into a depot whose roots are dead than a signer's datagrams. So further machines of each depot
// get a copy after doorsAfter. By then the tree has usually brought it, and a burst has gathered into a few datagrams.
const doorsAfter = 40 * time.Millisecond

// ForDoors reports whether a denial is small enough to be sent to every door, and shouted by any.
func ForDoors(d trust.Denial) bool { return fitsDatagram(d) && !IsBulk(d) }

// followUp comes after the first copies of a signer's denials. It does nothing on any other node.
func (ds *depots) followUp(denials []trust.Denial) {
	if ds == nil || len(ds.head().Settings().Relays) > 0 {
		return
	}
	for _, d := range denials {
		if !ForDoors(d) {
			continue
		}
		if ds.owed = append(ds.owed, d); len(ds.owed) == 1 {
			ds.env.After(doorsAfter, ds.sendToDoors)
		}
	}
}

func (ds *depots) sendToDoors() {
	head := ds.head()
	var to []netip.AddrPort
	for _, d := range ds.list {
		for _, slot := range d.doors() {
			if entry := head.Roster.Entry(slot); entry.Occupied() {
				to = append(to, entry.Address)
			}
		}
	}
	for _, datagram := range Datagrams(head.Network, wire.FromSigner, ds.owed) {
		ds.env.SendProbes(to, datagram)
	}
	ds.owed = nil
}

// doors returns the machines that come after the entrances in the roster. A depot that answers no ping has none.
func (d *depot) doors() []uint32 {
	if len(d.answered)+len(d.earlier) == 0 {
		return nil
	}
	entrances := d.entrances()
	last, _ := slices.BinarySearch(d.slots, slices.Max(entrances[:]))
	rest := d.slots[min(last+1, len(d.slots)):]
	return rest[:min(len(rest), wire.MaxDoors-copies)]
}
