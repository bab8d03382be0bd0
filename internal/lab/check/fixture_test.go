package check

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
	"meshlock/internal/lab/scenario"
)

// The machines of the fixture. The last two founders are in depot 1.
const (
	steady record.MachineID = iota
	rotator
	victim
	crasher
	remote
	joiner
	intruder
)

// The fixture's log: the fleet at height 1, then one block for each of these.
// An update's submission has its height for an ID.
const (
	joinHeight = 2 + iota
	rotateHeight
	revokeHeight
	markerHeight
)

// at converts seconds of the run.
func at(seconds float64) record.Time { return record.Time(1e15 + seconds*1e6) }

type adoption struct {
	machine record.MachineID
	at      record.Time
	head    record.Head
}

type enforcement struct {
	at    record.Time
	head  record.Head
	flags record.Flags
}

// A denial is a machine's step for the unsealed revocation of the fixture's denied machine.
type denial struct {
	machine record.MachineID
	at      record.Time
	flags   record.Flags
}

func atOnce(a adoption) []enforcement {
	return []enforcement{{a.at, a.head, record.Replayed}}
}

// A fixture is the record of a run in which every promise held. Update h is due
// at h seconds, acknowledged 10 ms later and everywhere 100 ms later. The crasher
// is down from 4.5 s to 5 s.
type fixture struct {
	record.Record
	net         *trusttest.Network
	machines    []*trusttest.Machine
	heads       []record.Head
	credentials []map[record.MachineID]*trust.Credential // by height
	adoptions   []adoption
	// enforce gives the steps by which an adopted head is enforced. By default that is one, at the same time.
	enforce   func(a adoption) []enforcement
	denials   []denial
	denied    record.MachineID
	sightings []sighting
	hops      []hop
}

func newFixture() *fixture {
	f := &fixture{net: trusttest.New(1, 4), enforce: atOnce, denied: victim}
	f.noteHead()
	f.machines = f.net.Enrol(0, "depot", int(joiner))
	f.noteHead()
	f.machines = append(f.machines, f.net.NewMachine("depot"), f.net.NewMachine("depot"))
	f.Runs = []record.Run{{Zero: at(0), End: at(100), StartHeight: 1, Setup: record.Setup{Hosts: 1}, Scenario: scenario.Scenario{
		Name: "fixture", Duration: 10, Fleet: scenario.Fleet{Machines: int(joiner)},
		Load: scenario.Load{Joins: 0.1, Rotations: 0.1, Revocations: 0.1, Exchanges: 0.1},
	}}}
	f.Usages = []record.Usage{{Machines: 2, HeapBytes: 4096, Dials: 3, CPUMicroseconds: 5000}}
	for i, m := range f.machines {
		id := record.MachineID(i)
		f.Machines = append(f.Machines, record.Machine{ID: id, Role: record.Member, Depot: min(i/int(crasher), 1), Identity: m.Identity.Public()})
		if id < joiner {
			f.Starts = append(f.Starts, record.Start{Machine: id, At: at(-1), Height: 1})
			f.adoptions = append(f.adoptions, adoption{id, at(-1), f.heads[1]})
		}
	}
	f.Machines[intruder].Role = record.Intruder
	f.Starts = append(f.Starts, record.Start{Machine: joiner, At: at(joinHeight)})

	f.commit(record.Join, f.machines[joiner], f.net.Admit(1, f.machines[joiner]))
	f.commit(record.Rotate, f.machines[rotator], f.net.Rotate(f.machines[rotator]))
	f.commit(record.Revoke, f.machines[victim], f.net.Revoke(1, f.machines[victim]))
	f.mark()

	f.Stops = []record.Stop{{Machine: crasher, At: at(4.5)}}
	k := f.credentials[1][crasher]
	f.Starts = append(f.Starts, record.Start{Machine: crasher, At: at(5), Height: revokeHeight, Key: k.NodeKey, Credential: codec.Encode(k)})
	f.fault(scenario.Event{Do: scenario.CrashMachines, Count: 1, During: "any"}, record.Fault{Start: at(4.5), End: at(5), Machines: []record.MachineID{crasher}, Marker: markerHeight})
	f.fault(scenario.Event{Do: scenario.Intruders, Count: 1}, record.Fault{Start: at(7), End: at(7)})
	f.Intrusions = []record.Intrusion{{ID: 99, At: at(7), From: intruder, Target: steady, Key: f.machines[intruder].Application.NodeKey}}

	f.exchange(record.Load, steady, remote, 1.5, 0)
	f.exchange(record.First, joiner, steady, 2.2, joinHeight)
	f.exchange(record.First, rotator, steady, 3.2, rotateHeight)
	f.exchange(record.Transfer, victim, steady, 3.5, revokeHeight)
	f.exchange(record.Settle, crasher, steady, 20, 0)
	return f
}

