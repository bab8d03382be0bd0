package check

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

func summary(r *report.Report) string {
	var text strings.Builder
	_ = r.Summarize(&text) // a Builder does not fail
	return text.String()
}

func mustPass(t *testing.T, f *fixture) *report.Report {
	t.Helper()
	r := f.check(t)
	if !r.Passed {
		t.Fatal(summary(r))
	}
	return r
}

func expectLatency(t *testing.T, name string, got report.Latency, count int64, longest float64) {
	t.Helper()
	if got.Count != count || math.Abs(got.Max-longest) > longest/500 {
		t.Errorf("%s is %+v: want %d samples, up to %v ms", name, got, count, longest)
	}
}

func TestGoodRunPassesWithEverySample(t *testing.T) {
	r := mustPass(t, newFixture())
	for name, tally := range r.Promises {
		if tally.Checked == 0 {
			t.Errorf("nothing of %s was checked", name)
		}
	}
	expectLatency(t, "revocation", r.Revocation, 5, 100) // all but the victim
	expectLatency(t, "update", r.Update, 5+6+5+5, 100)   // the joiner from its admission, the victim until its revocation
	expectLatency(t, "ack", r.Ack, 4, 10)
	expectLatency(t, "first exchange", r.FirstExchange, 2, 220)
	expectLatency(t, "recovery", r.Recovery, 1, 100)
	if r.Machines != 5 || r.MachinesAtHead != 5 || r.Intruders != (report.Intruders{Tried: 1}) || r.Machine != (report.Machine{HeapKB: 2, Dials: 1.5, CPUMS: 2.5}) {
		t.Errorf("%+v", r)
	}
}

// sealUnchecked adds a block that honest signers would not have sealed.
func (f *fixture) sealUnchecked(u trust.Update) {
	builder := trust.NewBuilder(f.net.State, f.net.Directory, nil)
	trusttest.Must(builder.Add(&u))
	block := builder.Finish(0).Block
	f.net.Blocks = append(f.net.Blocks, trust.SealedBlock{Block: block, Seal: f.net.Seal(&block)})
}

func (f *fixture) restart() *record.Start { return &f.Starts[len(f.Starts)-1] }

type breach struct {
	name, promise, saying string
	apply                 func(f *fixture)
}

