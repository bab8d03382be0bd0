package check

import (
	"net/netip"
	"slices"

	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// checkExchanges checks P6: legitimate machines that ran and could reach each
// other were never refused, nor kept waiting beyond the limit.
func (c *checker) checkExchanges() {
	delivered := map[uint64]int{}
	for _, d := range c.Deliveries {
		delivered[d.Exchange]++
	}
	all, first, resumed := newSamples(), newSamples(), newSamples()
	lockedOut := map[record.MachineID]spans{}
	for _, e := range c.Exchanges {
		u := c.updates[e.Submission]
		if e.Error == "" {
			c.complete.expectf(delivered[e.ID] >= 2, "exchange %d worked, but its payload or its reply is not recorded", e.ID)
			if e.Purpose == record.First && u.isSaved() {
				first.add(c.submitterStruck(u).excuse(u.Due, e.Done), e.Done)
			} else if e.Purpose == record.Resumed && u.isSaved() {
				resumed.add(c.submitterStruck(u).excuse(u.Due, e.Done), e.Done)
			}
		}
		from, to := c.machine(e.From), c.machine(e.To)
		if !c.legitimate(from, e.Due) || !c.legitimate(to, e.Due) {
			continue
		}
		due := e.Due
		if e.Purpose == record.First && u.isSaved() {
			due = max(due, c.sealedWhen(u.receipt.Height)) // the key is not legitimate before
		}
		apart := append(c.apart(from, to), c.forbidden(from, to)...).merged()
		start := apart.excuseWithin(exchangeLimit, due, e.Done)
		if e.RefusedAt >= min(from.dismissed, to.dismissed) || c.metSuspension(e, from, to) || c.metSuspension(e, to, from) {
			e.RefusedAt = 0 // rightly so
		}
		if e.Error == "" && e.Purpose == record.Load {
			all.add(start, e.Done)
		}
		if lost, judged := c.judgeExchange(e, start, apart); judged {
			lockedOut[e.From] = append(lockedOut[e.From], lost)
		}
	}
	for _, lost := range lockedOut {
		c.report.LockoutMachineSeconds += float64(lost.merged().length()) / 1e6
	}
	c.report.Exchange, c.report.FirstExchange, c.report.Resume = all.summary(), first.summary(), resumed.summary()
}

// metSuspension reports whether an exchange was refused after m's suspension was due, and began before both ends had
// verified the resumption. It must still work in time.
func (c *checker) metSuspension(e record.Exchange, m, peer *machine) bool {
	if len(m.suspended) == 0 || e.RefusedAt < m.suspended[0].from {
		return false
	}
	resumed := c.revocations[m.Identity].resumed
	return resumed == 0 || e.Due < max(m.firstEnforced.reached(resumed), peer.firstEnforced.reached(resumed))
}

// countPaths sorts the exchanges between depots by their first reply. That came directly if its
// datagram had the peer's own source address, and any other way counts as relayed.
func (c *checker) countPaths() {
	across, replies := map[uint64]record.MachineID{}, map[uint64]*record.Delivery{}
	for _, e := range c.Exchanges {
		if e.Error == "" && c.machine(e.From).Depot != c.machine(e.To).Depot {
			across[e.ID] = e.From
		}
	}
	for i := range c.Deliveries {
		d := &c.Deliveries[i]
		caller, counts := across[d.Exchange]
		if earlier := replies[d.Exchange]; counts && d.To.Machine == caller && (earlier == nil || d.To.At < earlier.To.At) {
			replies[d.Exchange] = d
		}
	}
	for _, d := range replies {
		if c.machine(d.From.Machine).sendsFrom(d.Via) {
			c.report.Paths.Direct++
		} else {
			c.report.Paths.Relayed++
		}
	}
}

// sendsFrom reports whether other sites see m's WireGuard datagrams come from an address.
func (m *machine) sendsFrom(via netip.AddrPort) bool {
	if m.Handheld {
		return slices.Contains(netem.OutsideAddresses(m.Depot), via.Addr())
	}
	return via.IsValid() && via.Addr() == m.Tunnel.Addr() && (m.Tunnel.Port() == 0 || via.Port() == m.Tunnel.Port())
}

// judgeExchange returns the time for which the exchange was refused, which may be empty.
func (c *checker) judgeExchange(e record.Exchange, start record.Time, apart spans) (lost span, judged bool) {
	deadline := start.Add(exchangeLimit)
	switch {
	case e.RefusedAt != 0:
		c.talk.failf("exchange %d from machine %d to %d was refused at %.2f s", e.ID, e.From, e.To, c.seconds(e.RefusedAt))
		return span{e.RefusedAt, max(e.Done, e.RefusedAt+1)}, true
	case e.Error == "" && e.Done <= deadline:
		c.talk.pass(1)
		return lost, true
	case apart.next(start) < deadline:
		return lost, false
	case e.Done < deadline && start != e.Due:
		return lost, false // the lab gave up soon after they could first reach each other
	}
	c.talk.failf("%s exchange %d from machine %d to %d, due at %.2f s, had not worked after %.1f s %s",
		e.Purpose, e.ID, e.From, e.To, c.seconds(start), float64(e.Done-start)/1e6, e.Error)
	return span{start, min(e.Done, apart.next(start))}, true
}

// legitimate reports whether m was an admitted machine, and not a cloned one, up to t.
func (c *checker) legitimate(m *machine, t record.Time) bool {
	admitted, _ := c.log.membership(m.Identity)
	return m.Role == record.Member && !c.cloned[m.Identity] && admitted > 0 && m.dismissed > t && !m.suspended.cover(t)
}

// apart is when two machines could not reach each other, or no longer had the
// right to. A cut does not part two machines of one depot.
func (c *checker) apart(a, b *machine) spans {
	apart := slices.Concat(a.stopped(), b.stopped(), a.suspended, b.suspended, a.roaming, b.roaming, spans{{min(a.dismissed, b.dismissed), never}})
	for _, f := range c.Faults {
		if c.event(f).Do == scenario.CutDepots && a.Depot != b.Depot &&
			(slices.Contains(f.Depots, a.Depot) || slices.Contains(f.Depots, b.Depot)) {
			apart = append(apart, span{f.Start, f.End})
		}
	}
	return apart.merged()
}
