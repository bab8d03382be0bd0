package branches

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
)

// core-4.
func TestARestartRevivesNoDenialThatALostBranchHadEnded(t *testing.T) {
	eachSeed(t, *seeds/8, func(w *world) {
		c := w.cast()
		victim := []trust.Target{c.victims[0].target}
		w.fork(c, func() {
			w.finish("a suspension", func(done func(error)) {
				w.signers[0].signer.Suspend(victim, signer.Motive{}, func(_ ledger.Receipt, err error) { done(err) })
			})
			w.awaitTogether()
			w.finish("a resumption", func(done func(error)) {
				w.signers[0].signer.Resume(victim, signer.Motive{}, func(_ ledger.Receipt, err error) { done(err) })
			})
		}, w.admitStranger)
		w.awaitTogether()
		w.requireEnded(c, nil) // which restarts each machine
		w.Run(5 * time.Second)
		for _, m := range slices.Concat(c.holders, c.others) {
			if err := m.agent.Judge(c.victims[0].admitted); err != nil {
				w.t.Fatalf("%s says %v", m.Name, err)
			}
		}
	})
}

// core-5.
func TestAMachineReturnsByAReinstatementThatIsRepeatedAfterARestore(t *testing.T) {
	eachSeed(t, *seeds/8, func(w *world) {
		c := w.cast()
		till, lostBlocks := c.victims[0], w.random.IntN(3)*4
		reinstate := func() {
			machines := w.head().Summary.Machines
			w.propose(signer.Draft{Reinstate: []trust.Target{till.target}})
			w.await(func() error {
				if w.head().Summary.Machines == machines {
					return errors.New("the reinstatement is not sealed")
				}
				return nil
			})
		}
		isMember := func() error {
			if status := till.agent.Status(); status.Standing != agent.StandingMember || status.Head != w.head().Head() {
				return fmt.Errorf("the machine is not back: %+v", status)
			}
			return nil
		}
		w.revoke(till)
		w.fork(c, func() {
			for range lostBlocks {
				w.admitStranger()
			}
			reinstate()
			till.Restart()
			w.await(isMember)
			till.PowerOff()
		}, reinstate)
		w.awaitTogether()
		till.Restart()
		w.await(isMember)
	})
}
