package poll

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A running machine is silent for seconds if it loses its only link into the tree, and no server can dial it behind NAT.
// So when an inquiry is repeated for the machines that have not confirmed, their depot-mates take it to them directly.
// Each machine that has confirmed calls the unconfirmed ones in the next slots of its depot. That needs no agreement, and no part of the tree.

const (
	// MateReach is how many of the next machines in its depot a machine may call.
	MateReach = 32
	// callersEach is how many machines call one that has not confirmed, so that one liar cannot hide it.
	callersEach = 2
)

// callMates takes a repeated inquiry to this machine's share of the depot, if the machine itself has confirmed.
func (c *Census) callMates(q *question) {
	own, joined := c.describe()
	if !joined || !q.excuses(own.Slot) {
		return
	}
	table, passed, confirmed := c.table.State().Roster, 0, 0
	depot := table.Entry(own.Slot).Depot
	for slot := own.Slot + 1; slot < table.Slots() && passed < MateReach && confirmed < callersEach; slot++ {
		entry := table.Entry(slot)
		if !entry.Occupied() || entry.Depot != depot || c.denials.BlocksSlot(slot) {
			continue
		}
		passed++
		if q.excuses(slot) {
			confirmed++
		} else if link := c.linkToMate(slot, entry.Address.String()); link != nil {
			node.Send(link, q.inquiry)
		}
	}
}

// linkToMate returns nil if too many links are open. Each serves all the inquiries of a pollLife, which bounds the handshakes that a lying parent can cause.
func (c *Census) linkToMate(slot uint32, address string) node.Link {
	if c.mates == nil {
		c.mates = map[uint32]node.Link{}
	}
	if c.mates[slot] == nil && len(c.mates) < MateReach {
		call := mateCall{c, slot}
		link := c.table.Env.Dial(address, trust.PublicKey{}, call)
		c.mates[slot] = link
		c.table.Env.After(pollLife, func() {
			link.Close()
			call.Closed(link, nil)
		})
	}
	return c.mates[slot]
}

// A mateCall handles the events of a link to the depot-mate in a slot.
type mateCall struct {
	census *Census
	slot   uint32
}

func (mateCall) Opened(node.Link) {}

func (call mateCall) Received(_ node.Link, message wire.Message) {
	if m, is := message.(*wire.Reports); is {
		m.Reports = slices.DeleteFunc(m.Reports, func(r wire.Report) bool { return r.Slot != call.slot })
		call.census.OnReports(m)
	}
}

func (call mateCall) Closed(link node.Link, _ error) {
	if call.census.mates[call.slot] == link {
		delete(call.census.mates, call.slot)
	}
}

// answerMate answers an inquiry from a machine of the same depot at once. It opens no poll, so that machine cannot use up the room for those.
func (c *Census) answerMate(from *neighbour.Peer, q question) {
	link, guarded := from.Link.(interface{ Member() (uint32, bool) })
	if !guarded || q.inquiry == nil || c.describe == nil {
		return
	}
	caller, proved := link.Member()
	own, joined := c.describe()
	if head := c.table.Sight(); proved && joined && head.Entry(caller).Depot == head.Entry(own.Slot).Depot {
		once := &poll{question: q, deliver: c.reportsTo(from, q.Nonce)}
		c.report(once, true)
		c.pass(once, 1)
	}
}
