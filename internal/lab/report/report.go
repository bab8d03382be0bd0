// Package report holds the findings of a run, and writes them as report.json
// for programs and report.html for people.
package report

import (
	"bytes"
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

// Report is report.json.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     int64  `json:"seed"`
	// Passed is true if no promise was broken and the record is complete.
	Passed   bool              `json:"passed"`
	Promises map[string]*Tally `json:"promises"`
	// Record counts the samples that the scenario calls for, and those missing.
	Record Tally `json:"record"`

	// Machines counts the legitimate machines that run at the end, and MachinesAtHead those that hold the final head.
	Machines       int `json:"machines"`
	MachinesAtHead int `json:"machines_at_head"`

	// Enforced is the headline: until a machine has shut a revoked peer out, sealed or not.
	Enforced Enforced `json:"enforced_ms"`
	// WiredEnforced and MobileEnforced split those samples between the other machines and the handhelds.
	WiredEnforced  Latency `json:"wired_enforced_ms"`
	MobileEnforced Latency `json:"mobile_enforced_ms"`
	// Path is the network's own delay for each of those samples, and Excess the sample less that delay.
	Path   Latency `json:"path_ms"`
	Excess Latency `json:"excess_ms"`
	// LoneEnforced leaves out the revocations of events, which come many at once. FirstEnforced is the run's first alone.
	LoneEnforced  Latency `json:"lone_enforced_ms"`
	FirstEnforced Latency `json:"first_enforced_ms"`

	// Revocation runs until a machine has stored the sealed revocation, and Update is the same for every kind of update.
	// RevocationOutsideOutage leaves out those that were submitted while nothing could be sealed.
	Revocation              Latency `json:"revocation_ms"`
	RevocationOutsideOutage Latency `json:"revocation_ms_outside_outage"`
	// LastPayload runs until the last payload of a revoked machine's transfer arrived.
	LastPayload Latency `json:"last_payload_ms"`
	Update      Latency `json:"update_ms"`
	// Ack runs until the receipt.
	Ack Latency `json:"ack_ms"`
	// FirstExchange runs from a join or a rotation until the first reply to the new key, and Resume the same from a resumption.
	FirstExchange Latency `json:"first_exchange_ms"`
	Resume        Latency `json:"resume_ms"`
	// Gap is the longest time between two replies, for each transfer of disturb_servers. It is 100 ms with no pause, and over 5 s
	// breaks P6.
	Gap Latency `json:"gap_ms"`
	// Rules runs from asking for the last approvals of change_rules until a connected machine has enforced and stored that head.
	Rules Latency `json:"rules_ms"`
	// Exchange is for the load's exchanges that worked. The others break P6.
	Exchange Latency `json:"exchange_ms"`
	// Recovery runs from a fault's end until an affected machine has stored a checkpoint with the fault's marker and its own page.
	// RosterComplete runs on until the machine has the whole roster.
	Recovery       Latency `json:"recovery_ms"`
	RosterComplete Latency `json:"roster_complete_ms"`

	// These divide Ack by the kind of update. A join ends once the machine has verified and stored its admission.
	RevocationAck Latency `json:"revocation_ack_ms"`
	RotationAck   Latency `json:"rotation_ack_ms"`
	JoinAck       Latency `json:"join_ack_ms"`

	// ReplayedShare is of the updates that connected machines passed. They jumped over the rest.
	ReplayedShare float64 `json:"replayed_share"`

	// LockoutMachineSeconds adds up the time for which exchanges were refused.
	LockoutMachineSeconds float64   `json:"lockout_machine_s"`
	Intruders             Intruders `json:"intruders"`
	// IntrudersAtStaleHeads got in at a head that still listed them, which breaks no promise.
	IntrudersAtStaleHeads int       `json:"intruders_at_stale_heads"`
	Transfers             Transfers `json:"transfers"`
	Paths                 Paths     `json:"paths"`
	// SharedRotations were answered with another's key, and so added nothing to the load.
	SharedRotations int `json:"shared_rotations"`

	Coordinator record.Coordinator `json:"coordinator"`
	Machine     Machine            `json:"machine"`
	Setup       record.Setup       `json:"setup"`

	Time Time `json:"time"`

	Timeline []Point `json:"timeline"`
	Faults   []Fault `json:"faults"`
}

