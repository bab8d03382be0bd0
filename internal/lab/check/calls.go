package check

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// The phases of a first call after its limit, each of which ends one part of its time.
const (
	callLimit = iota
	ordered
	contacted
	shookHands
	delivered
	answered
)

var (
	callPhases = []string{"The limit: two round trips", "The lab's order arrived", "Contact made", "WireGuard's handshake done", "Payload delivered", "Reply back"}
	callParts  = []string{"The lab's order", "The contact", "WireGuard's handshake", "The payload", "The reply"}
)

// accountForCalls takes the load's exchanges that no fault stood in the way of, and whose ends shook hands after they were due.
// One that got no reply counts with the time until the lab gave up.
func (c *checker) accountForCalls(load *strain) report.Job {
	firstDelivery := map[uint64]*record.Delivery{}
	for i := range c.Deliveries {
		if d := &c.Deliveries[i]; firstDelivery[d.Exchange] == nil || d.To.At < firstDelivery[d.Exchange].To.At {
			firstDelivery[d.Exchange] = d
		}
	}
	a, nats := newAccount(callPhases, callParts), c.run.Scenario.NATs()
	for _, e := range c.Exchanges {
		from, to, d := c.machine(e.From), c.machine(e.To), cmp.Or(firstDelivery[e.ID], new(record.Delivery))
		if e.Purpose != record.Load || !c.legitimate(from, e.Due) || !c.legitimate(to, e.Due) || c.apart(from, to).next(e.Due) < e.Done || d.Session != 0 && d.Session < e.Due {
			continue
		}
		var limit record.Time
		if from.Depot != to.Depot {
			limit = 4 * (c.siteDelay(from) + c.siteDelay(to))
		}
		times := [...]record.Time{callLimit: e.Due + limit, ordered: e.Began, contacted: e.Met, shookHands: d.Session, delivered: d.To.At}
		if d.Session != 0 && (e.Met == 0 || e.Met > d.Session) { // the agent's word came late, or never
			times[contacted] = d.Session
		}
		b := bill{start: e.Due, cursor: e.Done}
		for phase := delivered; phase > callLimit; phase-- {
			a.reach(phase, e.Due, times[phase])
			b.charge(phase, cmp.Or(times[phase], never))
		}
		b.charge(0, e.Due)
		a.reach(callLimit, e.Due, times[callLimit])
		a.reach(answered, e.Due, e.Done)
		period := load.periodAt(e.Due)
		if period.calls.add(e.Due, e.Done); e.Done > e.Due.Add(exchangeLimit) {
			period.late++
		}
		why := cause{slices.Index(b.parts[:], slices.Max(b.parts[:])), [2]string{c.pathBetween(nats, from, to), c.hindrance(load, from, to, span{e.Due, e.Done})}}
		a.add(&b, why, uint64(to.Depot), func() string {
			return fmt.Sprintf("%.0f ms, due at %.1f s: %s to %s, %s. %s: %.0f. %s", milliseconds(b.total()), c.seconds(e.Due), c.nameOf(from), c.nameOf(to),
				cmp.Or(why.circumstances[1], why.circumstances[0]), callParts[why.part], milliseconds(b.parts[why.part]), e.Problem)
		})
	}
	return a.summarize()
}

func (c *checker) pathBetween(nats []scenario.NAT, from, to *machine) string {
	natOf := func(m *machine) scenario.NAT {
		if m.Handheld {
			return scenario.RandomNAT
		}
		if m.Depot < 0 || m.Depot >= len(nats) {
			return scenario.NoNAT
		}
		return nats[m.Depot]
	}
	switch fleet := c.run.Scenario.Fleet; {
	case from.Depot == to.Depot:
		return "inside a depot"
	case natOf(from) == scenario.NoUDP || natOf(to) == scenario.NoUDP:
		return "without UDP"
	case natOf(to) != scenario.NoNAT:
		return "into a NAT"
	case fleet.DataCentre > 0 && to.Depot == fleet.Depots:
		return "to the data centre"
	}
	return "to a public machine"
}

// hindrance names the first thing that was amiss for much of a call.
func (c *checker) hindrance(load *strain, from, to *machine, during span) string {
	switch {
	case load.lineFull(from, during) || load.lineFull(to, during):
		return "a line was full"
	case from.behind.fillMuchOf(during):
		return "the caller was catching up"
	case to.behind.fillMuchOf(during):
		return "the callee was catching up"
	case slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return c.event(f).Who == scenario.WhoTrafficRelays && spans{{f.Start, f.End}}.fillMuchOf(during)
	}):
		return "relays were down"
	}
	return load.ofProcess(during, from, to)
}
