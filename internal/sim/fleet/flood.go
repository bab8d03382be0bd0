package fleet

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// newsBudgets bounds, in budgets, how many of one signer's denials a node passes on in one epoch: one that the
// log seals, one that the node holds, and two that name machines above its head.
const newsBudgets = 4

// flood has the thief send some machines many times its budget of denials. Each is dated
// before the last, which must gain it nothing. A few name machines that run.
func (f *fleet) flood() {
	var victims []*machine
	for range 2 {
		if m := pick(f, f.machines[2:]); f.oneIn(4) && m.tunnel.own != nil {
			victims = append(victims, m)
		}
	}
	now := f.newest().authority.Epoch
	epochs := pick(f, [][]uint32{{now}, {0}, {now + 1}, {0, now, now + 1, now + 2, now + 1000}})
	f.floodWith(append(some(f, f.machines), pick(f, f.machines)), pick(f, []int{10, 40, 90, 600}), f.upTo(20*time.Millisecond), victims, epochs...)
}

func (f *fleet) floodWith(through []*machine, count int, gap time.Duration, victims []*machine, epochs ...uint32) {
	f.note("flood", "of %d denials through %v", count, nodesOf(through))
	env := f.stranger().Env()
	var links []node.Link
	for _, m := range through {
		links = append(links, env.Dial(m.Address().String(), m.Key, deaf{}))
		node.Send(links[len(links)-1], &wire.Have{})
	}
	for i := range count {
		target := f.network.Directory.Slot(f.random.Uint32N(f.network.State.Summary.Slots))
		aim := trust.Target{Slot: f.random.Uint32N(1000), Admitted: 1 << 40}
		if len(victims) > 0 && f.oneIn(4) {
			m := pick(f, victims)
			aim, m.doomed = m.tunnel.own.Target(), true
		} else if target != nil && f.chronicle.extras[target.Identity] != nil {
			aim = target.Target()
		}
		f.libels++
		denial, link := f.denialIn(pick(f, epochs), thief, aim, 1<<32-f.libels), pick(f, links)
		env.After(time.Duration(i)*gap, func() { node.Send(link, wire.Deny(denial)) })
	}
	for _, link := range links {
		env.After(time.Duration(count)*gap+time.Second, link.Close)
	}
}

// denial signs a single-signer one in the newest epoch.
func (f *fleet) denial(by trust.SignerID, target trust.Target, issued uint64) *trust.OldDenial {
	return f.denialIn(f.newest().authority.Epoch, by, target, issued)
}

func (f *fleet) denialIn(epoch uint32, by trust.SignerID, target trust.Target, issued uint64) *trust.OldDenial {
	return trust.NewDenialIn(epoch, f.network.ID, by, f.network.Signers[by].Signing, target, issued)
}

// hearDenials holds each run of a machine to G4, by what it passes on.
func (f *fleet) hearDenials(from *sim.Node, message wire.Message) {
	d, m := singleSignerDenialIn(message), f.machineAt(from)
	if d == nil || m == nil || f.libels == 0 || d.Signer != thief {
		return
	}
	t, authority := m.tunnel, f.newest().authority
	t.libels[d.ID()] = true
	// Each machine that goes in another way makes room for one more.
	summary := &f.network.State.Summary
	gone := int(summary.Admissions) - int(summary.Machines)
	if limit := gone + newsBudgets*int(f.network.Genesis.Summary.Authority.Policy.Budget*(authority.Epoch+1)); len(t.libels) > limit {
		f.fail("G4: %s has passed on %d denials of one signer by epoch %d", m.Name, len(t.libels), authority.Epoch)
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

func singleSignerDenialIn(message wire.Message) *trust.OldDenial {
	if m, is := message.(*wire.Denial); is {
		return &m.OldDenial
	}
	return nil
}
