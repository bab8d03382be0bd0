package exchange

import (
	"crypto/subtle"
	"fmt"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
)

// route gives the forwarder both directions of a joined line's circuit.
func (l *line) route() {
	if forwarder := l.exchange.cfg.Forwarder; forwarder != nil {
		forwarder.SetRoute(l.tag, lane.Route{From: l.origin.From, To: l.other.origin, Tag: l.other.tag, Meter: l.meter()})
		forwarder.SetRoute(l.other.tag, lane.Route{From: l.other.origin.From, To: l.origin, Tag: l.tag, Meter: l.other.meter()})
	}
}

func (l *line) meter() *lane.Meter { return l.exchange.callerIn(l.call.Credential.Slot).meter }

// pass sends on what a joined line's end has sent, within that machine's limit.
func (l *line) pass(datagrams [][]byte) {
	if l.meter().Allow(l.exchange.env.Now, datagrams) {
		l.other.deliver(datagrams)
	}
}

// deliver sends datagrams to a joined line's end, by UDP if it has proved an address.
func (l *line) deliver(datagrams [][]byte) {
	datagrams = circuit.Carriable(datagrams)
	if !l.origin.From.IsValid() {
		circuit.Carry(l.link, datagrams)
		return
	}
	l.tag.Mark(datagrams...)
	l.exchange.cfg.Forwarder.Send(l.origin, datagrams)
}

func (x *Exchange) events() lane.Events {
	knocks, requests := new(circuit.Queue), new(circuit.Queue) // of their own, so that forged ones crowd out no traffic
	return lane.Events{
		Knocked: func(origin lane.Origin, datagram []byte) {
			knocks.Post(x.env, [][]byte{datagram}, func(copies [][]byte) { x.knocked(origin, copies[0]) })
		},
		Requested: func(origin lane.Origin, datagram []byte) {
			requests.Post(x.env, [][]byte{datagram}, func(copies [][]byte) { x.requested(way{origin: origin}, copies[0], x.strays) })
		},
		Stranded: func(tag lane.Tag, datagrams [][]byte) {
			x.queue.Post(x.env, datagrams, func(copies [][]byte) {
				if l := x.byTag[tag]; l != nil {
					lane.Tag(0).Mark(copies...)
					l.pass(copies)
				} else if b := x.bridgeByTag[tag]; b != nil {
					b.pass(tag, copies)
				}
			})
		},
	}
}

// knocked answers each genuine knock once, and believes its address if it has that address's cookie.
func (x *Exchange) knocked(origin lane.Origin, datagram []byte) {
	l := x.byTag[lane.TagOf(datagram)]
	if l == nil {
		return
	}
	knock, genuine := lane.OpenKnock(datagram, &l.key)
	if !genuine || knock.Echo || knock.Number <= l.knock {
		return
	}
	l.knock = knock.Number
	cookie := [8]byte(lane.Sum(&x.secret, fmt.Append(nil, l.number, " ", origin.From)))
	if subtle.ConstantTimeCompare(cookie[:], knock.Cookie[:]) == 1 && l.origin != origin {
		l.origin = origin
		l.route()
	}
	x.cfg.Forwarder.Send(origin, [][]byte{lane.Knock{Echo: true, Tag: l.tag, Number: knock.Number, Cookie: cookie}.Seal(&l.key)})
}
