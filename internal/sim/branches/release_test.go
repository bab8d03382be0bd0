package branches

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim/simtest"
)

func (w *world) release(name string) {
	w.finish("a release", func(done func(error)) {
		w.signers[0].signer.Propose(signer.Draft{Release: name}, func(p *proposal.Proposal, err error) {
			if err == nil {
				_, err = w.signers[1].signer.Approve(p)
			}
			done(err)
		})
	})
}

func TestADenialThatALostBranchReleasedIsNotSealed(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"its holder returns before the supersession": true, "its holder returns afterwards": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 2, func(w *world) { loseRelease(w, early) })
		})
	}
}

func loseRelease(w *world, returnsEarly bool) {
	c := w.cast()
	till, laptop := c.victims[0].target, c.victims[1]
	w.fork(c, func() { w.denyAndRelease(till, laptop) }, w.admitStranger)
	w.Run(20 * time.Second)
	if superseded := len(w.head().Summary.Extension.Lineage.Superseded) > 0; superseded || returnsEarly {
		laptop.Restart()
		w.Run(20 * time.Second)
	}
	w.release("signer-2")
	w.awaitTogether()
	if !laptop.Up() {
		laptop.Restart()
	}
	if w.Run(20 * time.Second); !w.head().Holds(till) {
		w.t.Fatal("the released machine is revoked")
	}
}

// denyAndRelease seals the release of a denial that only the laptop, which is off, still holds.
func (w *world) denyAndRelease(till trust.Target, laptop *machine) {
	laptop.Restart()
	w.Run(time.Second)
	w.awaitTogether()
	w.Isolate(laptop.Node) // or the leader would seal the hold before the release
	w.check(laptop.agent.Deny(w.net.SignHold(trust.Hold{Signer: 2, Ticket: w.head().Summary.Tickets(2).Unspent[0], Machine: till.Ref()})))
	w.Run(20 * time.Second)
	laptop.PowerOff()
	w.Heal()
	w.release("signer-2")
	w.await(func() error {
		if w.head().Summary.Tickets(2).BurntIn == 0 {
			return errors.New("the release is not sealed")
		}
		return nil
	})
	if !w.head().Holds(till) {
		w.t.Fatal("the hold was sealed before its release")
	}
}

// This is an expected failure. Until the lost branch turns up, the servers see the same as if there had been no release.
func TestAReleasedDenialThatComesBeforeItsLostBranchIsNotSealed(t *testing.T) {
	eachSeed(t, 1, func(w *world) {
		c := w.cast()
		till, laptop := c.victims[0].target, c.victims[1]
		w.fork(c, func() { w.denyAndRelease(till, laptop) }, func() {
			w.admitStranger()
			laptop.Restart()
			w.Run(20 * time.Second)
		})
		w.Run(20 * time.Second)
		w.release("signer-2")
		w.awaitTogether()
		simtest.ExpectFault(w.t, !w.head().Holds(till), "the released machine is revoked")
		w.propose(signer.Draft{Reinstate: []trust.Target{till}})
		c.victims[0].Restart()
		w.await(func() error {
			if status := c.victims[0].agent.Status(); status.Standing != agent.StandingMember || status.Credential.Admitted == till.Admitted {
				return fmt.Errorf("a reinstatement does not undo that: %+v", status)
			}
			return nil
		})
	})
}
