package startup

import (
	"slices"

	"meshlock/internal/core/parallel"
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
	case *wire.Settled:
		// A replica that lies here could as well hide the machines that dial it.
		c.settled[from.Peer()] = true
		c.canvass.Settled = !c.woken && c.mostReplicas(c.settled)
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
	c.kept[from.Peer()] = true
	if c.canvass.Everyone && c.mostReplicas(c.kept) {
		c.canvass.Everyone = false
		c.canvass.Rest()
		c.followFurthest()
	}
}

func (c *Check) mostReplicas(said map[trust.PublicKey]bool) bool {
	replicas := c.head().Authority().Coordinators
	others := slices.DeleteFunc(slices.Clone(replicas), func(replica trust.Coordinator) bool { return said[replica.Key] })
	return 2*len(others) < len(replicas)
}

func (c *Check) receiveAnswers(m *wire.MachineAnswers) {
	if c.announced && slices.Contains(m.Askers, trust.Hash(c.cfg.RollCall().Nonce)) {
		c.countReports(m.Askers.Nonce(), m.Reports)
	}
}

// reportBatch is how many signatures one core checks together. Larger batches are hardly cheaper.
const reportBatch = 256

// countReports takes the answers to a fresh poll. It verifies only those that are news.
func (c *Check) countReports(nonce [16]byte, reports []wire.Report) {
	var news []*wire.Report
	var signatures []trust.SignedStatement
	for i := range reports {
		report := &reports[i]
		k := c.cfg.Ledger.Known(report.Slot)
		if k != nil && c.canvass.Head() != nil && c.canvass.Head().Holds(k.Target()) && c.canvass.Changes(report.Slot, trust.DepotOf(k.Depot), report.Height) {
			news = append(news, report)
			signatures = append(signatures, trust.SignedStatement{Key: k.Identity, Statement: report.Statement(c.head().Network, nonce), Signature: report.Signature})
		}
	}
	batches := slices.Collect(slices.Chunk(signatures, reportBatch))
	verdicts := make([][]bool, len(batches))
	parallel.For(len(batches), func(i int) { verdicts[i] = new(trust.Verifier).VerifyEach(batches[i]) })
	for i, signed := range slices.Concat(verdicts...) {
		c.countReport(nonce, news[i], signed)
	}
}

// countReport takes one answer. If it is not signed as a report, it may be a machine's word on a head that it cannot store.
func (c *Check) countReport(nonce [16]byte, report *wire.Report, signed bool) {
	k := c.cfg.Ledger.Known(report.Slot)
	switch depot := trust.DepotOf(k.Depot); {
	case signed && report.Conditions&wire.KnowsMore != 0:
		c.canvass.AddPartial(depot, report.Height)
	case !signed && report.Height > c.canvass.Head().Height(): // one that has seen more is still dialled
	case signed, c.cfg.Verifier.Verify(k.Identity, report.SightStatement(c.head().Network, nonce), report.Signature):
		c.canvass.AddRelayed(report.Slot, depot, report.Height)
		c.polled++
		if q := c.inquiries[report.Slot]; q != nil && c.canvass.MachineVouches(report.Slot) {
			q.end() // which spares its depot's line the rest of a handshake
		}
	}
}
