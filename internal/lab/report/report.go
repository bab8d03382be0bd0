// Package report holds the findings of a run, and writes them as report.json
// for programs and report.html for people.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"text/tabwriter"

	"meshlock/internal/lab/record"
)

// Promises names the promises, in order.
var Promises = []string{"P1", "P2", "P3", "P4", "P5", "P6", "P7"}

// A Report is the file report.json. A figure whose key ends in "_ms" is a latency with the fields count, p50, p99 and max,
// unless it says otherwise. Its clock starts when the update was due, or at the end of a fault that had stopped the
// submitter or cut it off.
//
// Only connected machines give samples. A machine is connected unless a fault has it stopped, frozen or cut off, or it is
// still catching up from such a fault or from its starting lag. Being lied to is no excuse.
type Report struct {
	// Scenario is the scenario's name.
	Scenario string `json:"scenario"`
	// Seed is the scenario's seed.
	Seed int64 `json:"seed"`
	// Passed is true if no promise was broken and the record is complete.
	Passed bool `json:"passed"`
	// Promises has the checks of each promise, from P1 to P7, with the same fields as "record".
	Promises map[string]*Tally `json:"promises"`
	// Record counts the samples that the scenario calls for, and those that are missing.
	Record Tally `json:"record"`

	// Machines is the number of legitimate machines that run at the end.
	Machines int `json:"machines"`
	// MachinesAtHead is how many of those hold the final head.
	MachinesAtHead int `json:"machines_at_head"`

	// Enforced is the headline: the time until a machine has verified a revocation, sealed or not, has closed its tunnel to
	// that peer, and has stored the revocation. It does not wait for a disk that an event has made slow or full.
	Enforced Enforced `json:"enforced_ms"`
	// Path is the one-way delay of the direct path from the signer to the machine, for each of those samples.
	Path Latency `json:"path_ms"`
	// Excess is each of those samples minus that delay.
	Excess Latency `json:"excess_ms"`
	// LoneEnforced is the headline without the revocations of events, which come many at once.
	LoneEnforced Latency `json:"lone_enforced_ms"`
	// FirstEnforced is the headline for the run's first revocation alone.
	FirstEnforced Latency `json:"first_enforced_ms"`

	// Revocation is the time until a machine has stored the sealed revocation.
	Revocation Latency `json:"revocation_ms"`
	// RevocationOutsideOutage is the same, without revocations submitted while no majority of replicas or quorum of signers
	// was running.
	RevocationOutsideOutage Latency `json:"revocation_ms_outside_outage"`
	// LastPayload is the time until the last payload of a revoked machine's stream arrived.
	LastPayload Latency `json:"last_payload_ms"`
	// Update is the time until a machine has stored a sealed update of any kind.
	Update Latency `json:"update_ms"`
	// Ack is the time until an update's receipt.
	Ack Latency `json:"ack_ms"`
	// FirstExchange is the time from a join or a rotation until the first reply to the new key.
	FirstExchange Latency `json:"first_exchange_ms"`
	// Exchange is the time until the first reply, for those of the load's exchanges that worked.
	Exchange Latency `json:"exchange_ms"`
	// Recovery is the time from the end of a fault until an affected machine has caught up. The lab submits a marker update at
	// that end, and the machine must store a checkpoint that includes the marker, with its own page.
	Recovery Latency `json:"recovery_ms"`
	// RosterComplete is the same, until the machine has the whole roster.
	RosterComplete Latency `json:"roster_complete_ms"`
	// Rules is the time from asking for the last approvals of a change of access rules until a machine enforces the change and
	// has stored it.
	Rules Latency `json:"rules_ms"`

	// RevocationAck is the time until a revocation's receipt.
	RevocationAck Latency `json:"revocation_ack_ms"`
	// RotationAck is the time until a rotation's receipt.
	RotationAck Latency `json:"rotation_ack_ms"`
	// JoinAck is the time until a joining machine has verified and stored its admission.
	JoinAck Latency `json:"join_ack_ms"`

	// ReplayedShare is the share of updates that connected machines replayed. They skipped the rest by syncing from a
	// checkpoint.
	ReplayedShare float64 `json:"replayed_share"`

	// LockoutMachineSeconds is the number of seconds for which exchanges were refused, summed over the calling machines.
	LockoutMachineSeconds float64 `json:"lockout_machine_s"`
	// Intruders counts attempts to reach a member with a key that is not trusted.
	Intruders Intruders `json:"intruders"`
	// IntrudersAtStaleHeads counts the intruders that got in at a machine whose head still listed them.
	IntrudersAtStaleHeads int `json:"intruders_at_stale_heads"`
	// Transfers counts the streams of machines that were about to be revoked.
	Transfers Transfers `json:"transfers"`
	// Paths counts the exchanges between depots that worked, by how the first reply came.
	Paths Paths `json:"paths"`
	// SharedRotations counts the rotations that were answered with another rotation's key. The run fails unless this is 0.
	SharedRotations int `json:"shared_rotations"`

	// Coordinator is what the replicas used in the timed part of the run.
	Coordinator record.Coordinator `json:"coordinator"`
	// Machine is what the mean machine used.
	Machine Machine `json:"machine"`
	// Setup says what the run stood on.
	Setup record.Setup `json:"setup"`

	// Timeline has one point for each update, which report.html draws.
	Timeline []Point `json:"timeline"`
	// Faults lists the events as they ran.
	Faults []Fault `json:"faults"`
}

