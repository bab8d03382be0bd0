package branches

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim/simtest"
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

// The servers are off, so a machine that has lost its heads gets one as high only from the machines of one branch.
func TestG6OnlyItsOwnBranchMakesUpForALostHead(t *testing.T) {
	for name, own := range map[string]bool{"its own": true, "the other": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, *seeds/10, func(w *world) {
				c := w.cast()
				w.fork(c, func() { w.work(c.holders, c.victims[:1], 6) }, func() { w.revoke(c.victims[1]) })
				for _, s := range w.servers {
					s.PowerOff()
				}
				if own {
					switchOff(c.holders)
				} else {
					switchOff(c.others)
				}
				m := c.others[0]
				m.PowerOff()
				w.check(m.disk.Remove(store.HeadsFile))
				m.height, m.ended = 0, map[*machine]bool{} // it starts again from the genesis
				for range 2 {
					m.Restart()
					w.Run(patience)
					if talks := m.agent.Status().NoTraffic == nil; talks != own {
						w.t.Fatalf("the machine has the revocation that it once enforced: %t; it passes traffic: %t", m.ended[c.victims[1]], talks)
					}
					m.PowerOff()
				}
				m.Restart()
				for _, s := range w.servers {
					s.Restart()
				}
				w.awaitSealing()
				w.await(func() error { return m.agent.Status().NoTraffic })
				if !m.ended[c.victims[1]] {
					w.t.Error("it has ended its wait without the revocation")
				}
			})
		})
	}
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
					simtest.ExpectFault(w.t, m.waits(), "the machine still waits")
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

func TestG6AMachineThatFloodsQuestionsKeepsNoOtherWaiting(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		w.awaitTogether()
		for _, replica := range w.servers[:len(w.servers)-len(w.signers)] {
			replica.PowerOff()
		}
		m, liar := w.machines[len(w.machines)/2-1], w.machines[len(w.machines)-1]
		var links []node.Link
		for _, other := range w.machines[:len(w.machines)-1] {
			links = append(links, liar.Env().Dial(other.Address().String(), other.Key, deaf{}))
			node.Send(links[len(links)-1], &wire.Introduce{Credentials: []trust.Credential{*liar.agent.Status().Credential}})
		}
		lies := attest.NewTally(w.net.Entropy)
		node.Every(liar.Env(), 5*time.Millisecond, 6*time.Millisecond, func() {
			for _, link := range links {
				node.Send(link, &wire.AskSigners{Question: lies.NextQuestion(), Flood: true})
			}
		})
		w.Run(5 * time.Second)
		m.bootReadOnly()
		if w.Run(2 * time.Second); !m.waits() {
			w.t.Fatal("the flood was not full")
		}
		if !w.RunUntil(25*time.Second, func() bool { return !m.waits() }) {
			w.t.Error(m.agent.Status().NoTraffic)
		}
	})
}

type deaf struct{}

func (deaf) Opened(node.Link)                 {}
func (deaf) Received(node.Link, wire.Message) {}
func (deaf) Closed(node.Link, error)          {}
