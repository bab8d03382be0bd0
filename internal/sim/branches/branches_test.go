package branches

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim/simtest"
)

var seeds = flag.Uint64("seeds", 40, "how many seeds fork the log")

// A cast divides the machines, with some of each depot in each part.
type cast struct {
	// holders run only while the blocks are sealed that the servers then lose, and others only afterwards.
	holders, others []*machine
	// victims stay off, and may be revoked.
	victims []*machine
}

func (w *world) cast() (c cast) {
	for i, m := range w.machines {
		switch i % 4 {
		case 0:
			c.holders = append(c.holders, m)
		case 1:
			c.others = append(c.others, m)
		default:
			c.victims = append(c.victims, m)
		}
	}
	if w.random.IntN(2) == 0 {
		c.holders, c.others = c.others, c.holders // the first machines of a depot are the roots of its tree
	}
	switchOff(c.victims)
	return c
}

// work seals some blocks, and returns the machines that those revoke.
func (w *world) work(running, victims []*machine, blocks int) (revoked []*machine) {
	for range blocks {
		victim := victims[w.random.IntN(len(victims))]
		switch kind := w.random.IntN(4); {
		case kind == 0 && w.head().Holds(victim.target):
			w.revoke(victim)
			revoked = append(revoked, victim)
		case kind == 1:
			w.admitStranger()
		default:
			w.rotate(running[w.random.IntN(len(running))])
		}
	}
	w.awaitTogether()
	return revoked
}

// fork seals lost on one branch, restores the servers, and seals live on another. Then all machines run.
func (w *world) fork(c cast, lost, live func()) {
	w.awaitTogether()
	w.backUp()
	switchOff(c.others)
	lost()
	w.awaitTogether()
	switchOff(c.holders)
	w.restore()
	switchOn(c.others)
	w.awaitSealing()
	live()
	w.awaitTogether()
	switchOn(c.holders)
	w.Run(time.Millisecond)
}

func (w *world) requireEnded(c cast, revoked []*machine) {
	w.t.Helper()
	for _, m := range w.machines {
		if holds := w.head().Holds(m.target); holds == slices.Contains(revoked, m) {
			w.t.Fatalf("%s is in the log: %t; it was revoked on a branch: %t", m.Name, holds, holds)
		}
	}
	for _, m := range slices.Concat(c.holders, c.others) { // the move has reached their disks
		m.PowerOff()
		m.Restart()
	}
	w.Run(time.Second)
	w.awaitTogether()
	for _, m := range slices.Concat(c.holders, c.others) {
		if alarms := m.agent.Status().Alarms; slices.Contains(alarms, agent.AlarmFork) {
			w.t.Fatalf("%s reports a fork, though the fleet has one head", m.Name)
		}
	}
}

func eachSeed(t *testing.T, count uint64, test func(w *world)) {
	t.Parallel()
	for seed := range simtest.Seeds(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newWorld(t, seed, 16))
		})
	}
}

func TestG5TheFleetComesTogetherWithTheRevocationsOfEveryBranch(t *testing.T) {
	eachSeed(t, *seeds, func(w *world) {
		c := w.cast()
		var revoked []*machine
		for range 1 + w.random.IntN(3) {
			w.fork(c,
				func() { revoked = append(revoked, w.work(c.holders, c.victims, 1+w.random.IntN(12))...) },
				func() { revoked = append(revoked, w.work(c.others, c.victims, 1+w.random.IntN(12))...) })
			w.awaitTogether()
			w.requireEnded(c, revoked)
		}
	})
}

func TestG5ABranchThatChangedTheAuthorityIsSupersededOnceThatIsRepeated(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c, edit := w.cast(), proposal.Edit{Budget: new(uint32(9))}
		var revoked []*machine
		w.fork(c, func() {
			for range w.random.IntN(3) { // the lost branch may have more epochs than the live one will
				w.change(proposal.Edit{Budget: new(w.head().Authority().Policy.Budget + 1)})
			}
			w.change(edit)
			w.revoke(c.victims[0])
			revoked = append(w.work(c.holders, c.victims, w.random.IntN(8)), c.victims[0])
		}, func() {
			if w.random.IntN(2) == 0 {
				w.change(proposal.Edit{Approvals: new(2)})
			}
			revoked = append(revoked, w.work(c.others, c.victims, 1+w.random.IntN(8))...)
		})
		w.Run(patience)
		rivals := w.signers[0].signer.Feed().Rivals()
		if len(rivals) != 1 || w.head().Holds(c.victims[0].target) || c.holders[0].agent.State().Authority().Policy.Budget != 9 {
			w.t.Fatalf("a signer holds %d rivals; their revocations must be repeated at once, and their machines must stay", len(rivals))
		}
		if asked := supersede.Unrepeated(&w.head().Trail, &rivals[0].Trail); !slices.Equal(asked, []string{"set the budget to 9"}) {
			w.t.Fatalf("approvers are asked for %q", asked)
		}
		w.change(edit)
		w.awaitTogether()
		w.requireEnded(c, revoked)
	})
}