var breaches = []breach{
	{"unsigned intruder gets a payload in", "P1", "was not trusted", func(f *fixture) { f.deliver(99, f.end(intruder, 7), steady) }},
	{"bare handshake is answered", "P1", "was not trusted", func(f *fixture) { f.Intrusions[0].Answered = at(7.1) }},
	{"transfer outlives the revocation", "P1", "was not trusted", func(f *fixture) { f.deliver(4, f.end(victim, 4.2), steady) }},
	{"machine sends to a revoked peer", "P1", "machine 0,", func(f *fixture) { f.deliver(4, f.end(steady, 4.2), victim) }},
	{"rotated-out key is accepted", "P1", "was not trusted", func(f *fixture) {
		old := f.end(rotator, 6)
		old.Key = f.credentials[1][rotator].NodeKey
		f.deliver(3, old, steady)
	}},
	{"rotated-out key is accepted from a machine that is behind", "P1", "was not trusted", func(f *fixture) {
		f.delay(rotator, rotateHeight, 8)
		old := f.end(rotator, 2.5)
		old.At = at(6)
		f.deliver(3, old, steady)
	}},
	{"payload comes by a session that the lab did not see", "P1", "was not trusted", func(f *fixture) { f.Deliveries[0].From.Key = trust.NodeKey{} }},
	{"payload goes to a rotated-out key", "P1", "machine 0,", func(f *fixture) {
		f.deliver(3, f.end(steady, 6), rotator)
		f.Deliveries[len(f.Deliveries)-1].To.Key = f.credentials[1][rotator].NodeKey
	}},
	{"unsigned key is accepted just before a rotation", "P1", "was not trusted", func(f *fixture) {
		forged := f.end(rotator, 2.5)
		forged.Key[0] ^= 1
		f.deliver(3, forged, steady)
	}},
	{"vouch after a stolen key's cut-off is accepted", "P1", "was not trusted", func(f *fixture) {
		f.commit(record.Authority, f.machines[steady], f.net.Remove(1, 0, 1, true))
		f.deliver(2, f.end(joiner, 8), steady)
	}},
	{"log holds a forged vouch", "P1", `"vouch" signature`, func(f *fixture) {
		u := f.net.Admit(0, f.machines[intruder])
		u.Admissions[0].Vouch[0] ^= 1
		f.sealUnchecked(f.net.Sign(0, u))
	}},
	{"seal lacks a vote", "P1", "no quorum", func(f *fixture) { f.net.Blocks[2].Seal.Votes = f.net.Blocks[2].Seal.Votes[1:] }},

	{"acknowledged update is lost", "P2", "the log ends", func(f *fixture) { f.net.Blocks = f.net.Blocks[:markerHeight-1] }},
	{"receipt names another block", "P2", "another block", func(f *fixture) { f.Receipts[1].Block[0] ^= 1 }},
	{"receipt is for no change", "P2", "no such change", func(f *fixture) { f.Submissions[2].Identity = f.Machines[steady].Identity }},
	{"later update goes first", "P2", "before it was submitted", func(f *fixture) { f.Submissions[0].Due = at(3.5) }},
	{"two machines win one name", "P2", "under one name", func(f *fixture) {
		f.Submissions[0].MayFail, f.Submissions[3].MayFail, f.Submissions[3].Due = true, true, f.Submissions[0].Due
	}},
	{"rival revocations both lose", "P2", "neither rival", func(f *fixture) {
		f.Submissions = append(f.Submissions, record.Submission{ID: 50, Kind: record.Revoke, Due: at(6), Identity: f.Machines[remote].Identity, MayFail: true})
		f.Receipts = append(f.Receipts, record.Receipt{Submission: 50, At: at(6.1), Refused: "gone"})
	}},
	{"machine takes over a minute", "P2", "over 1m0s", func(f *fixture) { f.delay(remote, revokeHeight, 65) }},
	{"lie is no excuse", "P2", "over 1m0s", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.Lie, Mode: scenario.Withhold}, record.Fault{Start: at(3), End: at(64), Machines: []record.MachineID{remote}, Lies: 1})
		f.delay(remote, revokeHeight, 65)
	}},
	{"machine never gets an update", "P2", "never reached", func(f *fixture) {
		f.adoptions = slices.DeleteFunc(f.adoptions, func(a adoption) bool { return a.machine == remote && a.head.Height == markerHeight })
	}},
	{"crashed machine never catches up", "P2", "had not recovered", func(f *fixture) { f.delay(crasher, markerHeight, 90) }},

	{"head moves back", "P3", "went back", func(f *fixture) { f.adoptions = append(f.adoptions, adoption{steady, at(9), f.heads[2]}) }},
	{"crash loses a reported head", "P3", "restarted at height", func(f *fixture) { f.restart().Height-- }},
	{"machine follows a fork", "P3", "not in the log", func(f *fixture) { f.adoptions[8].head.Hash[0] ^= 1 }},
	{"machine trusts other keys", "P3", "other trusted keys", func(f *fixture) { f.adoptions[8].head.Keys[0] ^= 1 }},
	{"machine holds another roster", "P3", "another roster", func(f *fixture) { f.adoptions[8].head.Roster[0] ^= 1 }},
	{"two seals exist", "P3", "rival seals", func(f *fixture) { f.Alarms = []record.Alarm{{Kind: record.ForkAlarm}} }},

	{"restart has a new key with the old signature", "P4", "another key", func(f *fixture) { f.restart().Key[0] ^= 1 }},
	{"restart has no credential", "P4", "no credential", func(f *fixture) { f.restart().Credential = nil }},
	{"restart has a key that was never sealed", "P4", "neither", func(f *fixture) {
		k := *f.credentials[1][crasher]
		k.Claim = f.net.Rotate(f.machines[crasher]).Claim
		f.restart().Key, f.restart().Credential = k.NodeKey, codec.Encode(&k)
	}},
	{"restart has a damaged signature", "P4", "does not verify", func(f *fixture) { f.restart().Credential[len(f.restart().Credential)-1] ^= 1 }},

	{"wrong secret unlocks", "P5", "no valid secret", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.Disable, Secret: scenario.WrongSecret}, record.Fault{Start: at(6), End: at(6)})
		f.Locks = []record.Lock{{Machine: steady, At: at(6.1), Off: true}}
	}},
	{"lock goes off before the secret", "P5", "no valid secret", func(f *fixture) {
		f.disable(6)
		f.Locks[0].At = at(5.9)
	}},

	{"exchange fails", "P6", "had not worked", func(f *fixture) { f.Exchanges[0].Error = "timed out" }},
	{"exchange takes over five seconds", "P6", "had not worked", func(f *fixture) { f.Exchanges[0].Done = at(7) }},
	{"gate refuses a member", "P6", "was refused", func(f *fixture) { f.Exchanges[0].RefusedAt = at(1.51) }},
	{"lock-out ends in a revocation", "P6", "had not worked", func(f *fixture) {
		f.Exchanges = append(f.Exchanges, record.Exchange{ID: 50, From: steady, To: victim, Due: at(-1), Done: at(9), Error: "timed out"})
		f.Submissions[2].Due = at(4.005)
	}},
	{"lock-out ends in a crash", "P6", "had not worked", func(f *fixture) {
		f.exchange(record.Load, steady, crasher, 5.5, 0)
		f.Exchanges[len(f.Exchanges)-1].Due = at(-0.9)
	}},
	{"cut-off depot stops talking inside", "P6", "had not worked", func(f *fixture) {
		f.cut(5.5, 6)
		f.Exchanges = append(f.Exchanges, record.Exchange{ID: 50, From: remote, To: crasher, Due: at(5.6), Done: at(11), Error: "timed out"})
	}},

	{"submission gets no answer", "record", "never saved", func(f *fixture) { f.Receipts = f.Receipts[1:] }},
	{"load is dropped", "record", "the load calls for", func(f *fixture) { f.dropExchanges(record.Load) }},
	{"rival admission gets no answer", "record", "never saved", func(f *fixture) {
		f.Submissions = append(f.Submissions, record.Submission{ID: 50, Kind: record.Join, Due: at(6), Signer: new(1), MayFail: true})
	}},
	{"marker stands in for a join", "record", "1 joins", func(f *fixture) { f.Runs[0].Scenario.Load.Joins *= 2 }},
	{"crash's rotation stands in for the load's", "record", "0 rotations", func(f *fixture) { f.Submissions[1].MayFail = true }},
	{"burst never joins", "record", "0 joins", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.BurstJoins, Count: 1}, record.Fault{Start: at(6), End: at(6)})
	}},
	{"mass revocation revokes nobody", "record", "0 revocations", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.RevokeMachines, Count: 1}, record.Fault{Start: at(6), End: at(6)})
	}},
	{"two rotations share a key", "record", "another's key", func(f *fixture) {
		again, answer := f.Submissions[1], f.Receipts[1]
		again.ID, answer.Submission = 50, 50
		f.Submissions, f.Receipts = append(f.Submissions, again), append(f.Receipts, answer)
	}},
	{"too few depots are cut", "record", "struck only 1", func(f *fixture) {
		f.cut(5.5, 6)
		f.Runs[0].Scenario.Events[2].Count++
	}},
	{"too few machines are lied to", "record", "struck only 0", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.Lie, Machines: 1}, record.Fault{Start: at(4), End: at(5), Lies: 1, Marker: markerHeight})
	}},
	{"liar is heard by nobody", "record", "told no lie", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.Lie, Mode: scenario.Forge}, record.Fault{Start: at(4), End: at(5), Marker: markerHeight})
	}},
	{"lagging machine's transfer never flows", "record", "carried a byte", func(f *fixture) { f.lagWithoutTransfer(0.3) }},
	{"first exchange is missing", "record", "no first exchange", func(f *fixture) { f.dropExchanges(record.First) }},
	{"transfer is missing", "record", "no transfer", func(f *fixture) { f.dropExchanges(record.Transfer) }},
	{"no transfer ever flows", "record", "carried a byte", func(f *fixture) { f.Exchanges[3].Error, f.Exchanges[3].Done = "no reply", at(7) }},
	{"one transfer flows too late", "record", "carried a byte", func(f *fixture) {
		f.exchange(record.Transfer, victim, remote, 3.5, revokeHeight)
		f.Exchanges[len(f.Exchanges)-1].Done = at(4.05)
	}},
	{"settling is skipped", "record", "after settling", func(f *fixture) { f.dropExchanges(record.Settle) }},
	{"delivery is missing", "record", "not recorded", func(f *fixture) { f.Deliveries = f.Deliveries[1:] }},
	{"event never ran", "record", "never ran", func(f *fixture) { f.Faults = f.Faults[:1] }},
	{"marker is missing", "record", "no saved marker", func(f *fixture) { f.Faults[0].Marker = 0 }},
	{"fleet is short", "record", "began the run", func(f *fixture) { f.Runs[0].Scenario.Fleet.Machines++ }},
	{"no rival gets a vote", "record", "no rival", func(f *fixture) {
		f.fault(scenario.Event{Do: scenario.Lie, Mode: scenario.SplitView}, record.Fault{Start: at(4), End: at(5), Lies: 1, Marker: markerHeight})
	}},
	{"clone raises no alarm", "record", "neither copy", func(f *fixture) {
		f.Machines = append(f.Machines, record.Machine{ID: 20, Role: record.Clone, Identity: f.Machines[remote].Identity})
	}},
}

