package check

import (
	"slices"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// checkGaps checks P6 for the streams to disturbed servers: none pauses beyond the limit after its first reply.
func (c *checker) checkGaps() {
	streams, replies := map[uint64]record.Exchange{}, map[uint64][]record.Time{}
	for _, e := range c.Exchanges {
		if e.Purpose == record.Disturbed {
			streams[e.ID] = e
		}
	}
	for _, d := range c.Deliveries {
		if e, counts := streams[d.Exchange]; counts && d.To.Machine == e.From && d.To.At < e.Ended {
			replies[e.ID] = append(replies[e.ID], d.To.At)
		}
	}
	gaps := newSamples()
	for _, e := range c.Exchanges {
		from, to, times := c.machine(e.From), c.machine(e.To), replies[e.ID]
		if len(times) == 0 || !c.legitimate(from, e.Due) || !c.legitimate(to, e.Due) { // checkExchanges judges the first reply
			continue
		}
		slices.Sort(times)
		gap := longestPause(append(times, e.Ended), append(c.apart(from, to), c.forbidden(from, to)...).merged())
		if gaps.add(gap.from, gap.to); gap.to > gap.from.Add(exchangeLimit) {
			c.talk.failf("the transfer from machine %d to %d paused for %.1f s at %.2f s", e.From, e.To, float64(gap.to-gap.from)/1e6, c.seconds(gap.from))
		} else {
			c.talk.pass(1)
		}
	}
	c.report.Gap = gaps.summary()
	c.checkServersCalled(streams)
}

// longestPause returns the longest time between two of some rising moments, without the times when the two ends were apart.
func longestPause(moments []record.Time, apart spans) (longest span) {
	for i := 1; i < len(moments); i++ {
		from := apart.excuse(moments[i-1], moments[i])
		if to := min(moments[i], apart.next(from)); to-from > longest.to-longest.from {
			longest = span{from, to}
		}
	}
	return longest
}

// checkServersCalled requires streams that lasted through each disturbance.
func (c *checker) checkServersCalled(streams map[uint64]record.Exchange) {
	for _, f := range c.Faults {
		event := c.event(f)
		if event.Do != scenario.DisturbServers {
			continue
		}
		callers := 0
		for _, e := range streams {
			if slices.Contains(f.Machines, e.To) && e.Due < f.Start && e.Ended > f.Start.Add(exchangeLimit) {
				callers++
			}
		}
		c.complete.expectf(callers >= event.Count*event.Callers, "%s at %v s had %d transfers under way, of %d", describe(event), event.At, callers, event.Count*event.Callers)
	}
}
