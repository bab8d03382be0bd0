// Package check judges a record against the promises in e2e/outside/promises.md.
//
// It imports nothing of the product. What is true is taken from the longest
// exported log, and what each node knew from the statuses that it printed.
package check

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"meshlock/e2e/promises/record"
)

const (
	// Reach is P2's limit for a head to reach a machine.
	Reach = 60 * time.Second
	// Silence is how long two healthy machines may fail to exchange a line before P6 counts as broken.
	Silence = 5 * time.Second
	// Spread is how long a healthy machine may talk on with one that a signer has revoked or denied.
	Spread = 5 * time.Second
	// Alarm is how long a write may hang unreported: the manual's 5 s, and 2 s for the update to get there.
	Alarm = 7 * time.Second
	// DialIn is how long signers that start together listen for machines, unless the replicas' links have stood that long.
	DialIn = 8 * time.Second
)

// A Result is what one check found.
type Result struct {
	Name, Counts string
	Checked      int
	Broken       []string
	// Slowest is the longest wait, for a check that has a time limit.
	Slowest time.Duration
}

// expect counts one check.
func (r *Result) expect(holds bool, otherwise string, args ...any) {
	if r.Checked++; !holds {
		r.Broken = append(r.Broken, fmt.Sprintf(otherwise, args...))
	}
}

var checks = []struct {
	name, counts string
	run          func(*history, *Result)
}{
	{"P1 gate", "lines that crossed the mesh, between machines that both ends trusted", (*history).gate},
	{"P1 shut-out", "attempts by an untrusted machine on one that knew it, none answered", (*history).shutOut},
	{"P2 kept", "acknowledgements found in every final log", (*history).kept},
	{"P2 once", "updates that took effect once, in their author's order", (*history).once},
	{"P2 order", "acknowledgements linearized by height", (*history).order},
	{"P2 lifecycle", "joins, rotations and departures linearized by machine", (*history).lifecycle},
	{"P2 reach", "acknowledgements that reached a machine in 60 s", (*history).reach},
	{"P2 majority", "commands begun while most replicas could not sync, none acknowledged meanwhile", (*history).majority},
	{"P2 votes", "the same, while no quorum of signers could sync", (*history).votes},
	{"P2 resume", "waits for the next acknowledgement, under 60 s with every server up", (*history).resume},
	{"P3 forward", "statuses of a machine no lower than its last", (*history).forward},
	{"P3 agree", "statuses and final logs with the log's head and keys, and no fork alarm", (*history).agree},
	{"P4 key", "statuses of a member whose key is the log's", (*history).key},
	{"P4 restart", "crashes after which a machine was a member, on no older key", (*history).restart},
	{"P4 mid-rotation", "those of them in which a rotation was unanswered", (*history).restartRotating},
	{"P5 lock", "statuses with the lock on, or off by a listed secret", (*history).lock},
	{"P5 secrets", "secrets presented, of which only listed ones were taken", (*history).secrets},
	{"P6 talk", "echoes between healthy residents, under 5 s apart", (*history).talk},
	{"P6 alone", "those of them with every replica down", (*history).talkAlone},
	{"P6 back", "residents that ended as members, and servers at the head", (*history).back},
	{"P7 filter", "lines on guarded ports, each allowed at a head that both ends can have held", (*history).filter},
	{"P7 closed", "dials that the rules forbade, none of which opened", (*history).closedPorts},
	{"P7 open", "dials that the rules allowed between healthy residents, with a line through in 5 s", (*history).openPorts},
	{"P7 resets", "connections that met a change against them, none standing 5 s later", (*history).resets},
	{"P7 undisturbed", "connections that every head allowed, none reset", (*history).undisturbed},
	{"P7 kept", "changes of rules and tags that were asked for, and receipts that the log bears out", (*history).accessKept},
	{"why true", "answers of why --port that fit a current head", (*history).whyTrue},
	{"expiry true", "idle machines that stayed in, and machines that expired after being away", (*history).expiryTrue},
	{"expiry spares", "machines that were off with much of their depot, and stayed in", (*history).expirySpares},
	{"expiry due", "scrapped machines that expired within 75 s, with every server well", (*history).expiryDue},
	{"revoke true", "results of revoke that say what the log says", (*history).revokeTrue},
	{"revoke cuts", "attempts by a revoked or denied machine from 5 s on, none answered", (*history).cuts},
	{"denial alone", "those of them with every replica down and the machine not yet out of the log", (*history).cutsAlone},
	{"denial sealed", "denied machines that the final log has out", (*history).denialsSealed},
	{"show current", "answers for the network that hold all that was acknowledged before", (*history).current},
	{"tokens ended", "joins with a closed depot's token or one from before a recovery, none admitted", (*history).tokensEnded},
	{"disk held", "answers from a hung disk that claim nothing from after it hung", (*history).held},
	{"disk alarm", "statuses 7 s into a hung write, with the alarm", (*history).diskAlarm},
	{"members only", "links of a key that no log lists, on which nothing private came", (*history).membersOnly},
	{"recovery", "gaps that no server could fill, announced, and continued from the highest head", (*history).recoveries},
	{"API scopes", "requests beyond a permit, none served, and answers to one depot's permit, naming no other", (*history).scopes},
	{"API refusals", "refusals with a true reason", (*history).refusals},
	{"API limits", "permits that were charged once for each key and machine, within their counts", (*history).limits},
	{"API tokens", "answers that give a key its one token, which the log has", (*history).tokenRetries},
	{"API reasons", "receipts whose reason is in the log", (*history).reasons},
	{"API effects", "revocations that were asked for, and not said to have had no effect", (*history).asked},
	{"API listings", "listings in pages, with each member once and none that had gone", (*history).listings},
	{"API progress", "stages that fit the log, and residents truly called confirmed or off", (*history).progress},
	{"API events", "events and ends of streams, with no gap or repeat", (*history).streams},
	{"relayed", "pings across NATs that allow no direct path, answered through a relay", (*history).relayed},
	{"punched", "pairs whose NATs allow a direct path, and that have one", (*history).punched},
	{"repeats", "echoes while old contacts' datagrams came again, under 5 s apart", (*history).repeats},
	{"short wait", "signers that restarted together, and sealed within 8 s", (*history).shortWait},
	{"images", "acknowledgements that outlived the servers' return to older images", (*history).images},
	{"switch", "switches to version 3, within 60 s after the last server's upgrade", (*history).switched},
}