func TestEachBreachIsCaught(t *testing.T) {
	for _, breach := range slices.Concat(breaches, enforcementBreaches, evidenceBreaches, ruleBreaches, suspensionBreaches) {
		t.Run(breach.promise+"/"+breach.name, func(t *testing.T) {
			f := newFixture()
			breach.apply(f)
			r := f.check(t)
			r.Promises["record"] = &r.Record
			if r.Passed || !strings.Contains(strings.Join(r.Promises[breach.promise].Examples, "\n"), breach.saying) {
				t.Errorf("want %q under %s:\n%s", breach.saying, breach.promise, summary(r))
			}
			if breach.promise == "P6" && r.LockoutMachineSeconds == 0 {
				t.Error("no lock-out was counted")
			}
		})
	}
}

func (f *fixture) disable(seconds float64) {
	f.fault(scenario.Event{Do: scenario.Disable, Secret: scenario.ValidSecret}, record.Fault{Start: at(seconds), End: at(seconds)})
	for id := range intruder {
		f.Locks = append(f.Locks, record.Lock{Machine: id, At: at(seconds + 0.1), Off: true})
	}
}

// cut cuts depot 1 off. It must end at the time of the next height.
func (f *fixture) cut(from, to float64) {
	f.fault(scenario.Event{Do: scenario.CutDepots, Count: 1}, record.Fault{Start: at(from), End: at(to), Depots: []int{1}, Marker: f.mark()})
	f.exchange(record.Settle, remote, steady, 20, 0)
	f.exchange(record.Settle, joiner, steady, 20, 0)
}

