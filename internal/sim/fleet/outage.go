package fleet

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// doWithoutCoordinator takes the replicas away, and perhaps the signers too.
// The newest head that is left must reach every machine, and they must talk.
func (f *fleet) doWithoutCoordinator() {
	gone := slices.Concat(f.replicas, some(f, f.signers))
	f.note("no coordinator", "%d servers are off", len(gone))
	for _, s := range gone {
		s.PowerOff()
	}
	for _, m := range some(f, f.machines) {
		m.cutPower()
		m.Restart()
	}
	f.run(poll)
	// A machine needs a replica if it is still joining, or may lack its key, or
	// has no roster and has moved or is behind NAT: it knows nobody, and nobody can find it.
	members := slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool {
		return m.restored || !m.Up() || m.needsSigners() || m.agent.Status().Standing == agent.StandingJoining ||
			(m.moved || m.hidden) && m.height() == 0 || !f.belongs(m, f.newest())
	})
	cutOff := f.oneIn(3)
	if cutOff {
		members = f.cutOffSome(members)
	}
	if len(members) >= 2 {
		height := f.awaitHighestHead(members, cutOff)
		members = slices.DeleteFunc(members, func(m *machine) bool { return height == 0 || !f.belongs(m, f.truthAt(height)) })
		f.awaitTraffic(members)
		if !cutOff {
			f.revokeByDenial(members)
		}
	}
	f.Heal()
	for _, s := range gone {
		s.Restart()
	}
}

// cutOffSome leaves some machines with only each other, as in a depot that has
// lost its line. One that has moved would know no other that can tell of it.
func (f *fleet) cutOffSome(members []*machine) []*machine {
	hidden := f.nat != nil && f.oneIn(2)
	members = slices.DeleteFunc(members, func(m *machine) bool { return m.moved || m.hidden != hidden || f.oneIn(4) })
	var nodes []*sim.Node
	for _, m := range members {
		nodes = append(nodes, m.Node)
	}
	f.note("machines cut off", "%v", nodes)
	f.Isolate(nodes...)
	return members
}

// awaitHighestHead relies on gossip alone, even among cut-off machines that are not in each other's rosters.
func (f *fleet) awaitHighestHead(members []*machine, cutOff bool) (highest uint64) {
	for _, m := range members {
		highest = max(highest, m.height())
	}
	for _, s := range f.signers {
		if s.Up() && !cutOff {
			highest = max(highest, s.ledger.State().Height())
		}
	}
	f.await("P2 without a coordinator", func() (err error) {
		for _, m := range members {
			if m.height() < highest {
				err = fmt.Errorf("%s has not reached height %d", describe(m), highest)
			}
		}
		return err
	})
	return highest
}

// revokeByDenial has one signer cut off a machine that another is talking to.
func (f *fleet) revokeByDenial(talking []*machine) {
	s := pick(f, f.signers[:f.notary.honest])
	// A signer whose disk is empty knows no machine's address.
	if f.failed() || len(talking) < 3 || !s.Up() || s.removed || s.ledger.State().Height() == 0 {
		return
	}
	witness, victim := talking[len(talking)-2], talking[len(talking)-1]
	if !witness.Up() || victim.tunnel.own == nil {
		return
	}
	target, refused, env, judge := victim.tunnel.own.Target(), false, s.Env(), f.receipts(s)
	victim.doomed = true
	_, wasLive := witness.tunnel.peers[target.Slot]
	s.signer.Revoke([]trust.Target{target}, func(receipt ledger.Receipt, err error) {
		refused = err != nil // its disk is too old to know the machine
		judge(receipt, err)
	})
	f.await("revocation without a coordinator", func() error {
		if _, live := witness.tunnel.peers[target.Slot]; live && !refused && s.Env() == env {
			return fmt.Errorf("%s still talks to %s", describe(witness), describe(victim))
		}
		return nil
	})
	if wasLive && !refused && s.Env() == env {
		f.note("denial", "of %s", victim.Name)
	}
}
