package fleet

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// flood has the thief send some machines many holds for each of its tickets, and holds on tickets that it lacks. A few name machines that run.
func (f *fleet) flood() {
	var victims []*machine
	for range 2 {
		if m := pick(f, f.machines[2:]); f.oneIn(4) && m.tunnel.own != nil {
			victims = append(victims, m)
		}
	}
	f.floodWith(append(some(f, f.machines), pick(f, f.machines)), pick(f, []int{10, 40, 90, 600}), f.upTo(20*time.Millisecond), victims)
}

func (f *fleet) floodWith(through []*machine, count int, gap time.Duration, victims []*machine) {
	f.note("flood", "of %d denials through %v", count, nodesOf(through))
	env := f.stranger().Env()
	var links []node.Link
	for _, m := range through {
		links = append(links, env.Dial(m.Address().String(), m.Key, deaf{}))
		node.Send(links[len(links)-1], &wire.Have{})
	}
	for i := range count {
		target := f.network.Directory.Slot(f.random.Uint32N(f.network.State.Summary.Slots))
		aim := trust.Ref{Slot: f.random.Uint32N(1000), Seen: 1 << 40}
		if len(victims) > 0 && f.oneIn(4) {
			m := pick(f, victims)
			aim, m.doomed = m.tunnel.own.Target().Ref(), true
		} else if target != nil && f.chronicle.extras[target.Identity] != nil {
			aim = target.Target().Ref()
		}
		f.libels++
		denial, link := f.holdOn(f.anyTicket(thief), thief, aim), pick(f, links)
		env.After(time.Duration(i)*gap, func() { node.Send(link, wire.Deny(denial)) })
	}
	for _, link := range links {
		env.After(time.Duration(count)*gap+time.Second, link.Close)
	}
}

// anyTicket is one that a signer has been given, or now and then one that it has yet to get.
func (f *fleet) anyTicket(of trust.SignerID) trust.Ticket {
	given := uint64(f.newest().purses[of].next)
	return trust.Ticket(f.random.Uint64N(given + given/4 + 1))
}

// hearDenials holds each run of a machine to VR2, by what it passes on: one hold for each of the thief's tickets.
func (f *fleet) hearDenials(from *sim.Node, message wire.Message) {
	h, m := holdIn(message), f.machineAt(from)
	if h == nil || m == nil || f.libels == 0 || h.Signer != thief {
		return
	}
	passed := m.tunnel.libels
	if earlier := f.libelsOf[f.Sender()]; earlier != nil { // a frame can outlast its run
		passed = earlier
	}
	passed[h.ID()] = true
	if tickets := int(f.newest().purses[thief].next); len(passed) > tickets {
		f.fail("VR2: %s has passed on %d holds of a signer that has had %d tickets", m.Name, len(passed), tickets)
	}
}

func (f *fleet) machineAt(n *sim.Node) *machine {
	for _, m := range f.machines {
		if m.Node == n {
			return m
		}
	}
	return nil
}

func holdIn(message wire.Message) *trust.Hold {
	h, _ := wire.DenialIn(message).(*trust.Hold)
	return h
}