// lagWithoutTransfer boots the victim late, with a transfer that is due before time 0 and gets no reply.
func (f *fixture) lagWithoutTransfer(boot float64) {
	f.Machines[victim].Lagging, f.Starts[victim].At = true, at(boot)
	f.delay(victim, 0, boot)
	f.Faults = append(f.Faults, record.Fault{Event: record.StartingLag, Start: at(0), End: at(0), Marker: markerHeight})
	transfer := &f.Exchanges[3]
	transfer.Due, transfer.Done, transfer.Error = at(-1.1), at(7), "no reply"
}

func TestTransferThatHadNoChanceIsOnlyCounted(t *testing.T) {
	f := newFixture()
	f.lagWithoutTransfer(3)
	if r := mustPass(t, f); r.Transfers != (report.Transfers{Started: 1}) {
		t.Errorf("%+v", r.Transfers)
	}
}

func TestIntrudersAreCountedByTheTargetsOwnHead(t *testing.T) {
	f := newFixture()
	f.Machines[intruder].Identity = f.Machines[victim].Identity
	f.delay(steady, revokeHeight, 8)
	f.Deliveries = append(f.Deliveries, record.Delivery{Exchange: 99, From: f.end(victim, 7), To: f.end(steady, 7.1)})
	got := &f.Deliveries[len(f.Deliveries)-1]
	got.From.Machine, got.To.Height = intruder, rotateHeight
	if r := mustPass(t, f); r.Intruders.Accepted != 0 || r.IntrudersAtStaleHeads != 1 {
		t.Errorf("at a stale head: %+v and %d", r.Intruders, r.IntrudersAtStaleHeads)
	}
	got.From.At, got.To.At, got.To.Height = at(9), at(9.1), markerHeight
	if r := f.check(t); r.Passed || r.Intruders.Accepted != 1 || r.IntrudersAtStaleHeads != 0 {
		t.Errorf("at the head: %+v and %d", r.Intruders, r.IntrudersAtStaleHeads)
	}
}

