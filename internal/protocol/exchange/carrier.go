package exchange

import (
	"golang.org/x/time/rate"

	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A way is how an end's datagrams come and go. With a carrier, the origin is only the address of that link.
type way struct {
	origin  lane.Origin
	carrier *carrier
}

func (x *Exchange) sendBy(to way, datagrams [][]byte) {
	if to.carrier != nil {
		circuit.Carry(to.carrier.link, datagrams)
	} else {
		x.cfg.Forwarder.Send(to.origin, datagrams)
	}
}

// A carrier is the link on which a machine without UDP sends the datagrams of all its calls. It admits nobody: each
// Request is judged as if it had come by UDP. It ends with its link, or when it has had no bridge for bridgeLife.
type carrier struct {
	exchange *Exchange
	link     node.Link
	bridges  map[*bridge]bool
	// strays is its own, so that a flood by UDP does not shut it out.
	strays *rate.Limiter
	// used says that it has had a new bridge since the timer was set.
	used, over bool
	timer      node.Timer
}

// Carry takes over an accepted link that has brought datagrams.
func (x *Exchange) Carry(link node.Link, first *wire.Carried) {
	if len(x.ports) == 0 || circuit.IsNested(link) {
		link.Close()
		return
	}
	c := &carrier{exchange: x, link: link, bridges: map[*bridge]bool{}, strays: rate.NewLimiter(callRate, strayBurst)}
	c.timer = x.env.After(joinWithin, c.closeIfUnused)
	link.Handle(c)
	c.Received(link, first)
}

// Opened implements node.Handler.
func (*carrier) Opened(node.Link) {}

// Received implements node.Handler.
func (c *carrier) Received(link node.Link, message wire.Message) {
	x := c.exchange
	carried, is := message.(*wire.Carried)
	if !is {
		return
	}
	for tag, run := range lane.Runs(carried.Datagrams) {
		if lane.TypeOf(run[0]) == lane.Request {
			node.Send(link, new(wire.Carried))
			x.requested(&sealedRequest{way: way{lane.Origin{From: link.Remote()}, c}, datagram: run[0], strays: c.strays})
		} else if b := x.bridgeByTag[tag]; b != nil && (lane.IsWireGuard(run[0]) || lane.IsSealed(run[0])) {
			if end, _ := b.endsFor(tag); end.way.carrier == c {
				b.pass(tag, run)
			}
		}
	}
}

func (c *carrier) closeIfUnused() {
	if len(c.bridges) == 0 && !c.used || len(c.exchange.ports) == 0 {
		c.link.Close()
		c.Closed(c.link, nil)
		return
	}
	c.used, c.timer = false, c.exchange.env.After(bridgeLife, c.closeIfUnused)
}

// Closed implements node.Handler.
func (c *carrier) Closed(node.Link, error) {
	c.over = true
	c.timer.Stop()
	for b := range c.bridges { // in any order, since closing one sends nothing
		b.close()
	}
}
