package branches

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
)

// bootReadOnly gives the machine evidence of a loss, so that it waits for the signers.
func (m *machine) bootReadOnly() {
	m.PowerOff()
	m.disk.SetReadOnly(true)
	m.Restart()
}

func (m *machine) waits() bool { return errors.Is(m.agent.Status().NoTraffic, agent.ErrLostState) }

func TestG6NoWaitEndsOnALostBranch(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c, edit := w.cast(), proposal.Edit{Budget: new(uint32(9))}
		w.fork(c, func() {
			w.change(edit) // which keeps the branches apart
			for range 6 {
				w.admitStranger()
			}
		}, func() { w.revoke(c.victims[1]) })
		m := c.holders[0]
		m.bootReadOnly()
		w.Run(patience)
		if !m.waits() {
			w.t.Fatalf("%s has ended its wait at height %d of the lost branch, which lacks a revocation that the signers have", m.Name, m.height)
		}
		w.change(edit)
		w.await(func() error { return m.agent.Status().NoTraffic })
		if !m.ended[c.victims[1]] {
			w.t.Error("it has ended its wait without the revocation")
		}
	})
}

// This is an expected failure. A machine that has lost its heads knows the height that it had, and not the branch.
func TestAMachineThatLostItsHeadsTakesNoneOfALostBranch(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		w.fork(c, func() { w.work(c.holders, c.victims[:1], 6) }, func() { w.revoke(c.victims[1]) })
		for _, s := range w.servers {
			s.PowerOff()
		}
		switchOff(c.others)
		m := c.others[0]
		w.check(m.disk.Remove(store.HeadsFile))
		m.height, m.ended = 0, map[*machine]bool{} // the test judges this machine below
		m.Restart()
		w.Run(patience)
		w.expectFailure(m.agent.Status().NoTraffic == nil && !m.ended[c.victims[1]], "the machine passes traffic without a revocation that it once enforced")
	})
}

// Without a replica, signers cannot tell a restart from a restore. They must not answer after a restore, so the
// wait after a plain restart is an expected failure.
func TestSignersThatRestartWithoutAReplicaAnswerAWaitingMachine(t *testing.T) {
	for name, restored := range map[string]bool{"restarted": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				c, replicas := w.cast(), w.servers[:len(w.servers)-len(w.signers)]
				w.backUp()
				switchOff(c.others)
				w.revoke(c.victims[0])
				w.awaitTogether()
				if !restored {
					w.backUp()
				}
				switchOff(c.holders)
				w.restore()
				for _, replica := range replicas {
					replica.PowerOff()
				}
				switchOn(c.others)
				m := c.others[0]
				m.bootReadOnly()
				w.Run(patience)
				if !restored {
					w.expectFailure(m.waits(), "the machine still waits")
					for _, replica := range replicas {
						replica.Restart()
					}
					w.Run(time.Millisecond)
					w.await(func() error { return m.agent.Status().NoTraffic })
				}
				if !m.waits() && !m.ended[c.victims[0]] {
					w.t.Error("the machine has ended its wait without the revocation")
				}
			})
		})
	}
}
