package branches

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A locked signer cannot tell whether its block has a seal. So it lists the keys that the block ends, and the machine refuses only those.
func TestAWaitEndsThoughTheReplicasDiedBetweenVotesAndSeal(t *testing.T) {
	t.Parallel()
	for name, submit := range map[string]func(*world, *machine){
		"an admission": func(w *world, _ *machine) {
			w.signers[0].signer.Admit(w.net.NewMachine("north").Application, func(signer.Admitted, error) {})
		},
		"a departure": func(_ *world, m *machine) { m.agent.Leave(func(error) {}) },
		"a rotation":  func(_ *world, m *machine) { m.agent.Rotate(func(agent.Rotation, error) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				c := w.cast()
				m, replicas := c.others[0], w.servers[:len(w.servers)-len(w.signers)]
				w.awaitTogether()
				w.lockSigners(func() { submit(w, c.holders[0]) })
				for _, replica := range replicas {
					replica.PowerOff()
				}
				w.Intercept = nil
				for range 2 { // a restart forgets nothing
					m.bootReadOnly()
					if w.Run(patience); m.waits() {
						w.t.Fatal("the machine still waits, though it reaches every signer")
					}
					if ended := m.agent.Judge(c.holders[0].admitted); (ended == nil) != (name == "an admission") {
						w.t.Errorf("the locked block's machine gets %v", ended)
					}
					w.check(m.agent.Judge(c.holders[1].admitted))
				}
				for _, replica := range replicas {
					replica.Restart()
				}
				w.await(func() error {
					if k := w.signers[0].signer.Ledger().Directory().Target(c.holders[0].target); k != nil {
						return m.agent.Judge(k)
					}
					return m.agent.Status().NoTraffic
				})
			})
		})
	}
}

// This is an expected failure. No list of slots says whom a change of authority shuts out.
func TestAWaitEndsThoughTheReplicasDiedWhileSealingAChange(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		m, replicas := w.cast().others[0], w.servers[:len(w.servers)-len(w.signers)]
		w.awaitTogether()
		w.lockSigners(func() { w.propose(signer.Draft{Edit: proposal.Edit{Budget: new(uint32(9))}}) })
		for _, replica := range replicas {
			replica.PowerOff()
		}
		w.Intercept = nil
		m.bootReadOnly()
		w.Run(patience)
		simtest.ExpectFault(w.t, m.waits(), "the machine still waits, though it reaches every signer")
		for _, replica := range replicas {
			replica.Restart()
		}
		w.await(func() error { return m.agent.Status().NoTraffic })
	})
}

// lockSigners has every signer vote to commit a block, and loses those votes.
func (w *world) lockSigners(submit func()) {
	asked := map[*sim.Node]bool{}
	w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if request, is := m.(*wire.SealRequest); is && request.Step == sealing.StepCommit {
			asked[to] = true
		}
		_, vote := m.(*wire.SealReply)
		return !vote || !asked[from]
	}
	before := w.head().Height()
	submit()
	w.Run(time.Second)
	if w.head().Height() != before || slices.ContainsFunc(w.signers, func(s *server) bool { return !asked[s.Node] }) {
		w.t.Fatalf("%d signers were asked to commit, and the head went from %d to %d", len(asked), before, w.head().Height())
	}
}
