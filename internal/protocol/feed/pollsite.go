package feed

import "meshlock/internal/protocol/wire"

// ReportSite makes a machine sign its site for each poll that an operator sends.
// Locate calls back on the node's loop, or not at all if the site cannot be known just now.
func (c *census) ReportSite(locate func(found func(wire.Site))) { c.locate = locate }

func (c *census) reportSite(to *poll, slot uint32) {
	if c.locate == nil || !to.AsksReleases() {
		return
	}
	c.locate(func(site wire.Site) {
		report := site.Report(slot)
		report.Signature = c.identity.Sign(report.SiteStatement(c.State().Network, to.Nonce))
		c.collect(to, []wire.Report{report})
	})
}
