package tunnel

import (
	"container/list"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// At either total, what has waited longest gives way: a machine that is there answers soon.
const (
	maxHeld      = 16      // packets for one address, as the device sent them
	maxHeldBytes = 4 << 20 // for all addresses
	maxWanted    = 4096    // addresses that wait for a peer

	holdFor = 5 * time.Second
	// A packet that another follows after staleAfter has been sent again or overtaken. After
	// a slow contact, all of those and their replies would cost the line more than the contact did.
	staleAfter = time.Second
)

// want returns a new route that waits for a peer, or nil if no machine can be at the address.
func (t *Tunnel) want(address netip.Addr) *route {
	if t.closed || !trust.MeshPrefix.Contains(address) || address == t.address {
		return nil
	}
	if t.wanted.Len() >= maxWanted {
		t.forget(t.wanted.Front().Value.(*route))
	}
	r := t.newRoute(address)
	r.inWanted = t.wanted.PushBack(r)
	return r
}

// hold keeps the newest packets.
func (t *Tunnel) hold(r *route, packets [][]byte) {
	for _, packet := range packets[max(0, len(packets)-maxHeld):] {
		for len(r.held) == maxHeld || len(r.held) > 0 && r.sent.Sub(r.heldAt[0]) >= staleAfter {
			t.heldBytes -= len(r.held[0])
			r.held, r.heldAt = slices.Delete(r.held, 0, 1), slices.Delete(r.heldAt, 0, 1)
		}
		for t.heldBytes+len(packet) > maxHeldBytes {
			t.dropHeld(t.holding.Front().Value.(*route))
		}
		if r.inHolding == nil {
			r.inHolding = t.holding.PushBack(r)
		}
		t.heldBytes += len(packet)
		r.held, r.heldAt = append(r.held, slices.Clone(packet)), append(r.heldAt, r.sent)
	}
}

func (t *Tunnel) dropHeld(r *route) {
	for _, packet := range r.held {
		t.heldBytes -= len(packet)
	}
	r.held, r.heldAt = nil, nil
	leave(&t.holding, &r.inHolding)
}

func leave(queue *list.List, place **list.Element) {
	if *place != nil {
		queue.Remove(*place)
		*place = nil
	}
}