func (f *fixture) noteHead() {
	credentials := map[record.MachineID]*trust.Credential{}
	for id, m := range f.machines {
		credentials[record.MachineID(id)] = f.net.Credential(m)
	}
	f.heads, f.credentials = append(f.heads, record.HeadOf(&f.net.State.Sight)), append(f.credentials, credentials)
}

func (f *fixture) commit(kind record.UpdateKind, about *trusttest.Machine, u trust.Update) uint64 {
	block := f.net.Commit(u)
	height, due := block.Header.Height, float64(block.Header.Height)
	f.noteHead()
	f.Submissions = append(f.Submissions, record.Submission{ID: height, Kind: kind, Due: at(due), Identity: about.Identity.Public()})
	f.Receipts = append(f.Receipts, record.Receipt{Submission: height, At: at(due + 0.01), Height: height, Block: block.Hash, Update: u.Hash()})
	for id := range intruder {
		f.adoptions = append(f.adoptions, adoption{id, at(due + 0.1), f.heads[height]})
	}
	return height
}

func (f *fixture) mark() uint64 {
	marker := f.net.NewMachine("depot")
	return f.commit(record.Join, marker, f.net.Admit(2, marker))
}

func (f *fixture) fault(e scenario.Event, fault record.Fault) {
	events := &f.Runs[0].Scenario.Events
	fault.Event, *events = len(*events), append(*events, e)
	f.Faults = append(f.Faults, fault)
}

// end is a machine with the head and key that it rightly has at a time.
func (f *fixture) end(id record.MachineID, seconds float64) record.End {
	end := record.End{Machine: id, At: at(seconds), Height: uint64(min(int(seconds), len(f.heads)-1))}
	for height := range end.Height + 1 {
		if k := f.credentials[height][id]; k != nil {
			end.Key = k.NodeKey
		}
	}
	return end
}

func (f *fixture) exchange(purpose record.Purpose, from, to record.MachineID, due float64, submission uint64) {
	id := uint64(len(f.Exchanges) + 1)
	f.Exchanges = append(f.Exchanges, record.Exchange{ID: id, Purpose: purpose, From: from, To: to, Due: at(due), Done: at(due + 0.02), Submission: submission})
	f.deliver(id, f.end(from, due), to)
	f.deliver(id, f.end(to, due+0.01), from)
}

func (f *fixture) deliver(exchange uint64, from record.End, to record.MachineID) {
	f.Deliveries = append(f.Deliveries, record.Delivery{Exchange: exchange, From: from, To: f.end(to, float64(from.At-at(0))/1e6+0.01)})
}

// delay makes a machine take every head from a height on no sooner than a time.
func (f *fixture) delay(id record.MachineID, height uint64, seconds float64) {
	for i, a := range f.adoptions {
		if a.machine == id && a.head.Height >= height {
			f.adoptions[i].at = max(a.at, at(seconds))
		}
	}
}

func (f *fixture) dropExchanges(purpose record.Purpose) {
	f.Exchanges = slices.DeleteFunc(f.Exchanges, func(e record.Exchange) bool { return e.Purpose == purpose })
}

func addAll[E record.Event](w *record.Writer, events []E) {
	for _, event := range events {
		w.Add(event)
	}
}

func (f *fixture) write(t *testing.T) string {
	t.Helper()
	run := t.TempDir()
	dir := filepath.Join(run, record.Dir)
	w := trusttest.Must(record.Create(dir, "all"))
	addAll(w, f.Runs)
	addAll(w, f.Usages)
	addAll(w, f.Pulses)
	addAll(w, f.Machines)
	addAll(w, f.Starts)
	addAll(w, f.Stops)
	addAll(w, f.Proofs)
	addAll(w, f.Locks)
	addAll(w, f.Alarms)
	addAll(w, f.Submissions)
	addAll(w, f.Receipts)
	addAll(w, f.Exchanges)
	addAll(w, f.Deliveries)
	addAll(w, f.Intrusions)
	addAll(w, f.Faults)
	for _, a := range f.adoptions {
		for _, e := range f.enforce(a) {
			w.Enforce(a.machine, e.at, e.head, e.flags)
		}
		w.Adopt(a.machine, a.at, a.head)
	}
	for _, s := range f.sightings {
		w.Sight(s.machine, s.at, s.head, s.flags)
	}
	for _, d := range f.denials {
		w.Deny(d.machine, d.at, w.Denial([]trust.Ref{f.credentials[1][f.denied].Target().Ref()}), d.flags)
	}
	for _, h := range f.hops { // the only denial is numbered 0
		w.AddHop(h.machine, h.Hop)
	}
	past := record.AppendLogItem(record.AppendLogItem(nil, &f.net.Genesis), &f.net.Blocks[0])
	for _, err := range []error{w.Close(), os.WriteFile(filepath.Join(dir, record.PastLog), past, 0o600), record.WriteLog(dir, f.net.Blocks[1:])} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return run
}

func (f *fixture) check(t *testing.T) *report.Report {
	t.Helper()
	r, err := Run(f.write(t))
	if err != nil {
		t.Fatal(err)
	}
	return r
}
