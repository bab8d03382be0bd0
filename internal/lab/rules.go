package lab

import (
	"context"
	"math/rand/v2"

	"meshlock/internal/core/proposal"
	"meshlock/internal/lab/history"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
	"meshlock/internal/operator/control"
)

// access is what the conductor knows of a run's access rules. Without tags it has no reaches.
type access struct {
	// reaches are all those that the run will have.
	reaches []scenario.Reach
	// dataCentre is that site's number, or -1.
	dataCentre int
}

// allowing counts the reaches under which one machine may call another.
func (a *access) allowing(from, to *machine) (count int) {
	for _, reach := range a.reaches {
		if to.depot == a.dataCentre || reach[scenario.TagPair{From: from.tag, To: to.tag}] {
			count++
		}
	}
	return count
}

// mayCall reports whether the rules allow a call throughout the run.
func (a *access) mayCall(from, to *machine) bool { return a.allowing(from, to) == len(a.reaches) }

// planAccess reads the founders' tags from the log, and plans the exchanges that the rules forbid.
func (c *conductor) planAccess() {
	s, f := c.scenario, c.fleet
	if s.Fleet.Tags == 0 {
		return
	}
	f.access = access{[]scenario.Reach{scenario.FirstReach(s.Seed, s.Fleet.Tags)}, -1}
	if s.Fleet.DataCentre > 0 {
		f.access.dataCentre = s.Fleet.Depots
	}
	for _, change := range s.RulesChanges() {
		f.access.reaches = append(f.access.reaches, change.Reach)
	}
	for _, m := range f.machines[:f.founders] {
		m.tag = int(c.history.Head.Entry(c.history.Machines[m.id].Credential.Slot).Binding.Tags.Numbers()[0])
	}
	for _, at := range s.Arrivals("forbidden exchanges", s.Load.Exchanges/scenario.ForbiddenShare) {
		c.at(at, func(ctx context.Context, due record.Time) error {
			from, to := f.pairWhere(c.random("forbidden "+at.String()), func(from, to *machine) bool { return f.access.allowing(from, to) == 0 })
			if from == nil {
				return nil // the checker finds the exchange missing
			}
			return worker.Exchange.Do(ctx, c.workers[from.worker], c.talk(record.Forbidden, from, to, due))
		})
	}
}

// calmPair picks two machines that only a rule for a pair of tags could join. It takes troubled ones if no calm ones have the tags.
func (f *fleet) calmPair(random *rand.Rand, tags scenario.TagPair) (from, to *machine) {
	const each = 100 * draws
	for draw := range 2 * each {
		pick := func() *machine {
			if draw < each {
				return f.calm[random.IntN(len(f.calm))]
			}
			return f.machines[f.unreserved[random.IntN(len(f.unreserved))]]
		}
		from, to = pick(), pick()
		if from.tag == tags.From && to.tag == tags.To && to.depot != f.access.dataCentre && f.canDial(from, to) {
			return from, to
		}
	}
	return nil, nil
}

// planRulesChange starts a transfer for each pair that the change takes away, and afterwards an exchange for each that it adds.
func (c *conductor) planRulesChange(o occasion) {
	change := c.scenario.RulesChanges()[o.index]
	for _, tags := range change.Removed {
		random := rand.New(rand.NewPCG(o.random.Uint64(), 0))
		c.at(o.At.Duration()-transferLead, func(ctx context.Context, due record.Time) error {
			from, to := c.fleet.calmPair(random, tags)
			if from == nil {
				return nil // the checker finds the transfer missing
			}
			stream := worker.Stream{Talk: c.talk(record.Restricted, from, to, due), Interval: transferInterval, Until: due.Add(transferLead)}
			return worker.Transfer.Do(ctx, c.workers[from.worker], stream)
		})
	}
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		if err := c.changeRules(ctx, fault, change.Reach); err != nil {
			return err
		}
		for _, tags := range change.Added {
			if from, to := c.fleet.calmPair(o.random, tags); from != nil {
				talk := c.talk(record.Granted, from, to, c.clock.Now())
				c.launch(ctx, func() error { return worker.Exchange.Do(ctx, c.workers[from.worker], talk) })
			}
		}
		return nil
	})
}

func (c *conductor) changeRules(ctx context.Context, fault *record.Fault, reach scenario.Reach) error {
	approvals := petition{conductor: c}
	fault.Change = c.nextID()
	err := c.submit(ctx, errand{
		kind: record.Authority, due: fault.Start, signer: c.signers.running()[0], items: []item{{submission: fault.Change}},
		attempt: func(proposer *signer) (control.Receipt, error) {
			var granters []string
			for _, s := range c.signers.current() {
				granters = append(granters, s.name)
			}
			set, err := history.Rules(c.history.Head, c.scenario.Fleet, reach, granters)
			if err != nil {
				return control.Receipt{}, err
			}
			return approvals.attempt(ctx, proposer, control.Draft{Edit: control.Edit{Access: &proposal.Access{Tags: set.Tags, Rules: set.Encode()}}})
		},
	})
	fault.Approved = max(fault.Start, approvals.lastAsked)
	return err
}
