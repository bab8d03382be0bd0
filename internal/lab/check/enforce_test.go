package check

import (
	"slices"
	"testing"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
)

// denyEverywhere has every machine but the victim take the unsealed revocation.
func (f *fixture) denyEverywhere(seconds float64, flags record.Flags) {
	for id := range intruder {
		if id != victim {
			f.denials = append(f.denials, denial{id, at(seconds), flags})
		}
	}
}

// changeEnforcement edits how one machine enforces each head from a height on.
func (f *fixture) changeEnforcement(id record.MachineID, height uint64, change func(e enforcement) []enforcement) {
	before := f.enforce
	f.enforce = func(a adoption) []enforcement {
		steps := before(a)
		if a.machine == id && a.head.Height >= height {
			return change(steps[0])
		}
		return steps
	}
}

// storeLate has a machine enforce each head from a height on in good time, and store it no sooner than a time.
func (f *fixture) storeLate(id record.MachineID, height uint64, seconds float64) {
	f.delay(id, height, seconds)
	f.changeEnforcement(id, height, func(e enforcement) []enforcement {
		e.at = at(float64(e.head.Height) + 0.1)
		return []enforcement{e}
	})
}

// without clears a flag on each head that a machine enforces from a height on.
func (f *fixture) without(flag record.Flags, id record.MachineID, height uint64) {
	f.changeEnforcement(id, height, func(e enforcement) []enforcement {
		e.flags &^= flag
		return []enforcement{e}
	})
}

// strike runs an event on one machine. Its marker is the fixture's own.
func (f *fixture) strike(do scenario.Action, id record.MachineID, from, to float64) {
	f.fault(scenario.Event{Do: do, Who: scenario.WhoMachines, Count: 1}, record.Fault{Start: at(from), End: at(to), Machines: []record.MachineID{id}, Marker: markerHeight})
}

// staleDelivery is a payload between two machines that have yet to get the revocation's block.
func (f *fixture) staleDelivery(from, to record.MachineID, seconds float64) {
	d := record.Delivery{Exchange: 4, From: f.end(from, seconds), To: f.end(to, seconds+0.01)}
	d.From.Height, d.To.Height = rotateHeight, rotateHeight
	f.Deliveries = append(f.Deliveries, d)
}

// restartBehind has the crasher come back without the revocation's block, and take a payload of the victim's.
func (f *fixture) restartBehind() {
	f.delay(crasher, revokeHeight, 6)
	f.delay(victim, revokeHeight, 6)
	f.restart().Height = rotateHeight
	f.staleDelivery(victim, crasher, 5.5)
}

// steal removes signer 2 as compromised, at a time.
func (f *fixture) steal(seconds float64) {
	f.commit(record.Authority, f.machines[steady], f.net.Remove(2, 0, markerHeight, true))
	f.fault(scenario.Event{Do: scenario.RemoveSigner, Signer: 2, Mode: scenario.Compromised}, record.Fault{Start: at(seconds), End: at(6), Signers: []int{2}})
}