// A Tally counts the checks of one promise.
type Tally struct {
	// Checked is the number of checks.
	Checked int `json:"checked"`
	// Broken is how many of them failed.
	Broken int `json:"broken"`
	// Examples describes the first few failures.
	Examples []string `json:"examples,omitempty"`
}

// Latency summarises samples, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Enforced is a latency, with the samples not taken because a machine was catching up.
type Enforced struct {
	Latency
	// Excluded counts the samples that were not taken because a machine was catching up.
	Excluded int64 `json:"excluded"`
}

// Intruders counts attempts, and those accepted by a machine whose own head excluded them.
type Intruders struct {
	// Tried is the number of attempts.
	Tried int `json:"tried"`
	// Accepted is how many got in at a machine whose own head excluded them.
	Accepted int `json:"accepted"`
}

// Transfers counts the streams of machines that were about to be revoked, and
// those that were flowing in time to be cut.
type Transfers struct {
	// Started is how many were begun.
	Started int `json:"started"`
	// Flowing is how many were flowing before the revocation was due.
	Flowing int `json:"flowing"`
}

// Paths counts the exchanges between depots that worked, by how the first reply came.
type Paths struct {
	// Direct counts replies from the peer's own address or NAT.
	Direct int `json:"direct"`
	// Relayed counts all the other replies.
	Relayed int `json:"relayed"`
}

// Machine is what the mean machine used.
type Machine struct {
	// HeapKB is its heap at the end.
	HeapKB float64 `json:"heap_kb"`
	// DiskKB is the size of its files at the end.
	DiskKB float64 `json:"disk_kb"`
	// ReceivedKB is what it received in the timed part.
	ReceivedKB float64 `json:"received_kb"`
	// CPUMS is its processor time in that part, as one number. That includes the lab's own work in the workers.
	CPUMS float64 `json:"cpu_ms"`
	// Dials counts the links that it dialled in that part.
	Dials float64 `json:"dials"`
	// Syncs counts its syncs of files and directories in that part.
	Syncs float64 `json:"syncs"`
}

// A Point is how long one update took to reach the connected machines.
type Point struct {
	// AtSeconds is when the update was due.
	AtSeconds float64 `json:"at_s"`
	// Kind is the kind of update. The point also has the fields of its latency.
	Kind record.UpdateKind `json:"kind"`
	Latency
	// Enforced is the headline for this update alone, if it is a revocation.
	Enforced Latency `json:"enforced_ms,omitzero"`
}

