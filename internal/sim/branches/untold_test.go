package branches

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A locked signer cannot tell whether its block has a seal. If the block could shut a machine out, the wait is an expected failure.
func TestAWaitEndsThoughTheReplicasDiedBetweenVotesAndSeal(t *testing.T) {
	t.Parallel()
	for name, harmless := range map[string]bool{"an admission": true, "a departure": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(w *world) {
				c := w.cast()
				m, replicas := c.others[0], w.servers[:len(w.servers)-len(w.signers)]
				w.awaitTogether()
				w.lockSigners(func() {
					if harmless {
						w.signers[0].signer.Admit(w.net.NewMachine("north").Application, func(signer.Admitted, error) {})
					} else {
						c.holders[0].agent.Leave(func(error) {})
					}
				})
				for _, replica := range replicas {
					replica.PowerOff()
				}
				w.Intercept = nil
				m.bootReadOnly()
				if w.Run(patience); !harmless {
					simtest.ExpectFault(w.t, m.waits(), "the machine still waits, though it reaches every signer")
				} else if m.waits() {
					w.t.Error("the machine still waits, though the block shuts nobody out")
				}
				for _, replica := range replicas {
					replica.Restart()
				}
				w.await(func() error { return m.agent.Status().NoTraffic })
			})
		})
	}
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

// This is an expected failure. The denial names an epoch that the live log has not begun, and the leader waits only 3 s for a branch.
func TestADenialThatComesLongBeforeItsLostRefillIsNotTakenForAThiefs(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		w.change(proposal.Edit{Budget: new(uint32(1))})
		w.finish("a revocation", func(done func(error)) {
			w.signers[0].signer.Revoke([]trust.Target{c.victims[0].target}, func(_ ledger.Receipt, err error) { done(err) })
		})
		w.fork(c, func() {
			w.change(proposal.Edit{Refill: []string{"signer-0"}})
			for _, budget := range []uint32{2, 1} {
				w.change(proposal.Edit{Budget: &budget})
			}
			w.awaitTogether()
			for _, replica := range w.servers[:3] {
				replica.PowerOff()
			}
			w.signers[0].signer.Revoke([]trust.Target{c.victims[1].target}, func(ledger.Receipt, error) {})
			w.Run(20 * time.Second)
		}, func() {
			w.admitStranger()
			// The holders' denials get through, but nothing that shows their branch.
			w.Intercept = func(from, _ *sim.Node, m wire.Message) bool {
				switch m.(type) {
				case *wire.Branch, *wire.BranchPart, *wire.Forked, *wire.Witness, *wire.Front, *wire.Checkpoints, *wire.Epochs, *wire.Proof, *wire.Blocks, *wire.Fresh:
					return !slices.ContainsFunc(c.holders, func(m *machine) bool { return m.Node == from })
				}
				return true
			}
		})
		w.Run(patience)
		simtest.ExpectFault(w.t, w.head().Summary.DenialsFrom(0) == trust.AllEpochs, "the log has ended all the denials of an honest signer")
	})
}