// A Report has a Result for each check.
type Report []Result

// Run checks events that are in the order of record.Read. Hosts' clocks may differ by skew.
func Run(events []record.Event, skew time.Duration) (Report, error) {
	h, err := newHistory(events, skew)
	if err != nil {
		return nil, err
	}
	report := make(Report, len(checks))
	for i, check := range checks {
		report[i] = Result{Name: check.name, Counts: check.counts}
		check.run(h, &report[i])
	}
	return report, nil
}

// Add returns the sum of two reports, of which the first may be nil.
func (report Report) Add(other Report) Report {
	sum := append(Report(nil), other...)
	for i, r := range report {
		sum[i].Checked += r.Checked
		sum[i].Broken = append(r.Broken[:len(r.Broken):len(r.Broken)], other[i].Broken...)
		sum[i].Slowest = max(r.Slowest, other[i].Slowest)
	}
	return sum
}

// Err gives the first few ways in which each promise was broken.
func (report Report) Err() (err error) {
	for _, r := range report {
		for _, broken := range r.Broken[:min(len(r.Broken), 10)] {
			err = errors.Join(err, fmt.Errorf("%s: %s", r.Name, broken))
		}
	}
	return err
}

// Print writes the counts as a table.
func (report Report) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CHECK\tRAN\tBROKEN\tCOUNTING")
	for _, r := range report {
		if r.Slowest > 0 {
			r.Counts += fmt.Sprintf(" (slowest %.1f s)", r.Slowest.Seconds())
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", r.Name, r.Checked, len(r.Broken), r.Counts)
	}
	return table.Flush()
}
