package startup

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// FromReplica takes a replica's message, and reports whether that was one for the Check.
func (c *Check) FromReplica(from node.Link, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.MachineAnswers:
		c.receiveAnswers(m)
	case *wire.Kept:
		c.receiveKept(from)
	case *wire.Awaiting:
		if m.Answers {
			c.awaiting[from.Peer()] = c.env.Uptime()
		} else {
			delete(c.awaiting, from.Peer())
		}
	default:
		return false
	}
	return true
}

func (c *Check) tellReplicas(m wire.Message) {
	for _, link := range c.cfg.Replicas() {
		node.Send(link, m)
	}
}

// receiveKept lets a restored signer go on without every machine's word, as any other does, since most replicas hold all that was
// acknowledged. Their word proves nothing, but replicas that lie gain no more than that.
func (c *Check) receiveKept(from node.Link) {
	replicas := c.head().Authority().Coordinators
	c.kept[from.Peer()] = true
	others := slices.DeleteFunc(slices.Clone(replicas), func(replica trust.Coordinator) bool { return c.kept[replica.Key] })
	if c.canvass.Everyone && 2*len(others) < len(replicas) {
		c.canvass.Everyone = false
		c.canvass.Rest()
		c.followFurthest()
	}
}

func (c *Check) receiveAnswers(m *wire.MachineAnswers) {
	if c.announced && slices.Contains(m.Askers, trust.Hash(c.cfg.RollCall().Nonce)) {
		c.countReports(m.Askers.Nonce(), m.Reports)
	}
}

// countReports takes the answers to a fresh poll.
func (c *Check) countReports(nonce [16]byte, reports []wire.Report) {
	for i := range reports {
		report := &reports[i]
		k := c.cfg.Ledger.Known(report.Slot)
		if k == nil || c.canvass.Head() == nil || !c.canvass.Head().Holds(k.Target()) {
			continue
		}
		depot, network := trust.DepotOf(k.Depot), c.head().Network
		signed := func(statement trust.Statement) bool {
			return c.cfg.Verifier.Verify(k.Identity, statement, report.Signature)
		}
		switch {
		case !c.canvass.Changes(report.Slot, depot, report.Height):
		case !signed(report.Statement(network, nonce)):
			if report.Height <= c.canvass.Head().Height() && signed(report.SightStatement(network, nonce)) { // one that has seen more is still dialled
				c.canvass.AddRelayed(report.Slot, depot, report.Height)
			}
		case report.Conditions&wire.KnowsMore != 0:
			c.canvass.AddPartial(depot, report.Height)
		default:
			c.canvass.AddRelayed(report.Slot, depot, report.Height)
		}
	}
}
