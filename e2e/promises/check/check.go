// Package check judges a record against the promises in docs/architecture.md.
//
// It imports nothing of the product. What is true is taken from the longest
// exported log, and what each node knew from the statuses that it printed.
package check

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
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
	// Quiet is how long a network is left idle: the manual's 30 s after which a head is stale, and a few statuses.
	Quiet = 35 * time.Second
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

type check struct {
	name, counts string
	run          func(*history, *Result)
}

var checks = []check{
	{"P1 gate", "lines that crossed the mesh, between machines that both ends trusted", (*history).gate},
	{"P1 shut-out", "attempts by an untrusted machine on one that knew it, none answered", (*history).shutOut},
	{"P1 cut off", "those of them by a machine from after a stolen signer's cut-off", (*history).shutOutCutOff},
	{"P1 suspended", "those of them by a suspended machine", (*history).shutOutSuspended},
	{"P1 old key", "those of them with a key that a rotation has replaced", (*history).shutOutOldKey},
	{"P2 kept", "acknowledgements found in every final log", (*history).kept},
	{"P2 once", "updates that took effect once, in their author's order", (*history).once},
	{"P2 order", "acknowledgements linearized by height", (*history).order},
	{"P2 lifecycle", "joins, rotations and departures linearized by machine", (*history).lifecycle},
	{"P2 reach", "acknowledgements that reached a machine in 60 s", (*history).reach},
	{"P2 majority", "commands begun while most replicas could not sync, none acknowledged meanwhile", (*history).majority},
	{"P2 stored", "acknowledgements that most replicas then showed as stored, and restarts that lost none", (*history).stored},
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
	{"P6 streams", "echoes on a connection that stays open, within 5 s", (*history).streams},
	{"P6 undone", "residents that answered within 5 s a machine that was resumed, reinstated or released", (*history).comesBack},
	{"P6 back", "residents that ended as members, and servers at the head", (*history).back},
	{"revoke true", "results of revoke that say what the log says", (*history).revokeTrue},
	{"revoke cuts", "attempts by a revoked, suspended or denied machine from 5 s on, none answered", (*history).cuts},
	{"denial alone", "those of them with every replica down and the machine not yet out of the log", (*history).cutsAlone},
	{"denial sealed", "denied machines that the final log has out", (*history).denialsSealed},
	{"show current", "answers for the network that hold all that was acknowledged before", (*history).current},
	{"tokens ended", "joins with a token that is used up, expired, a closed depot's or from before a recovery, none admitted", (*history).tokensEnded},
	{"disk held", "answers from a hung disk that claim nothing from after it hung", (*history).held},
	{"disk alarm", "statuses 7 s into a hung write, with the alarm", (*history).diskAlarm},
	{"members only", "links of a key that no log lists, on which nothing private came", (*history).membersOnly},
	{"recovery", "gaps that no server could fill, announced, and continued from the highest head", (*history).recoveries},
	{"asked", "ends, suspensions and returns of machines that a client had asked for", (*history).asked},
	{"addresses", "admissions and statuses with the machine's own mesh address", (*history).addresses},
	{"standing", "statuses of a machine that its own head shuts out, none of a member", (*history).standing},
	{"approvals", "approved updates with enough approvers, and approvers that were asked", (*history).approvals},
	{"discards", "approvals that were taken back, none counted", (*history).discards},
	{"tickets", "holds on a ticket of their own, and statuses with the log's budgets", (*history).tickets},
	{"returns", "tickets that came back, none early, and budgets that ended full", (*history).returns},
	{"reasons", "reasons shown that the revoking request gave", (*history).reasons},
	{"lists", "answers of list and log that hold all that was acknowledged before", (*history).lists},
	{"why", "answers that let talk only machines that may, and refuse only those that somebody blocked", (*history).whys},
	{"ping", "pings that reached the machine named, unless an end had a fault", (*history).pings},
	{"token list", "tokens in a list that were called neither valid after their end nor expired before it", (*history).tokenLists},
	{"events", "reads of events that resumed with no gap or repeat", (*history).events},
	{"reports", "machines that fleet or revoke --wait counted, which ran and had that head", (*history).reports},
	{"doctor", "runs with most signers down that said so", (*history).doctors},
	{"permits", "requests to the API that got what their permit allows", (*history).permits},
	{"exit codes", "answers with a code that the manual allows for them", (*history).exitCodes},
	{"alarms", "alarms with a cause", (*history).alarms},
	{"idle", "statuses and streams of an idle network that were well", (*history).idle},
	{"ready", "starts of a signer that was ready only once it had caught up", (*history).ready},
	{"processes", "statuses of a process of modest size; none ended by itself", (*history).processes},
}

