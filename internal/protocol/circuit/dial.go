package circuit

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// nextAddressAfter is how long one of a relay's addresses has before the next is dialled too.
const nextAddressAfter = 400 * time.Millisecond

// A RelayHandler gets the first link that opens to a relay, and that link's events. If none opens, it gets Closed with a nil link.
type RelayHandler interface {
	Reached(link node.Link, address netip.AddrPort)
	node.Handler
}

// A Dial tries a relay's addresses in turn, beginning with the one that worked last.
type Dial struct {
	ends    *Ends
	relay   trust.Relay
	handler RelayHandler

	untried []netip.AddrPort
	tries   []try
	timer   node.Timer
}

type try struct {
	link    node.Link
	address netip.AddrPort
}

// DialRelay calls the handler only in later callbacks.
func (s *Ends) DialRelay(relay trust.Relay, h RelayHandler) *Dial {
	d := &Dial{ends: s, relay: relay, handler: h, untried: s.addressesOf(relay)}
	if len(d.untried) == 0 {
		d.timer = s.After(0, func() { h.Closed(nil, &wire.Declined{Reason: wire.NotRelaying}) })
	}
	d.tryNext()
	return d
}

func (s *Ends) addressesOf(relay trust.Relay) []netip.AddrPort {
	addresses := slices.Clone(relay.Addresses)
	if i := slices.Index(addresses, s.recordOf(relay.Machine.Slot).worked); i > 0 {
		addresses[0], addresses[i] = addresses[i], addresses[0]
	}
	return addresses
}

func (d *Dial) tryNext() {
	if len(d.untried) == 0 {
		return
	}
	stop(d.timer)
	address := d.untried[0]
	d.untried = d.untried[1:]
	d.tries = append(d.tries, try{d.ends.cfg.Guarded().Dial(address.String(), d.relay.Machine.Identity, d), address})
	d.timer = d.ends.After(nextAddressAfter, d.tryNext)
}

// Cancel closes the links that have not opened.
func (d *Dial) Cancel() {
	stop(d.timer)
	for _, t := range d.tries {
		t.link.Close()
	}
	d.tries, d.untried = nil, nil
}

func (d *Dial) remove(link node.Link) netip.AddrPort {
	i := slices.IndexFunc(d.tries, func(t try) bool { return t.link == link })
	address := d.tries[i].address
	d.tries = slices.Delete(d.tries, i, i+1)
	return address
}

// Opened implements node.Handler.
func (d *Dial) Opened(link node.Link) {
	address := d.remove(link)
	d.Cancel()
	d.ends.recordOf(d.relay.Machine.Slot).worked = address
	link.Handle(d.handler)
	d.handler.Reached(link, address)
}

// Received implements node.Handler.
func (*Dial) Received(node.Link, wire.Message) {}

// Closed implements node.Handler.
func (d *Dial) Closed(link node.Link, cause error) {
	d.remove(link)
	if d.tryNext(); len(d.tries) == 0 {
		d.Cancel()
		d.handler.Closed(nil, cause)
	}
}