// A Tally counts the checks of one promise.
type Tally struct {
	Checked int `json:"checked"`
	Broken  int `json:"broken"`
	// Examples describes the first few that were broken.
	Examples []string `json:"examples,omitempty"`
}

// Latency summarises samples, in milliseconds.
//
// Its clock starts when the work was due. If an event had stopped or cut off the submitter before the update was sealed, the
// clock starts when that event ended. For Enforced and LastPayload, the event must also have ended before any machine enforced
// the revocation.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Enforced is a latency, with the samples not taken because a machine was catching up.
type Enforced struct {
	Latency
	Excluded int64 `json:"excluded"`
}

// Intruders counts attempts, and those accepted by a machine whose own head excluded them.
type Intruders struct {
	Tried    int `json:"tried"`
	Accepted int `json:"accepted"`
}

// Transfers counts the streams of machines that were about to be revoked, and
// those that were flowing in time to be cut.
type Transfers struct {
	Started int `json:"started"`
	Flowing int `json:"flowing"`
}

// Paths counts the exchanges between depots that worked, by how the first reply came.
type Paths struct {
	Direct  int `json:"direct"`
	Relayed int `json:"relayed"`
}

// Machine is what the mean machine used.
//
// The heap and the disk are as at the end, and the rest is over the timed part. CPUMS includes the lab's own work in the
// workers.
type Machine struct {
	HeapKB     float64 `json:"heap_kb"`
	DiskKB     float64 `json:"disk_kb"`
	ReceivedKB float64 `json:"received_kb"`
	CPUMS      float64 `json:"cpu_ms"`
	Dials      float64 `json:"dials"`
	Syncs      float64 `json:"syncs"`
}

// A Point is how long one update took to reach the connected machines.
type Point struct {
	AtSeconds float64           `json:"at_s"`
	Kind      record.UpdateKind `json:"kind"`
	Latency
	// Enforced is set for a revocation.
	Enforced Latency `json:"enforced_ms,omitzero"`
}

// A Fault is an event as it ran.
type Fault struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	Recovery     Latency `json:"recovery_ms,omitzero"`
}

// Write writes report.json, time.md and report.html into dir.
func (r *Report) Write(dir string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644); err != nil {
		return err
	}
	var tables bytes.Buffer
	r.writeTime(&tables)
	if err := os.WriteFile(filepath.Join(dir, "time.md"), tables.Bytes(), 0o644); err != nil {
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
		{"enforced, wired machines", r.WiredEnforced}, {"enforced, handhelds", r.MobileEnforced},
		{"enforced, one at a time", r.LoneEnforced}, {"enforced, the run's first", r.FirstEnforced}, {"revocation sealed and stored", r.Revocation},
		{"the same outside outages", r.RevocationOutsideOutage}, {"last payload", r.LastPayload},
		{"update", r.Update}, {"receipt", r.Ack}, {"receipt of a revocation", r.RevocationAck},
		{"receipt of a rotation", r.RotationAck}, {"receipt of a join", r.JoinAck}, {"first exchange", r.FirstExchange},
		{"access rules enforced and stored", r.Rules},
		{"exchange after a resumption", r.Resume}, {"pause at a disturbed server", r.Gap},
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
	fmt.Fprintf(table, "%d of %d revoked or suspended machines were in mid-transfer\n", r.Transfers.Flowing, r.Transfers.Started)
	fmt.Fprintf(table, "%d exchanges between depots went direct, and %d were relayed\n", r.Paths.Direct, r.Paths.Relayed)
	fmt.Fprintf(table, "%d samples of enforcement left out for catching up; %.2f%% of updates replayed\n", r.Enforced.Excluded, r.replayedPercent())
	if r.SharedRotations > 0 {
		fmt.Fprintf(table, "%d rotations shared a key with another that waited\n", r.SharedRotations)
	}
	fmt.Fprintf(table, "%q %s\n", r.Scenario, r.verdict())
	return table.Flush()
}