// A Fault is an event as it ran.
type Fault struct {
	// Name describes the event.
	Name string `json:"name"`
	// StartSeconds is when it really began.
	StartSeconds float64 `json:"start_s"`
	// EndSeconds is when it really ended.
	EndSeconds float64 `json:"end_s"`
	// Recovery is the time to catch up from this fault alone.
	Recovery Latency `json:"recovery_ms,omitzero"`
}

// Write writes report.json and report.html into dir.
func (r *Report) Write(dir string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644); err != nil {
		return err
	}
	page, err := r.html()
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.html"), page, 0o644)
}

type namedLatency struct {
	Name string
	Latency
}

func (r *Report) latencies() []namedLatency {
	return []namedLatency{
		{"revocation enforced", r.Enforced.Latency}, {"the network's part of that", r.Path}, {"the excess over the network", r.Excess},
		{"access rules enforced and stored", r.Rules},
		{"enforced, one at a time", r.LoneEnforced}, {"enforced, the run's first", r.FirstEnforced}, {"revocation sealed and stored", r.Revocation},
		{"the same outside outages", r.RevocationOutsideOutage}, {"last payload", r.LastPayload},
		{"update", r.Update}, {"receipt", r.Ack}, {"receipt of a revocation", r.RevocationAck},
		{"receipt of a rotation", r.RotationAck}, {"receipt of a join", r.JoinAck}, {"first exchange", r.FirstExchange},
		{"exchange", r.Exchange}, {"recovery", r.Recovery}, {"roster complete", r.RosterComplete},
	}
}

type namedTally struct {
	Name string
	*Tally
}

func (r *Report) tallies() []namedTally {
	var tallies []namedTally
	for _, name := range Promises {
		tallies = append(tallies, namedTally{name, r.Promises[name]})
	}
	return append(tallies, namedTally{"record", &r.Record})
}

func (r *Report) verdict() string {
	if r.Passed {
		return "passed"
	}
	return "FAILED"
}

// replayedPercent rounds down, so that 100 means all.
func (r *Report) replayedPercent() float64 { return math.Floor(r.ReplayedShare*10000) / 100 }

// Summarize writes the main figures, and what was broken, for a terminal.
func (r *Report) Summarize(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ms\tcount\tp50\tp99\tmax")
	for _, l := range r.latencies() {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\n", l.Name, l.Count, l.P50, l.P99, l.Max)
	}
	fmt.Fprintln(table)
	for _, t := range r.tallies() {
		fmt.Fprintf(table, "%s: %d checked, %d broken\n", t.Name, t.Checked, t.Broken)
		for _, example := range t.Examples {
			fmt.Fprintf(table, "    %s\n", example)
		}
	}
	fmt.Fprintf(table, "%d of %d machines at the head; %d of %d intruders accepted; %.1f machine-seconds locked out\n",
		r.MachinesAtHead, r.Machines, r.Intruders.Accepted, r.Intruders.Tried, r.LockoutMachineSeconds)
	fmt.Fprintf(table, "%d of %d revoked machines were in mid-transfer\n", r.Transfers.Flowing, r.Transfers.Started)
	fmt.Fprintf(table, "%d exchanges between depots went direct, and %d were relayed\n", r.Paths.Direct, r.Paths.Relayed)
	fmt.Fprintf(table, "%d samples of enforcement left out for catching up; %.2f%% of updates replayed\n", r.Enforced.Excluded, r.replayedPercent())
	if r.SharedRotations > 0 {
		fmt.Fprintf(table, "%d rotations shared a key with another that waited\n", r.SharedRotations)
	}
	fmt.Fprintf(table, "%q %s\n", r.Scenario, r.verdict())
	return table.Flush()
}
