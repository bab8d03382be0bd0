package fleet

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/sim"
)

var recoveries = flag.Uint64("recoveries", 60, "how many seeds lose every server's disk")

const (
	// recoveryFaults is how long faults go on after the servers are restored.
	recoveryFaults = 20 * time.Second
	// crossingWait is how long a power cut waits for a ledger to cross the gap.
	crossingWait = 5 * time.Second
)

func TestTheFleetIsTheBackup(t *testing.T) {
	t.Parallel()
	seeds, log := [2]uint64{*first, *first + *recoveries}, io.Writer(nil)
	if *replay != 0 {
		seeds, log = [2]uint64{*replay, *replay + 1}, os.Stdout
	}
	var cuts atomic.Int64
	t.Cleanup(func() {
		if seeds[1]-seeds[0] >= 60 && cuts.Load() == 0 {
			t.Error("no seed had a power cut of every server")
		}
	})
	for seed := seeds[0]; seed < seeds[1]; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := play(seed, log, func(f *fleet) {
				f.forgetBlocksOnMachines()
				for again := true; again && !f.failed(); again = f.oneIn(4) {
					f.loseEveryServer()
				}
			})
			cuts.Add(int64(result.Counts["power cut of every server"]))
			if result.Err != nil || result.Counts["recovery"] == 0 {
				t.Errorf("-replay %d: %d recoveries, and %v", seed, result.Counts["recovery"], result.Err)
			}
		})
	}
}

// forgetBlocksOnMachines empties their answers to servers, as a few hundred later blocks would.
func (f *fleet) forgetBlocksOnMachines() {
	f.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		servers := slices.Concat(f.replicas, f.signers)
		if m, ok := message.(*wire.Blocks); ok && serverAt(servers, from) == nil && serverAt(servers, to) != nil {
			m.Blocks = nil
		}
		return f.overhear(from, to, message)
	}
}

// loseEveryServer restores all of them to before some work, and recovers amid other faults.
func (f *fleet) loseEveryServer() {
	for range 3 {
		f.backUp()
		for _, do := range some(f, []func(){f.join, f.revoke, f.leave, f.rotate, f.replaceSecret, f.removeSigner, f.recruitSigner, f.replaceReplica}) {
			do()
			f.run(time.Second)
		}
		f.rotateOn(f.machines[0])
		f.run(3 * time.Second)
	}
	f.await("progress", f.atRest)
	height, absent := f.newest().height, f.machines[len(f.machines)-1]
	absent.PowerOff()
	late := f.restoreEveryServer()
	f.repeat(recoveryFaults, 2*time.Second, some(f, []action{
		{3, (*fleet).crashAmidRecovery}, {1, (*fleet).cutEveryServersPower}, {1, (*fleet).resetLinks}, {1, (*fleet).rotate}, {1, (*fleet).talk},
	}))
	f.recoverAbove(height, late)
	f.Heal()
	f.revokeOrAwait(absent)
	late.Restart()
	f.await("progress", f.recovered)
	f.await("P3", f.directoriesAgree)
}

// atRest requires every machine to hold the newest head, since what none holds is lost beyond detection.
func (f *fleet) atRest() error {
	height := f.newest().height
	if slices.ContainsFunc(f.signers, func(s *server) bool { return s.highestAsked > height }) ||
		slices.ContainsFunc(f.machines, func(m *machine) bool { return f.belongs(m, f.newest()) && m.reported < height }) {
		return errors.New("a block is on its way")
	}
	return f.recovered()
}

// restoreEveryServer leaves one off. Or it only cuts their power, and keeps the machines from them.
func (f *fleet) restoreEveryServer() (late *server) {
	alone, servers := f.oneIn(6), slices.Concat(f.replicas, f.signers)
	if late = pick(f, f.replicas[:3]); len(f.liars) == 0 && f.oneIn(2) {
		late = pick(f, f.signers)
	}
	if slices.ContainsFunc(f.signers, func(s *server) bool { return s.removed || !slices.Contains(f.newest().signers, s.id) }) && late.replica == nil {
		late = f.replicas[0]
	}
	if len(f.replicas) > 3 {
		late = f.replicas[3] // the old ones may have no majority without any one of the rest
	}
	nodes := slices.Clone(f.liars)
	for _, s := range servers {
		if s.PowerOff(); !alone {
			f.restore(s)
		}
		if nodes = append(nodes, s.Node); s != late {
			f.reviveAfter(s.Node, f.upTo(time.Second))
		}
	}
	if f.note("every disk lost", "at height %d; alone: %t; %s comes late", f.newest().height, alone, late.Name); alone {
		f.Isolate(nodes...)
	}
	return late
}

