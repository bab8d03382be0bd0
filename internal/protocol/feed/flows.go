package feed

import "meshlock/internal/protocol/wire"

// ReportFlows gives the polls that ask for them the calls that rules in trial would have refused.
func (c *census) ReportFlows(flows func() []wire.Flow) { c.flows = flows }

// reportFlows answers such a poll, once.
func (c *census) reportFlows(to *poll) {
	to.reported, to.finished = true, true
	own, ok := c.describe()
	if !ok || c.flows == nil {
		return
	}
	flows := c.flows()
	reports := make([]wire.Report, len(flows))
	for i, flow := range flows {
		flow.Of = uint8(len(flows))
		reports[i] = flow.Report(own.Slot)
		reports[i].Signature = c.identity.Sign(reports[i].FlowStatement(c.State().Network, to.Nonce))
	}
	c.collect(to, reports)
}
