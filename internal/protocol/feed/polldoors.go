package feed

import (
	"slices"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// This file takes polls into a depot whose roots do not bring them. A door's link is no part of the feed.

// PollDoors has a machine pass polls to the doors that keep links to it, once the tree has had its time.
func (c *census) PollDoors(links func() []node.Link) { c.doors = links }

func (c *census) askDoors(poll wire.Frame) {
	if c.doors == nil || c.freshness.Overdue() {
		return
	}
	for _, link := range c.doors() {
		link.Send(poll)
	}
}

// PollAtDoor takes a poll that has come on a door's link, unless the tree has brought it. The door answers on
// that link, for itself and for the machines below it. Such links cannot use up the room for polls.
func (f *Feed) PollAtDoor(link node.Link, m *wire.Poll) {
	if c := &f.census; c.findPoll(m.Nonce) == nil && len(c.open) < pollCeiling {
		f.pacer.Polled(m.Height)
		c.openPoll(*m, func(reports []wire.Report) { sendReports(link, m.Nonce, reports) }, func(p *peer) bool { return p.Follower != 0 })
	}
}

func sendReports(link node.Link, nonce [16]byte, reports []wire.Report) {
	for batch := range slices.Chunk(reports, wire.MaxReports) {
		if link.Backlog() < maxReportBacklog {
			node.Send(link, &wire.Reports{Nonce: nonce, Reports: batch})
		}
	}
}