// crashAmidRecovery spares a server that is to stay off.
func (f *fleet) crashAmidRecovery() {
	if n := f.victim(); n.Up() {
		f.cutPower(n)
	}
}

// cutEveryServersPower waits for a ledger to cross, if none has.
func (f *fleet) cutEveryServersPower() {
	servers, until := slices.Concat(f.replicas, f.signers), f.Elapsed()+crossingWait
	var try func()
	try = func() {
		if !slices.ContainsFunc(servers, func(s *server) bool { return s.Up() && !s.ledger.Loading() && s.ledger.Directory().AwaitsRecovery() }) {
			if f.Elapsed() < until {
				f.After(f.upTo(20*time.Millisecond), try)
			}
			return
		}
		f.note("power cut of every server", "")
		for _, s := range servers {
			if s.Up() {
				s.PowerOff()
				f.reviveAfter(s.Node, f.upTo(time.Second))
			}
		}
	}
	try()
}

// recoverAbove is an operator who repeats the command until the signers vote, but only from the newest head that anyone has held.
// It may be needed twice: signers that all start again wait for a depot whose one machine is off.
func (f *fleet) recoverAbove(height uint64, late *server) {
	next, calm := f.Elapsed(), f.Elapsed()+recoveryFaults
	done := func() error {
		if !slices.ContainsFunc(f.signers, func(s *server) bool {
			return s != late && slices.Contains(f.newest().signers, s.id) && (!s.Up() || !s.signer.Status().Ready || s.ledger.State().Summary.Recovered() <= height)
		}) {
			return nil
		}
		if s := pick(f, f.signers); f.Elapsed() >= next && running(s.Node) {
			next = f.Elapsed() + 3*time.Second
			s.signer.Survey(func(found startup.Survey) {
				if f.note("survey", "%+v on %s", found, s.Name); found.From >= f.highestHeld() {
					s.signer.Propose(signer.Draft{Recover: true}, func(p *proposal.Proposal, err error) {
						if f.note("propose", "a recovery: %v", err); err == nil {
							f.After(f.upTo(time.Second), func() { f.approve(p) })
						}
					})
				}
			})
		}
		return errors.New("no recovery is sealed")
	}
	for ; f.Elapsed() < calm && !f.failed(); f.run(poll) {
		_ = done() // the faults may hold it up until they end
	}
	f.await("progress of a recovery", done)
	f.note("recovery", "")
}

// revokeOrAwait deals with a machine that was off: it is revoked as the log knows it, or it comes back and rotates.
func (f *fleet) revokeOrAwait(m *machine) {
	slot, _ := f.newest().find(m.Key)
	var outcome error
	s := pick(f, slices.DeleteFunc(slices.Clone(f.signers), func(s *server) bool {
		return !s.Up() || s.removed || !slices.Contains(f.newest().signers, s.id)
	}))
	switch {
	case !f.belongs(m, f.newest()) || f.failed():
		m.Restart()
	case f.oneIn(2):
		m.doomed, outcome = true, errors.New("there is no answer")
		s.signer.Revoke([]trust.Target{s.ledger.Directory().Slot(slot).Target()}, func(_ ledger.Receipt, err error) { outcome = err })
		f.await("progress of a revocation", func() error { return outcome })
		if _, in := f.newest().find(m.Key); in {
			f.fail("P1: %s is still in the roster", m.Name)
		}
		m.Restart()
	default:
		m.Restart()
		f.awaitTraffic(slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !f.belongs(m, f.newest()) }))
		outcome = errors.New("there is no answer")
		m.agent.Rotate(func(_ agent.Rotation, err error) { outcome = err })
		f.await("progress of a rotation", func() error { return outcome })
	}
}

// directoriesAgree requires each current server to have the credential of every machine that belongs.
func (f *fleet) directoriesAgree() error {
	t := f.newest()
	for _, s := range slices.Concat(f.replicas, f.signers) {
		if !t.authority.Lists(s.Key) {
			continue
		}
		for _, m := range f.machines {
			if !f.belongs(m, t) {
				continue
			}
			if slot, _ := t.find(m.Key); s.ledger.Loading() || s.ledger.Directory().ByNodeKey(t.slots[slot].key) == nil {
				return fmt.Errorf("%s lacks the credential of %s", s.Name, m.Name)
			}
		}
	}
	return nil
}