var enforcementBreaches = []breach{
	{"payload arrives after a denial", "P1", "having shut it out", func(f *fixture) {
		f.denyEverywhere(4.02, 0)
		f.staleDelivery(victim, steady, 4.015)
	}},
	{"payload leaves after a denial", "P1", "having shut it out", func(f *fixture) {
		f.denyEverywhere(4.02, 0)
		f.staleDelivery(steady, victim, 4.03)
	}},
	{"payload under way arrives after the block", "P1", "having shut it out", func(f *fixture) { f.staleDelivery(victim, steady, 4.095) }},
	{"payload passes while the block waits for the disk", "P1", "machine 0", func(f *fixture) {
		f.storeLate(steady, revokeHeight, 9)
		f.staleDelivery(victim, steady, 4.5)
	}},
	{"restart forgets a stored denial", "P1", "having shut it out", func(f *fixture) {
		f.denyEverywhere(4.02, record.Stored)
		f.restartBehind()
	}},
	{"another signer's theft lifts a denial", "P1", "having shut it out", func(f *fixture) {
		f.Submissions[2].Signer = new(1)
		f.steal(4.025)
		f.denyEverywhere(4.02, record.Stored)
		f.staleDelivery(victim, steady, 4.03)
	}},
	{"its own signer's theft lifts a denial", "P1", "having shut it out", func(f *fixture) {
		f.Submissions[2].Signer = new(2)
		f.steal(4.025)
		f.denyEverywhere(4.02, record.Stored)
		f.staleDelivery(victim, steady, 4.03)
	}},
	{"handshake is answered after a denial", "P1", "having shut it out", func(f *fixture) {
		f.denyEverywhere(4.02, 0)
		f.Machines[intruder].Identity = f.Machines[victim].Identity
		attempt := &f.Intrusions[0]
		attempt.Key, attempt.At, attempt.Answered = f.credentials[1][victim].NodeKey, at(4.03), at(4.04)
	}},
	{"healthy disk stores a head too late", "P2", "over 1m0s", func(f *fixture) { f.storeLate(remote, revokeHeight, 70) }},
	{"full disk is no excuse for not enforcing", "P2", "over 1m0s", func(f *fixture) {
		f.strike(scenario.FullDisks, remote, 3.5, 69)
		f.delay(remote, revokeHeight, 70)
	}},
	{"enforced head moves back", "P3", "went back", func(f *fixture) {
		f.changeEnforcement(steady, markerHeight, func(e enforcement) []enforcement { return []enforcement{e, {e.at + 1, f.heads[2], e.flags}} })
	}},
	{"enforced head is on a fork", "P3", "not in the log", func(f *fixture) {
		f.changeEnforcement(steady, markerHeight, func(e enforcement) []enforcement {
			e.head.Hash[0] ^= 1
			return []enforcement{e}
		})
	}},
	{"slow disk keeps an exchange waiting", "P6", "had not worked", func(f *fixture) {
		f.strike(scenario.SlowDisks, remote, 1, 5)
		f.Exchanges[0].Done = at(7)
	}},
	{"enforcement is not recorded", "record", "not recorded enforcing", func(f *fixture) {
		f.changeEnforcement(steady, 0, func(enforcement) []enforcement { return nil })
	}},
	{"too few disks are struck", "record", "struck only 1", func(f *fixture) {
		f.strike(scenario.FullDisks, remote, 4, 5)
		f.Runs[0].Scenario.Events[2].Count++
	}},
	{"frozen machine does not prove itself", "record", "after settling", func(f *fixture) { f.strike(scenario.FreezeMachines, remote, 4.5, 5) }},
	{"roamer does not prove itself", "record", "after settling", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.Roam, Count: 1}, record.Fault{Start: at(4.5), End: at(4.5), Machines: []record.MachineID{remote}})
	}},
	{"too few of a switched-off fleet boot", "record", "5 machines began the run, of 6", func(f *fixture) {
		f.Runs[0].Scenario.Fleet = scenario.Fleet{Machines: 100, Running: 6}
	}},
}

func TestEnforcementCountsFromAStoredDenialOrElseTheBlock(t *testing.T) {
	f := newFixture()
	expectLatency(t, "by the block", mustPass(t, f).Enforced.Latency, 5, 100)
	f.denyEverywhere(3.5, record.Stored)
	expectLatency(t, "with a denial from before the submission", mustPass(t, f).Enforced.Latency, 5, 100)
	f.denyEverywhere(4.02, 0)
	expectLatency(t, "with a denial in memory", mustPass(t, f).Enforced.Latency, 5, 100)
	f.denyEverywhere(4.03, record.Stored)
	r := mustPass(t, f)
	expectLatency(t, "with a denial on the disk", r.Enforced.Latency, 5, 30)
	expectLatency(t, "the sealed revocation", r.Revocation, 5, 100)
}

func TestOnlyADiskThatAnEventHasStruckIsNotWaitedFor(t *testing.T) {
	for _, do := range []scenario.Action{scenario.SlowDisks, scenario.FullDisks} {
		for name, c := range map[string]struct{ from, to, want float64 }{
			"throughout": {3, 5, 100}, "from a moment later": {4.3, 5, 300}, "earlier": {3, 4.05, 2000},
		} {
			f := newFixture()
			f.storeLate(remote, revokeHeight, 6)
			f.strike(do, remote, c.from, c.to)
			r := mustPass(t, f)
			expectLatency(t, string(do)+" "+name, r.Enforced.Latency, 5, c.want)
			expectLatency(t, "the sealed revocation", r.Revocation, 5, 2000)
		}
	}
}

func TestAMachineWithAFullDiskIsHeldToP2ByTheHeadThatItEnforces(t *testing.T) {
	f := newFixture()
	f.storeLate(crasher, markerHeight, 70.5)
	f.strike(scenario.FullDisks, crasher, 5, 70)
	expectLatency(t, "recovery from both faults", mustPass(t, f).Recovery, 2, 500)
}

func TestOutageExcusesNoSampleOfEnforcement(t *testing.T) {
	f := newFixture()
	f.Submissions[2].Due, f.Submissions[2].Signer = at(3.6), new(1)
	f.fault(scenario.Event{Do: scenario.KillSigners, Count: 2}, record.Fault{Start: at(3.5), End: at(3.95), Signers: []int{2, 3}, Marker: revokeHeight})
	expectLatency(t, "in an outage", mustPass(t, f).Enforced.Latency, 5, 500)
	f.Faults[2].Signers = []int{1, 3}
	expectLatency(t, "with its own signer down", mustPass(t, f).Enforced.Latency, 5, 150)
	f.Faults[2].Start = at(3.65)
	f.denyEverywhere(3.7, record.Stored)
	expectLatency(t, "with its signer lost after sending it", mustPass(t, f).Enforced.Latency, 5, 100)
}

