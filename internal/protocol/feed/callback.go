package feed

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// callBackTime is well within the time that the asker waits.
const callBackTime = 3 * time.Second

// mayBeProxied reports whether a link has come to a replica by another address than the log's. Its source then need not be the caller's.
func (g *guide) mayBeProxied(link node.Link) bool {
	local := netip.AddrPortFrom(link.Local().Addr().Unmap(), link.Local().Port()).String()
	return g.config.Pilot == BySigners && !slices.ContainsFunc(g.State().Authority().Coordinators, func(c trust.Coordinator) bool { return c.Address == local })
}

// callBack finds out whether a machine is at an address. Another host may have the same private address, so it must prove its key.
func (g *guide) callBack(address netip.AddrPort, machine trust.PublicKey, answer func(reached bool)) {
	g.knocks++
	c := &callBack{done: func(reached bool) {
		g.knocks--
		answer(reached)
	}}
	c.link = g.env.Dial(address.String(), machine, c)
	g.env.After(callBackTime, func() { c.end(false) })
}

type callBack struct {
	link node.Link
	done func(reached bool) // nil once it has been called
}

func (c *callBack) end(reached bool) {
	if done := c.done; done != nil {
		c.done = nil
		c.link.Close()
		done(reached)
	}
}

func (c *callBack) Opened(node.Link)               { c.end(true) }
func (*callBack) Received(node.Link, wire.Message) {}
func (c *callBack) Closed(node.Link, error)        { c.end(false) }
