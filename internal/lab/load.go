package lab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"meshlock/internal/lab/history"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/worker"
)

const (
	transferInterval = 20 * time.Millisecond
	// transferLead is how long before its revocation a machine starts its transfer.
	// It is more than an exchange may take, so a transfer that is not flowing by then is a lock-out.
	transferLead = 5100 * time.Millisecond
)

var errFleetUsedUp = errors.New("the scenario revokes, suspends or clones all but two of the machines")

func (c *conductor) planLoad() error {
	random := c.random("joiners")
	for _, at := range c.scenario.Arrivals("joins", c.scenario.Load.Joins) {
		if err := c.planJoin(at, random); err != nil {
			return err
		}
	}
	for turn, at := range c.scenario.Arrivals("revocations", c.scenario.Load.Revocations) {
		victim, err := c.doom(at, transferInterval)
		if err != nil {
			return err
		}
		c.at(at, func(ctx context.Context, due record.Time) error {
			return c.revoke(ctx, revocation{due: due, signer: c.signers.inTurn(turn), victims: []doomed{victim}})
		})
	}
	return nil
}

// newcomer plans a machine in the depot and the process of another.
func (c *conductor) newcomer(beside *machine) (*machine, error) {
	m := &machine{id: record.MachineID(len(c.fleet.machines)), home: beside.home, depot: beside.home, tag: beside.tag, worker: beside.worker}
	c.fleet.machines = append(c.fleet.machines, m)
	c.fleet.sizes[m.depot]++
	return m, c.giveAddress(m, c.fleet.sizes[m.depot]-1)
}

func (c *conductor) newcomerAnywhere(random *rand.Rand) (*machine, error) {
	return c.newcomer(c.fleet.machines[random.IntN(c.fleet.drawable)])
}

func (c *conductor) planJoin(at time.Duration, random *rand.Rand) error {
	m, err := c.newcomerAnywhere(random)
	c.at(at, func(ctx context.Context, due record.Time) error {
		return c.join(ctx, m, due, c.signers.admitter(c.randomFor("admitter", m)))
	})
	return err
}

// join enrols a machine with a signer's token. If that signer is removed
// meanwhile, the machine gets another's.
func (c *conductor) join(ctx context.Context, m *machine, due record.Time, s *signer) error {
	order := worker.Joining{
		Place: m.place(), Name: fmt.Sprint("newcomer-", m.id), DepotName: history.DepotName(m.depot), Submission: c.nextID(), Due: due,
	}
	var asked []int // each of them may admit the machine until the join has ended
	defer func() { c.signers.update(func(s *signer) { s.admitting-- }, asked...) }()
	for ; ; s = c.signers.standIn(s) {
		order.Signer, order.Token, asked = s.index, s.tokens[c.termsOf(m)], append(asked, s.index)
		c.signers.update(func(s *signer) { s.admitting++ }, s.index)
		joined, err := worker.Join.Call(ctx, c.workers[m.worker], order)
		if err != nil {
			return err
		}
		if credential := joined.Credential; credential != nil {
			c.noteSaved(credential.Admitted)
			c.fleet.update(func(m *machine) { m.host, m.voucher, m.inUse = credential.Host(), int(credential.Voucher), true }, m)
			c.firstExchange(ctx, m, order.Submission)
			return nil
		}
		if joined.Refusal != "" {
			c.logf("machine %d was refused, and tries again: %s", m.id, joined.Refusal)
			remote.Sleep(ctx, refusalPause)
		}
	}
}

// planRotations comes last in the plan, when it is known who stays a member.
func (c *conductor) planRotations() {
	random := c.random("rotators")
	for _, at := range c.scenario.Arrivals("rotations", c.scenario.Load.Rotations) {
		m := c.fleet.rotator(random)
		c.at(at, func(ctx context.Context, due record.Time) error {
			order := worker.Rotation{Machine: m.id, Submission: c.nextID(), Due: due}
			if saved, err := c.rotate(ctx, m, order); !saved {
				return err
			}
			c.spoils.add(rotatedOut, spoil{keysOf(&c.history.Machines[m.id]), nil})
			c.firstExchange(ctx, m, order.Submission)
			return nil
		})
	}
}

func (c *conductor) rotate(ctx context.Context, m *machine, order worker.Rotation) (saved bool, err error) {
	receipt, err := worker.Rotate.Call(ctx, c.workers[m.worker], order)
	if err != nil {
		return false, err
	}
	c.noteSaved(receipt.Height)
	if saved = receipt.Refused == ""; saved && receipt.Height == 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unplaced = append(c.unplaced, receipt)
	} else {
		c.record.Add(receipt)
	}
	return saved, nil
}

// firstExchange starts a machine's first exchange with a new key.
func (c *conductor) firstExchange(ctx context.Context, m *machine, submission uint64) {
	talk := c.talk(record.First, m, c.fleet.partner(c.random(fmt.Sprint("first exchange ", submission)), m), c.clock.Now())
	talk.Submission = submission
	c.launch(ctx, func() error { return worker.Exchange.Do(ctx, c.workers[m.worker], talk) })
}

func (c *conductor) talk(purpose record.Purpose, from, to *machine, due record.Time) worker.Talk {
	return worker.Talk{ID: c.nextID(), Purpose: purpose, From: from.id, To: c.fleet.peer(to), Due: due}
}

// exchangeLoad starts the load's exchanges until the load stops.
func (c *conductor) exchangeLoad(ctx context.Context) {
	pairs := c.random("exchange pairs")
	for _, at := range c.scenario.Arrivals("exchanges", c.scenario.Load.Exchanges) {
		due := c.zero.Add(at)
		if !c.clock.SleepUntil(ctx, due) {
			return
		}
		from, to := c.fleet.pair(pairs)
		talk := c.talk(record.Load, from, to, due)
		c.launch(ctx, func() error { return worker.Exchange.Do(ctx, c.workers[from.worker], talk) })
	}
}

// A doomed machine is one that a planned submission revokes or suspends.
type doomed struct {
	*machine
	submission uint64
}

// doom picks a machine to be revoked or suspended at the given time, and plans its transfer.
func (c *conductor) doom(at, interval time.Duration) (doomed, error) {
	victim := doomed{c.fleet.reserve(), c.nextID()}
	if victim.machine == nil {
		return victim, errFleetUsedUp
	}
	c.at(at-transferLead, func(ctx context.Context, due record.Time) error {
		c.fleet.update(func(m *machine) { m.inUse = false }, victim.machine)
		talk := c.talk(record.Transfer, victim.machine, c.transferPeer(victim.machine), due)
		talk.Submission = victim.submission
		return worker.Transfer.Do(ctx, c.workers[victim.worker], worker.Stream{Talk: talk, Interval: interval})
	})
	return victim, nil
}

func (c *conductor) transferPeer(victim *machine) *machine {
	return c.fleet.partner(c.randomFor("transfer", victim), victim)
}