func TestAFrozenMachineIsStoppedAndThenCatchesUp(t *testing.T) {
	for name, c := range map[string]struct {
		thawed   float64
		excluded int64
	}{"frozen": {5, 0}, "catching up": {3.8, 1}} {
		f := newFixture()
		f.strike(scenario.FreezeMachines, remote, 2.5, c.thawed)
		f.delay(remote, rotateHeight, 5.2)
		f.Exchanges[0].Done = at(7) // over 5 s, but not since the thaw
		f.exchange(record.Settle, remote, steady, 20, 0)
		r := mustPass(t, f)
		if expectLatency(t, name, r.Enforced.Latency, 4, 100); r.Enforced.Excluded != c.excluded {
			t.Errorf("%s: %d samples are excluded", name, r.Enforced.Excluded)
		}
	}
}

func TestAHandheldIsExcusedForOneSecondAfterItRoams(t *testing.T) {
	for roamed, samples := range map[float64]int64{3.5: 0, 2.5: 1} {
		f := newFixture()
		f.Machines[remote].Handheld = true
		f.fault(scenario.Event{Do: scenario.Roam, Count: 1}, record.Fault{Start: at(roamed), End: at(roamed), Machines: []record.MachineID{remote}})
		f.delay(remote, rotateHeight, 5.2)
		f.exchange(record.Settle, remote, steady, 9, 0)
		r := mustPass(t, f)
		expectLatency(t, "wired", r.WiredEnforced, 4, 100)
		expectLatency(t, "mobile", r.MobileEnforced, samples, float64(samples)*1200)
	}
}

func TestARestartMayForgetWhatWasOnlyEnforced(t *testing.T) {
	f := newFixture()
	f.denyEverywhere(4.02, 0)
	f.restartBehind()
	f.changeEnforcement(crasher, revokeHeight, func(e enforcement) []enforcement {
		if e.head.Height > revokeHeight {
			return []enforcement{e}
		}
		return []enforcement{{at(4.1), e.head, e.flags}, {at(5), f.heads[rotateHeight], 0}, e}
	})
	expectLatency(t, "enforcement", mustPass(t, f).Enforced.Latency, 4, 100)
}

func TestLastPayloadIsTheRevokedMachinesOwn(t *testing.T) {
	f := newFixture()
	expectLatency(t, "ended before the submission", mustPass(t, f).LastPayload, 1, 0)
	f.staleDelivery(victim, steady, 4.05)
	f.staleDelivery(steady, victim, 4.07)
	expectLatency(t, "last payload", mustPass(t, f).LastPayload, 1, 60)
	f.Deliveries = f.Deliveries[:len(f.Deliveries)-2]
	f.strike(scenario.FreezeMachines, steady, 3.9, 5)
	f.exchange(record.Settle, steady, remote, 20, 0)
	expectLatency(t, "to a frozen peer", mustPass(t, f).LastPayload, 0, 0)
}

func TestReplayedShareCountsTheUpdatesOfConnectedMachines(t *testing.T) {
	f := newFixture()
	f.delay(crasher, revokeHeight, 5.05)
	f.restart().Height = rotateHeight
	f.without(record.Replayed, crasher, revokeHeight)
	f.adoptions = slices.DeleteFunc(f.adoptions, func(a adoption) bool { return a.machine == crasher && a.head.Height == revokeHeight })
	if r := mustPass(t, f); r.ReplayedShare != 1 {
		t.Errorf("with a jump while catching up, the share is %v", r.ReplayedShare)
	}
	f.adoptions = slices.DeleteFunc(f.adoptions, func(a adoption) bool { return a.machine == remote && a.head.Height == revokeHeight })
	f.without(record.Replayed, remote, markerHeight)
	// Three machines pass four updates, the joiner three, and the victim and the crasher two.
	if r := mustPass(t, f); r.ReplayedShare != 17.0/19 {
		t.Errorf("with a jump over two updates, the share is %v", r.ReplayedShare)
	}
}

func TestAPayloadIsJudgedByAHeadThatItsSenderThenLost(t *testing.T) {
	f := newFixture()
	f.delay(crasher, joinHeight, 6)
	f.restart().Height = 1
	f.changeEnforcement(crasher, joinHeight, func(e enforcement) []enforcement {
		if e.head.Height > joinHeight {
			return []enforcement{e}
		}
		return []enforcement{{at(2.305), e.head, e.flags}, {at(5), f.heads[1], 0}, e}
	})
	early := f.end(crasher, 2.3)
	early.Height = 1 // it waits in the tunnel for the head that admits the joiner
	f.deliver(2, early, joiner)
	mustPass(t, f)
}
