package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
)

const (
	// deadline is the promised time for a head to reach every connected machine.
	// Every other kind of recovery is held to it too.
	deadline = time.Minute
	poll     = 100 * time.Millisecond
)

func (f *fleet) end() {
	f.note("end of the storm", "")
	f.repairAll()
	if f.oneIn(2) {
		f.doWithoutCoordinator()
	}
	f.await("progress", f.recovered)
	f.writeAgain()
	f.await("P2", f.recovered)
	f.awaitTraffic(slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !f.belongs(m, f.newest()) }))
	if f.oneIn(4) {
		f.loseTheLastBlock()
	}
}

func (f *fleet) repairAll() {
	for i := 0; i < len(f.repairs) && !f.failed(); i++ { // a repair can set off an armed fault
		f.repairs[i].do()
	}
}

// loseTheLastBlock leaves a saved update nowhere but in the signers' locks, with
// no later update to bring it out. It must reach every machine all the same.
func (f *fleet) loseTheLastBlock() {
	owner := f.machines[0]
	if f.failed() || !f.belongs(owner, f.newest()) {
		return
	}
	f.withholding = true
	f.rotateOn(owner)
	f.RunUntil(deadline, func() bool { return !f.withholding }) // an armed disk fault may stop the rotation
	f.withholding, f.machines = false, f.machines[1:]
	owner.PowerOff()
	f.await("P2 after the coordinator's loss", f.recovered)
}

// await runs until check has no complaint, for at most the deadline.
func (f *fleet) await(promise string, check func() error) { f.within(deadline, promise, check) }

func (f *fleet) within(limit time.Duration, promise string, check func() error) {
	for end := f.Elapsed() + limit; !f.failed(); f.run(poll) {
		err := check()
		if err == nil {
			return
		}
		if f.Elapsed() >= end {
			f.fail("%s: after %v, %v", promise, limit, err)
		}
	}
}

// belongs reports whether a machine has a right to traffic. A denial may block
// one whose revocation was asked for, sealed or not.
func (f *fleet) belongs(m *machine, t *truth) bool {
	slot, in := t.find(m.Key)
	if !in || m.doomed {
		return false
	}
	o := t.slots[slot]
	return t.trusts(slot, o.key) && !f.mayBeSuspended(o, t)
}

// mayBeSuspended covers a vouch after the cut-off of a proposed removal.
// If that removal spread as a denial and was never sealed, the vouch is void.
func (f *fleet) mayBeSuspended(o occupant, t *truth) bool {
	return slices.Contains(t.signers, o.voucher) &&
		slices.ContainsFunc(f.signers, func(s *server) bool { return s.removed && s.id == o.voucher && o.vouched > s.cutOff })
}

// awaitTraffic has each machine exchange traffic with the next.
func (f *fleet) awaitTraffic(machines []*machine) {
	if len(machines) < 2 {
		return
	}
	f.await("P6", func() (err error) {
		for i, from := range machines {
			to := machines[(i+1)%len(machines)]
			if !from.CanDial(to.Node) {
				from, to = to, from
			}
			if !f.send(from, to) {
				err = fmt.Errorf("%s cannot talk to %s", describe(from), describe(to))
			}
		}
		return err
	})
}

func describe(m *machine) string {
	if !m.Up() {
		return fmt.Sprintf("%s (down: %v)", m.Name, m.Err)
	}
	s := m.agent.Status()
	return fmt.Sprintf("%s (height %d, %s, rotating: %t, %d denials, problems: %v)", m.Name, s.Head.Height, s.Standing, s.Rotating, s.Denials,
		[]error{s.NoTraffic, s.Problem, s.DiskError})
}

// highestHeld leaves out a block whose last votes were cast but never gathered.
func (f *fleet) highestHeld() (height uint64) {
	for _, s := range slices.Concat(f.replicas, f.signers) {
		s.noteHeight()
		height = max(height, s.everHeld)
	}
	for _, m := range f.machines {
		height = max(height, m.reported)
	}
	return height
}

// recovered requires every node to be at work, with nothing left waiting.
// A block that can be sealed but that no node holds is no loss yet: the next
// update brings it out.
func (f *fleet) recovered() error {
	for _, s := range slices.Concat(f.replicas, f.signers) {
		if !s.Up() {
			return fmt.Errorf("%s is down: %w", s.Name, s.Err)
		}
	}
	height := f.highestHeld()
	t := f.truthAt(height)
	for _, r := range f.replicas {
		listed := slices.ContainsFunc(t.authority.Coordinators, func(c trust.Coordinator) bool { return c.Key == r.Key })
		if s := r.replica.Status(); listed && (!s.Ready || s.Height < height) {
			return fmt.Errorf("%s is at height %d of %d: %s", r.Name, s.Height, height, s.Waiting)
		}
	}
	for _, s := range f.signers {
		status := s.signer.Status()
		// A removal that lost its epoch to a rival change leaves the key suspended.
		waiting := status.Unsealed > 0 && !s.removed
		if slices.Contains(t.signers, s.id) && (!status.Ready || status.Head.Height < height || waiting) {
			return fmt.Errorf("%s is not done at height %d: %+v", s.Name, height, status)
		}
	}
	for _, m := range f.machines {
		if complaint := f.unsettled(m, t); complaint != "" {
			return fmt.Errorf("%s %s at height %d", describe(m), complaint, height)
		}
	}
	return nil
}

// unsettled says what is wrong with a machine, if anything.
func (f *fleet) unsettled(m *machine, t *truth) string {
	if !m.Up() {
		return "is down"
	}
	status := m.agent.Status()
	slot, in := t.find(m.Key)
	switch {
	case !in && (m.doomed || m.issuer != nil && (m.issuer.removed || m.issuer.Env().Now().After(m.expires))):
	case !in:
		return "is not in the roster"
	case status.Head.Height < t.height:
		return "is not"
	case !t.trusts(slot, t.slots[slot].key): // cut off, so it cannot rotate either
	case status.Standing != agent.StandingMember || status.Rotating || status.DiskError != nil || m.tunnel.key != t.slots[slot].key:
		return "has not settled"
	case status.LockOff && !slices.Contains(t.authority.Disablements, f.network.Secret.Hash()):
		return "keeps the lock off without a listed secret"
	}
	return ""
}

// writeAgain requires a rotation and a signer's update to be saved.
func (f *fleet) writeAgain() {
	var asked *fakeTunnel // the run that has the request: a disk fault may still be armed
	rotated := !f.belongs(f.machines[0], f.newest())
	f.await("progress", func() error {
		if m := f.machines[0]; !rotated && running(m.Node) && m.tunnel != asked {
			asked = m.tunnel
			m.agent.Rotate(func(_ agent.Rotation, err error) {
				if rotated = err == nil; !rotated {
					asked = nil
				}
			})
		}
		if !rotated {
			return fmt.Errorf("%s cannot rotate", describe(f.machines[0]))
		}
		return nil
	})
	s, m := pick(f, f.signers), f.machines[len(f.machines)-1]
	if f.await("progress", f.recovered); f.failed() || s.removed || !slices.Contains(f.newest().signers, s.id) || m.tunnel.own == nil || !s.Up() {
		return
	}
	m.doomed = true
	outcome, judge := errors.New("there is no answer"), f.receipts(s)
	s.signer.Revoke([]trust.Target{m.tunnel.own.Target()}, func(receipt ledger.Receipt, err error) {
		outcome = err
		judge(receipt, err)
	})
	f.await("progress of a revocation by "+s.Name, func() error { return outcome })
}
