package broadcast

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A link that only repairs gets a denial after one or two repairAfter, when the first copies have had the processors and the uplinks.
// Nothing is acknowledged or sent again, so a slow host is sent no more than a quick one.
const repairAfter = 250 * time.Millisecond

// An order of more than bulkMachines is usually one of many. Flooded, each would cross a depot's uplink dozens of times.
const bulkMachines = 64

// IsBulk reports whether a denial is only announced on links, although it may fit a datagram.
func IsBulk(d trust.Denial) bool {
	order, is := d.(*trust.Order)
	return is && len(order.Revocation.Machines) > bulkMachines
}

// SetDepot tells a machine's Board where it is.
func (b *Board) SetDepot(depot roster.Depot) { b.depot = depot }

// A forwarding is one denial on its way to the links.
type forwarding struct {
	arrival
	twin   *neighbour.Peer
	quick  bool
	spares int
	frames denialFrames
}

// forward puts a new denial on the links, or notes that they are owed it.
func (b *Board) forward(a arrival) {
	peers := b.table.Peers()
	f := forwarding{arrival: a, twin: b.table.TwinOf(a.from), quick: !b.table.Server && fitsDatagram(a.Denial), spares: len(peers)}
	if a.from != nil && b.table.Server { // every signer has links into a large depot, so it sends another's denial down only one of its own
		f.spares = 1
	}
	first := b.table.Env.Rand().IntN(max(1, len(peers)))
	for i := range 2 * len(peers) { // mobile machines come second, since whole depots wait behind the others
		if p := peers[(first+i)%len(peers)]; p.Roams == (i >= len(peers)) {
			b.forwardTo(p, &f)
		}
	}
}

// forwardTo sends a peer a denial, notes that it is owed it, or leaves it to others.
func (b *Board) forwardTo(p *neighbour.Peer, f *forwarding) {
	if p == f.from || p == f.twin || f.fromHome && b.table.IsTwin(p) || p.Patient && !isRemoval(f.Denial) {
		return
	}
	if p.Chosen && f.from != nil && f.cameDown() && b.isRelay(f.from) && b.isRelay(p) {
		return // or thousands would send it to a relay that is only late
	}
	if p.Spare {
		if f.spares--; f.spares < 0 {
			return
		}
	}
	if b.passing(p) {
		l := b.links.Of(p)
		if l.passed++; l.passed > fewDenials {
			return // it has links of its own
		}
	}
	// A peer that has asked for the link still gets datagrams too, since it reads them again once the forgeries end.
	hasDatagram := f.quick && b.datagramAddress(p).IsValid() && !b.links.Of(p).noDatagrams
	switch {
	case hasDatagram && p.Lazy: // its parent sees to the repair
	case hasDatagram, f.quick && f.cameDown() && b.leadsOut(p):
		b.owe(p, f.Denial)
	default:
		if f.frames == nil {
			f.frames = b.framesOf(f.Denial)
		}
		if p.Roams {
			b.passInTurn(p, f.frames)
		} else {
			b.pass(p, f.frames)
		}
	}
}

// cameDown reports whether a denial came from a node on which this one depends. Other such nodes are likely to have it too.
func (a arrival) cameDown() bool {
	return a.byDatagram || a.from != nil && a.from.Chosen && a.from.Standing()
}

// leadsOut reports whether a link is one that this machine keeps to a replica, a relay or another depot.
func (b *Board) leadsOut(p *neighbour.Peer) bool {
	if !p.Chosen || !p.Standing() {
		return false
	}
	at := b.locationOf(p)
	return at.Occupied() && at.Depot != b.depot || b.table.InAuthority(p)
}

// locationOf is empty unless the peer is proved to be a machine of the roster.
func (b *Board) locationOf(p *neighbour.Peer) roster.Location {
	if link, guarded := p.Link.(interface{ Member() (uint32, bool) }); guarded {
		if slot, proved := link.Member(); proved {
			return b.table.Sight().Location(slot)
		}
	}
	return roster.Location{}
}

// datagramAddress is valid for a machine of this depot that keeps a link to this one, and that datagrams should reach.
// If the link comes from another address than the roster has, a NAT may lie between.
func (b *Board) datagramAddress(p *neighbour.Peer) netip.AddrPort {
	if p.Chosen || p.Roams || !p.Standing() {
		return netip.AddrPort{}
	}
	at := b.locationOf(p)
	if at.Depot != b.depot || at.Address.Addr().Unmap() != p.Link.Remote().Addr().Unmap().WithZone("") {
		return netip.AddrPort{}
	}
	return at.Address
}

// owe has a denial sent on a link at the next repair. One timer serves all links and all denials.
func (b *Board) owe(p *neighbour.Peer, d trust.Denial) {
	l := b.links.Of(p)
	l.owed = append(l.owed, d)
	if !b.repairDue {
		b.repairDue = true
		b.table.Env.After(node.Jitter(b.table.Env, repairAfter, 2*repairAfter), b.repair)
	}
}

// forgive spares a relay or a replica the repair of a denial that it has brought. Every depot's roots would send one.
func (b *Board) forgive(p *neighbour.Peer, d trust.Denial) {
	if p == nil || len(b.links.Of(p).owed) == 0 || !b.table.InAuthority(p) && !b.isRelay(p) {
		return
	}
	l := b.links.Of(p) // one that has sent one of two forms may lack the other
	l.owed = slices.DeleteFunc(l.owed, func(owed trust.Denial) bool { return owed.ID() == d.ID() && len(blocklist.Forms(owed)) == 1 })
}

func (b *Board) isRelay(p *neighbour.Peer) bool {
	return slices.ContainsFunc(b.table.Sight().Settings().Relays, func(r trust.Relay) bool { return r.Machine.Identity == p.Link.Peer() })
}

// repair sends what is owed, even if it has been sealed meanwhile: its block may wait for a wave.
func (b *Board) repair() {
	b.repairDue = false
	frames := map[trust.Denial]denialFrames{}
	for _, p := range b.table.Peers() {
		l := b.links.Of(p)
		for _, d := range l.owed {
			if frames[d] == nil {
				frames[d] = b.framesOf(d)
			}
			if p.Chosen {
				b.pass(p, frames[d])
			} else { // no slow line lies between, and ordinary frames share one write
				for _, form := range frames[d] {
					p.Link.Send(form.whole)
				}
			}
		}
		l.owed = nil
	}
}

// denialFrames has the frames of each of a denial's forms.
type denialFrames []formFrames

// formFrames are a denial, and the announcement that stands for it if it is a large revocation.
type formFrames struct{ whole, announcement wire.Frame }

func (b *Board) framesOf(d trust.Denial) (frames denialFrames) {
	for _, form := range formsOf(d) {
		message := wire.Deny(form)
		next := formFrames{whole: wire.Encode(message)}
		if !isRemoval(form) && b.mayAnnounce(message) {
			next.announcement = b.feed.Announce(form, next.whole)
		}
		frames = append(frames, next)
	}
	return frames
}

// pass puts a denial on a link, ahead of whatever a slow line is holding up.
func (b *Board) pass(p *neighbour.Peer, frames denialFrames) { b.passBy(p.Link.SendFirst, p, frames) }

func (b *Board) passBy(send func(wire.Frame), p *neighbour.Peer, frames denialFrames) {
	for _, form := range frames {
		if form.announcement == nil || b.table.Server && b.table.InAuthority(p) {
			send(form.whole)
		} else {
			send(form.announcement)
		}
	}
}
