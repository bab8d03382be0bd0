package agent

import (
	"slices"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// inbound handles the links that others open, until one turns out to be a contact.
type inbound struct{ *Agent }

func (inbound) Opened(node.Link) {}

func (a inbound) Received(link node.Link, message wire.Message) {
	if a.feed == nil {
		link.Close()
		return
	}
	a.wake.look() // before an echo, since this machine may have slept too
	switch m := message.(type) {
	case *wire.Hello, *wire.Consult:
		a.answer(link, m)
	case *wire.Call:
		a.exchange.Take(link, m)
	case *wire.Carried:
		a.exchange.Carry(link, m)
	case *wire.Compare:
		a.takeComparison(link, m.Slot)
	case *wire.WhereIs:
		a.tellWhere(link, m.Slot)
	case *wire.AskCredential:
		a.showCredential(link)
	case *wire.WhoIs:
		a.tellSlot(link, m.Name)
	case *wire.Whereabouts:
		a.keepWhereabouts(link, m)
	default:
		if wantsSource(message) && (a.self.gone || !a.relay.Serves(link)) || !a.feed.Handle(link, message) && !a.relay.FromBelow(link, message) {
			a.hangUp(link)
		}
	}
}

// wantsSource reports whether a message asks for a standing link. A machine that is out hears no more,
// and those whose rosters still list it would take its signs of life for a quiet network.
func wantsSource(message wire.Message) bool {
	have, marks := message.(*wire.Have)
	_, spare := message.(*wire.Spare)
	return marks && have.Follow != 0 || spare
}

func (a inbound) Closed(link node.Link, _ error) {
	if a.feed != nil {
		a.feed.Detach(link)
	}
	if a.relay != nil {
		a.relay.Closed(link)
	}
}

func (a inbound) hangUp(link node.Link) {
	a.Closed(link, nil)
	link.Close()
}

// answer makes room for a new contact by ending the oldest that others began,
// so that idle strangers cannot keep a peer out.
func (a inbound) answer(link node.Link, first wire.Message) {
	if a.contacts.open >= maxContacts {
		if i := slices.IndexFunc(a.contacts.all, func(c *contact) bool { return c.want == nil && !c.closed }); i >= 0 {
			a.contacts.all[i].close(errCrowded)
		}
	}
	c := a.newContact(nil)
	c.link, c.open = link, true
	link.Handle(c)
	a.feed.Greeted(link)
	c.Received(link, first)
}