func TestG5ASuspensionOfALostBranchLastsUntilApproversEndIt(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		victim := []trust.Target{c.victims[0].target}
		w.fork(c, func() {
			w.finish("a suspension", func(done func(error)) {
				w.signers[0].signer.Suspend(victim, signer.Motive{}, func(_ ledger.Receipt, err error) { done(err) })
			})
		}, func() { w.work(c.others, c.victims[1:], 1+w.random.IntN(8)) })
		require := func(want error) {
			w.awaitTogether()
			for _, m := range slices.Concat(c.holders, c.others) {
				if err := m.agent.Judge(c.victims[0].admitted); !errors.Is(err, want) {
					w.t.Fatalf("%s says %v, want %v", m.Name, err, want)
				}
			}
		}
		require(trust.ErrSuspended)
		w.propose(signer.Draft{Resume: victim})
		w.Run(5 * time.Second)
		require(nil)
	})
}

// The lost branch has five signers, so its machines move only on a seal by all four that survive.
func TestG5ASignerThatTheLostBranchAddedIsReplacedWithNewKeys(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		addFifth := func() {
			card := w.net.NewSigner()
			card.Name = "fifth"
			w.addSigner(len(w.net.Signers)-1, kvtest.NewMemory())
			w.change(proposal.Edit{AddSigners: []trust.Signer{card}})
		}
		c := w.cast()
		w.fork(c, addFifth, func() { w.revoke(c.victims[0]) })
		late := c.holders[:1]
		switchOff(late)
		addFifth()
		w.awaitTogether()
		w.Run(patience)
		w.admitStranger()
		switchOn(late)
		w.Run(time.Millisecond)
		w.awaitTogether()
		w.requireEnded(c, c.victims[:1])
	})
}

func TestG5ADepartureIsKeptAndAMachineWhoseAdmissionIsLostIsTold(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		var newcomer *machine
		w.fork(c, func() {
			w.leave(c.victims[0])
			newcomer = w.join()
			w.work(c.holders, c.victims[:1], w.random.IntN(8))
			newcomer.PowerOff()
		}, func() {
			w.admitStranger()
			w.rotate(c.others[0])
		})
		if w.random.IntN(2) == 0 {
			w.awaitTogether()
		}
		newcomer.Restart()
		w.awaitTogether()
		w.await(func() error {
			if status := newcomer.agent.Status(); status.Standing != agent.StandingDeparted {
				return fmt.Errorf("the machine that only the lost branch admitted is not told: %+v", status)
			}
			return nil
		})
		w.requireEnded(c, []*machine{c.victims[0], newcomer})
	})
}

func TestG5AHeadThatTurnsUpAfterARecoveryIsSuperseded(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		w.backUp()
		revoked := w.work(c.others, c.victims[1:], 2)
		for range 300 { // so that no machine still has the blocks
			w.admitStranger()
		}
		w.awaitTogether()
		switchOff(c.others)
		w.revoke(c.victims[0])
		revoked = append(append(revoked, c.victims[0]), w.work(c.holders, c.victims, 1+w.random.IntN(8))...)
		switchOff(c.holders)
		w.restore()
		switchOn(c.others)
		w.Run(15 * time.Second)
		w.approve(signer.Draft{Recover: true})
		w.awaitTogether()
		switchOn(c.holders)
		w.Run(time.Millisecond)
		w.awaitTogether()
		w.requireEnded(c, revoked)
	})
}

func TestG5ADenialReachesBothBranches(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		w.fork(c, func() {
			w.change(proposal.Edit{Budget: new(uint32(9))}) // which keeps the branches apart
			w.work(c.holders, c.victims[:1], w.random.IntN(8))
		}, func() { w.work(c.others, c.victims[:1], 1+w.random.IntN(8)) })
		w.denyOnBothBranches(c)
	})
}

func TestG5ADenialTakesNoTicketThatTheLostBranchHasSpent(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		w.fork(c, func() {
			w.change(proposal.Edit{Budget: new(uint32(9))})
			w.finish("a revocation", func(done func(error)) {
				w.signers[0].signer.Revoke([]trust.Target{c.victims[0].target}, func(_ ledger.Receipt, err error) { done(err) })
			})
		}, func() { w.rotate(c.others[0]) })
		w.denyOnBothBranches(c)
	})
}

// denyOnBothBranches has a signer revoke a machine with the replicas down, and waits until all machines enforce that.
func (w *world) denyOnBothBranches(c cast) {
	w.Run(20 * time.Second)
	for _, replica := range w.servers[:3] {
		replica.PowerOff()
	}
	w.signers[0].signer.Revoke([]trust.Target{c.victims[1].target}, func(ledger.Receipt, error) {})
	w.await(func() error {
		for _, m := range slices.Concat(c.holders, c.others) {
			if m.agent.Status().Denials == 0 {
				return fmt.Errorf("%s lacks the denial", m.Name)
			}
		}
		return nil
	})
}

func TestG5SignersThatHaveJustStartedSupersedeABranch(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		w.fork(c, func() { w.rotate(c.holders[0]) }, func() {
			w.rotate(c.others[0])
			for _, s := range w.signers {
				s.PowerOff()
				s.Restart()
			}
			w.awaitSealing()
		})
		w.awaitTogether()
		w.requireEnded(c, nil)
	})
}