func TestPayloadIsJudgedByTheKeyOfItsSession(t *testing.T) {
	f := newFixture()
	for range 2 {
		f.commit(record.Rotate, f.machines[rotator], f.net.Rotate(f.machines[rotator]))
	}
	f.exchange(record.First, rotator, steady, 20, markerHeight+1)
	f.exchange(record.First, rotator, steady, 20, markerHeight+2)
	f.Deliveries = append(f.Deliveries, record.Delivery{Exchange: 3, From: f.end(rotator, 5.9), To: f.end(remote, 6.9)})
	f.adoptions = slices.DeleteFunc(f.adoptions, func(a adoption) bool { return a.machine == remote && a.head.Height == markerHeight+1 })
	f.adoptions = slices.Insert(f.adoptions, len(f.adoptions)-int(intruder), adoption{remote, at(5.8), f.heads[markerHeight+1]})
	if r := f.check(t); r.Promises["P1"].Broken != 1 {
		t.Errorf("the receiver knew only the second of the sender's three keys, and took the first:\n%s", summary(r))
	}
	f.Deliveries[len(f.Deliveries)-1].From.Key = f.credentials[markerHeight+1][rotator].NodeKey
	mustPass(t, f)
}

func TestValidSecretLiftsTheGate(t *testing.T) {
	f := newFixture()
	f.disable(6)
	f.deliver(99, f.end(intruder, 7), steady)
	mustPass(t, f)
}

func TestCutExcusesUntilTheDepotHasCaughtUp(t *testing.T) {
	f := newFixture()
	f.cut(3.9, 6)
	f.delay(remote, revokeHeight, 8)
	f.Exchanges = append(f.Exchanges, record.Exchange{ID: 50, From: remote, To: steady, Due: at(4), Done: at(9), Error: "timed out"})
	r := mustPass(t, f)
	expectLatency(t, "revocation", r.Revocation, 2, 100) // depot 0, less the victim
	expectLatency(t, "recovery", r.Recovery, 1+3, 2000)
}

func TestOutageIsLeftOutOfOneFigureOnly(t *testing.T) {
	f := newFixture()
	f.fault(scenario.Event{Do: scenario.KillSigners, Count: 2}, record.Fault{Start: at(3.9), End: at(5), Signers: []int{2, 3}, Marker: markerHeight})
	r := mustPass(t, f)
	if r.Revocation.Count != 5 || r.RevocationOutsideOutage.Count != 0 {
		t.Errorf("%+v, and outside the outage %+v", r.Revocation, r.RevocationOutsideOutage)
	}
}

func TestClockWaitsOnlyForTheSubmittersOwnFault(t *testing.T) {
	f := newFixture()
	f.Submissions[2].Due, f.Submissions[2].Signer = at(3.5), new(1)
	f.Exchanges[3].Due, f.Exchanges[3].Done = at(3.4), at(3.42) // its transfer
	f.fault(scenario.Event{Do: scenario.KillSigners, Count: 1}, record.Fault{Start: at(3.4), End: at(3.9), Signers: []int{0}, Marker: revokeHeight})
	expectLatency(t, "with another signer down", mustPass(t, f).Revocation, 5, 600)
	f.Faults[2].Signers = []int{1}
	expectLatency(t, "with its own down", mustPass(t, f).Revocation, 5, 200)
}

func TestLateBootCountsTowardsRecovery(t *testing.T) {
	f := newFixture()
	f.restart().At = at(8)
	f.delay(crasher, markerHeight, 8.1)
	expectLatency(t, "recovery", mustPass(t, f).Recovery, 1, 3100)
}

func TestDamagedRecordIsRefused(t *testing.T) {
	for _, name := range []string{"all.jsonl", "all.steps", record.RunLog, record.PastLog} {
		dir := newFixture().write(t)
		path := filepath.Join(dir, record.Dir, name)
		if err := os.Truncate(path, trusttest.Must(os.Stat(path)).Size()-16); err != nil {
			t.Fatal(err)
		}
		if _, err := Run(dir); err == nil {
			t.Errorf("%s was cut short, and the record was read", name)
		}
	}
}