// accessChecks apply to a network that has rules.
var accessChecks = []check{
	{"P7 filter", "lines on guarded ports, on calls that both ends' heads allowed", (*history).filter},
	{"P7 closed", "calls that an end's head forbade, none opened", (*history).closedPorts},
	{"P7 open", "calls that both ends' heads allowed, with a line through in 5 s", (*history).openPorts},
	{"A1 asked", "tags, names, depots and rules in the log that a client had asked for", (*history).labelsAsked},
	{"A1 shown", "statuses and answers with the log's name and tags", (*history).labelsShown},
	{"A2 grants", "tags that one signer gave or took, and that it may grant", (*history).grants},
	{"A2 kept", "retags, renames and moves that were reported, and are in the log", (*history).amendmentsKept},
	{"A3 reset", "connections that a change forbade, none standing 5 s later", (*history).resets},
	{"A3 spared", "connections that every head allowed, none reset", (*history).undisturbed},
	{"A5 names", "answers of DNS that were right for the machine's head", (*history).names},
	{"A5 answered", "look-ups in an idle network or with every replica down, none failed", (*history).namesAnswered},
	{"why --port", "verdicts of a head with all that was acknowledged before", (*history).verdicts},
}

// addedChecks apply to a run with each optional load.
var addedChecks = map[string][]check{
	record.Ends: {
		{"A6 terms", "admissions with the end that their token gives", (*history).terms},
		{"A6 time", "machines with a term that ended no sooner, and within 60 s", (*history).endsByTime},
		{"A6 silent", "ends for idleness of a machine that had been off for its limit", (*history).endsBySilence},
		{"A6 running", "machines that ran for twice their limit, none ended meanwhile", (*history).keepsRunning},
		{"A6 gone", "ephemeral machines that were off for good, and ended within 60 s of their time", (*history).endsWhenOff},
	},
	record.Shared: {
		{"A7 away", "joins that succeeded while the token's issuer was down", (*history).joinsElsewhere},
		{"A7 uses", "tokens with more takers than uses that admitted exactly so many", (*history).exactUses},
		{"A7 backers", "admissions by another signer that name the token's issuer", (*history).backers},
		{"A7 cut off", "attempts by those after a stolen issuer's cut-off, none answered", (*history).shutOutBacked},
		{"A7 spared", "residents that answered those from before it, after the removal", (*history).sparesBacked},
	},
	record.Crowd: {
		{"SV1 pause", "echoes within 1 s across a rotation of a machine with 16 peers", (*history).crowdPauses},
		{"SV1 old key", "attempts with a key that such a machine has replaced, none answered", (*history).crowdOldKey},
	},
}

// withCases makes each check fail if the load that was added for it gave it nothing to judge.
func withCases(checks []check) (strict []check) {
	for _, c := range checks {
		strict = append(strict, check{c.name, c.counts, func(h *history, r *Result) {
			if c.run(h, r); r.Checked == 0 {
				r.Broken = append(r.Broken, "the run gave it no case")
			}
		}})
	}
	return strict
}

// A Report has a Result for each check.
type Report []Result

// Run checks events that are in the order of record.Read. Hosts' clocks may differ by skew.
func Run(events []record.Event, skew time.Duration) (Report, error) {
	events, forked := splitAtFork(events)
	applicable := checks
	if slices.ContainsFunc(events, func(e record.Event) bool { return e.Op == record.SetRules }) {
		applicable = slices.Concat(checks, accessChecks)
	}
	for _, load := range slices.Sorted(maps.Keys(addedChecks)) {
		if slices.ContainsFunc(events, func(e record.Event) bool { return e.Kind == record.Added && e.Op == load }) {
			applicable = slices.Concat(applicable, withCases(addedChecks[load]))
		}
	}
	report, err := apply(applicable, events, skew)
	if err != nil || forked == nil {
		return report, err
	}
	sequel, err := apply(forkChecks, forked, skew)
	return append(report, sequel...), err
}

func apply(checks []check, events []record.Event, skew time.Duration) (Report, error) {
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

// Add returns the sum of two reports.
func (report Report) Add(other Report) Report {
	sum := slices.Clone(report)
	for _, r := range other {
		i := slices.IndexFunc(sum, func(earlier Result) bool { return earlier.Name == r.Name })
		if i < 0 {
			sum = append(sum, r)
			continue
		}
		sum[i].Checked += r.Checked
		sum[i].Broken = slices.Concat(sum[i].Broken, r.Broken)
		sum[i].Slowest = max(sum[i].Slowest, r.Slowest)
	}
	return sum
}

// Err gives the first few ways in which each promise was broken.
func (report Report) Err() (err error) {
	for _, r := range report {
		for _, broken := range r.Broken[:min(len(r.Broken), 3)] {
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
