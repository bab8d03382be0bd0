package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

func init() { register(groupAnswers, (*app).exportCommand, (*app).auditCommand) }

type auditReport struct {
	Height     uint64              `json:"height"`
	Head       trust.Hash          `json:"head"`
	Seals      int                 `json:"seals"`
	Updates    map[string]int      `json:"updates"`
	Machines   audit.MachineCounts `json:"machines"`
	Gaps       []lostBlocks        `json:"gaps,omitempty"`
	Recoveries []uint64            `json:"recoveries,omitempty"`
	At         auditPoint          `json:"at"`
}

type auditPoint struct {
	Height uint64 `json:"height"`
	// Time is the date that the coordinator wrote on the block.
	Time time.Time `json:"time"`
	// Signers were current then, and Trusted counts the machines that passed the gate.
	Signers []string `json:"signers"`
	Trusted int      `json:"trusted"`
	// Suspended counts those that were suspended, and Reinstated those that had yet to come back.
	Suspended  int `json:"suspended,omitempty"`
	Reinstated int `json:"reinstated,omitempty"`
	// Unknown counts those of which the log had only the roster's entry, after a recovery.
	Unknown  int               `json:"unknown,omitempty"`
	Machines []control.Machine `json:"machines,omitempty"`
	// Rules counts the access rules, if the network had any.
	Rules *control.CompiledRules `json:"access_rules,omitempty"`
	// Gone are the machines that --machine means and that were out by then, with who ended each and when.
	Gone []control.Machine `json:"gone,omitempty"`
}

func (a *app) auditCommand() *cobra.Command {
	var network, at, machine string
	var list bool
	cmd := &cobra.Command{
		Use:   "audit FILE --network HASH",
		Short: "Verify an exported log offline, and say who was trusted when",
		Long: `Verify every seal, signature, hash and rule of a log that ` + "`meshlock export`" + ` wrote.
It needs no daemon and no network, only the genesis hash that init printed.

With --at it answers for an earlier height or time. A time is turned into a height
by stamps that the signers made with their own clocks. If too few of them agree,
the time is refused and heights are offered. A file cannot show that no later
block exists: compare its head with ` + "`meshlock status`" + `.`,
		Example: "  meshlock audit mesh.log --network 3f2a... --at 2027-03-01T12:00:00Z --machine laptop-17",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd, "at", "machine") },
		RunE: a.run(func(args []string) error {
			q := auditQuestion{path: args[0], machine: machine, list: list}
			result, err := a.audit(q, network, at)
			if err != nil {
				return err
			}
			report, err := q.report(result)
			if err != nil {
				return err
			}
			if in := report.At.Machines; len(in) == 1 && machine != "" && isAnotherKeyOf(machine, &in[0], result.Picked[in[0].Slot]) {
				return control.Errorf(control.NotFound, "the log verifies: at height %d that key was not in force, and %s had another", result.At.Height, in[0].Name)
			}
			var none error
			if machine != "" && len(report.At.Machines) == 0 {
				none = absent(result, q.machine, report.At.Gone)
			}
			if none != nil && len(report.At.Gone) == 0 {
				return none
			}
			return cmp.Or(a.print(report, func() { a.printAudit(&report) }), none)
		}),
	}
	cmd.Flags().StringVar(&network, "network", "", "the genesis `hash`")
	cmd.Flags().StringVar(&at, "at", "", "a `height`, or a time such as 2027-03-01T12:00:00Z (default: the end)")
	cmd.Flags().BoolVar(&list, "list", false, "list the machines, and who vouched for each")
	cmd.Flags().StringVar(&machine, "machine", "", "list only the `machine` of this name, mesh address or key")
	return cmd
}

func parseNetwork(text string) (network trust.Hash, err error) {
	if err := network.UnmarshalText([]byte(text)); err != nil {
		return network, invalid("--network: %v", err).WithHint("pass the genesis hash, which `meshlock status` shows on any node that you trust")
	}
	return network, nil
}

// An auditQuestion is what `audit` is asked of one head.
type auditQuestion struct {
	path, machine string
	list          bool
}

func (q auditQuestion) point(height uint64) audit.Point {
	if q.machine == "" {
		return audit.Point{Height: height}
	}
	return audit.PointFor(height, q.machine)
}

// read opens the file for one pass, and words that pass's failure.
func (q auditQuestion) read(pass func(io.Reader) (*audit.Result, error)) (*audit.Result, error) {
	file, err := os.Open(q.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	result, err := pass(file)
	if gap, ok := errors.AsType[*audit.GapError](err); ok {
		return nil, control.Errorf(control.Refused, "the log verifies, but %v", gap).WithHint("give --at %d, or %d or above", gap.Before.Height, gap.Last.Height)
	} else if errors.Is(err, audit.ErrNotALog) {
		return nil, invalid("%s is %v", q.path, err)
	} else if err != nil {
		return nil, control.Errorf(control.Refused, "%s does not verify: %v", q.path, err)
	}
	return result, nil
}

func (a *app) audit(q auditQuestion, networkText, at string) (*audit.Result, error) {
	network, err := parseNetwork(networkText)
	if err != nil {
		return nil, err
	}
	height, notHeight := strconv.ParseUint(at, 10, 64)
	when, notTime := time.Parse(time.RFC3339, at)
	if notHeight != nil && notTime != nil && at != "" {
		return nil, invalid("--at %q is neither a height nor a time such as 2027-03-01T12:00:00Z", at)
	} else if notHeight != nil {
		height = math.MaxUint64
	}
	if info, err := os.Stat(q.path); err == nil && notTime == nil && info.Mode()&os.ModeNamedPipe != 0 {
		return nil, invalid("--at with a time reads the log more than once, and %s is a pipe", q.path).WithHint("save the log to a file first")
	}
	if info, err := os.Stat(q.path); notTime == nil && err == nil && !info.Mode().IsRegular() {
		return nil, invalid("--at TIME reads the log more than once, so %s must be a plain file and not a pipe", q.path)
	}
	result, err := q.read(func(file io.Reader) (*audit.Result, error) {
		return audit.Verify(a.ctx, file, network, q.point(height))
	})
	switch {
	case err != nil:
		return nil, err
	case notTime == nil:
		return a.auditAtTime(q, result, when)
	case notHeight == nil && height > result.Head.Height():
		return nil, control.Errorf(control.NotFound, "the log verifies, but ends at height %d", result.Head.Height())
	}
	return result, nil
}

// auditAtTime answers if the stamps show one height, or if the one machine that is asked about was the same at every height that they allow.
func (a *app) auditAtTime(q auditQuestion, whole *audit.Result, when time.Time) (*audit.Result, error) {
	revisit := func(height uint64) (*audit.Result, error) {
		return q.read(func(file io.Reader) (*audit.Result, error) { return whole.Revisit(a.ctx, file, q.point(height)) })
	}
	span := whole.Stamps.At(when)
	if superseded, had := whole.HadRivalIn(span.Low, span.High); had && span.Bounded {
		return nil, control.Errorf(control.Refused, "the log verifies, but another branch may have been in force at that time, and the file lacks its blocks").
			WithHint("give --at a height: this branch had reached %d, and has had the other's revocations since %d", span.Low, superseded)
	}
	if span.Exact() {
		a.note("By the signers' stamps, that time is height %d.", span.Low)
		return revisit(span.Low)
	}
	if q.machine != "" && span.Bounded && span.Low < span.High && !whole.HasGapIn(span.Low, span.High) && !whole.CorrectsCutOffIn(span.Low, span.High) {
		low, err := revisit(span.Low)
		if err != nil {
			return nil, err
		}
		high, err := revisit(span.High)
		if err != nil {
			return nil, err
		}
		x, lowErr := q.report(low)
		y, highErr := q.report(high)
		if err := cmp.Or(lowErr, highErr); err != nil {
			return nil, err
		}
		if reflect.DeepEqual(x.At.Machines, y.At.Machines) && len(x.At.Gone) == len(y.At.Gone) && low.Interruptions == high.Interruptions {
			a.note("By the signers' stamps, that time lies between heights %d and %d. The machine is the same throughout.", span.Low, span.High)
			return low, nil
		}
	}
	return nil, control.Errorf(control.Refused, "the log verifies, but %s", span).
		WithHint("give --at a height, such as %d; the log ends at height %d", span.Low, whole.Head.Height())
}

// isAnotherKeyOf reports whether a text led to a machine only by the node key of another of its credentials.
func isAnotherKeyOf(text string, m *control.Machine, credentials []*trust.Credential) bool {
	read, k := query.ReadText(text), trust.Credential{Admitted: m.Admitted}
	k.Name, k.Identity, k.NodeKey = m.Name, m.Identity, m.NodeKey
	return m.State != control.StateUnknown && read.StaysWith(m) && read.Fit(&k) == 0 &&
		slices.ContainsFunc(credentials, func(other *trust.Credential) bool { return !other.StandsIn() && read.Fit(other) != 0 })
}

// absent explains why no machine of a name or key was in.
func absent(r *audit.Result, name string, gone []control.Machine) error {
	nameless := r.Nameless()
	goneForGood := slices.ContainsFunc(gone, func(m control.Machine) bool { return strings.EqualFold(name, m.Identity.String()) })
	switch {
	case nameless > 0 && !goneForGood:
		return control.Errorf(control.Refused, "the log verifies, but cannot tell: at height %d the roster held %s whose name is unknown since a recovery, and %q may be one",
			r.At.Height, terminal.Count(nameless, "machine"), name).WithHint("--list shows them")
	case len(gone) > 0:
		return control.Errorf(control.NotFound, "the log verifies: no machine %q was in at height %d, because %s", name, r.At.Height, gone[len(gone)-1].Reason)
	}
	return control.Errorf(control.NotFound, "the log verifies, and had no machine %q at height %d", name, r.At.Height)
}

// describeEnding says who ended a machine, and when.
func describeEnding(r *audit.Result, e audit.Ending) control.Machine {
	authority := r.Head.Authority()
	m := query.Credential(authority, e.Machine)
	m.State = control.StateRevoked
	var when string
	by, known := r.Stamps.TimeOf(e.Height)
	if known {
		when = fmt.Sprintf(", by %s on the signers' clocks", by.Add(time.Second-time.Millisecond).Format(time.RFC3339))
	}
	switch {
	case e.Cause == nil:
		m.Reason = fmt.Sprintf("it was revoked, or left, in the lost blocks up to height %d%s", e.Height, when)
	case e.Cause.Update.Kind == trust.KindLeave:
		m.State, m.Reason = control.StateLeft, fmt.Sprintf("it left at height %d%s", e.Height, when)
	default:
		who, later, decision := r.Scribe().Revoked(e.Cause, e.Height, r.OldNotes(e))
		m.Reason, m.Revoked = who+when+later, decision
	}
	if known && m.Revoked != nil {
		m.Revoked.Time = by
	}
	return m
}

func (q auditQuestion) report(r *audit.Result) (auditReport, error) {
	meant, gone, err := r.Find(q.machine)
	if err != nil {
		return auditReport{}, err
	}
	report := auditReport{Height: r.Head.Height(), Head: r.Head.Head().Hash, Seals: r.Seals, Machines: r.Machines, Updates: map[string]int{}}
	if r.Bookkeeping > 0 {
		report.Updates[migrate.KindBookkeeping] = r.Bookkeeping
	}
	for kind, count := range r.Updates {
		report.Updates[kind.String()] = count
	}
	for _, gap := range r.Gaps {
		report.Gaps = append(report.Gaps, lostBlocks{gap.Before.Height + 1, gap.Last.Height})
	}
	report.Recoveries = r.Recoveries
	report.At = auditPoint{Height: r.At.Height, Time: query.HeaderTime(&r.At)}
	if set := r.Rules(); set.Mode != rules.Open {
		report.At.Rules = new(control.SummaryOf(set))
	}
	for _, id := range r.Authority.ActiveIDs() {
		report.At.Signers = append(report.At.Signers, r.Authority.Signers[id].Name)
	}
	for _, k := range r.Credentials {
		suspension, suspended := r.Suspended[k.Slot]
		switch {
		case suspended:
			report.At.Suspended++
		case k.StandsIn():
			report.At.Unknown++
		case r.Authority.Honours(k) != nil:
		case k.AwaitsKey():
			report.At.Reinstated++
		default:
			report.At.Trusted++
		}
		if k != meant && (!q.list || q.machine != "") {
			continue
		}
		described := query.Credential(r.Authority, k)
		described.Tags, described.Term = r.TagsOf(k.Slot), control.TermOf(r.TermOf(k.Slot))
		if earlier := r.Earlier[k.Slot]; earlier != nil {
			described.Name, described.Depot = earlier.Name, earlier.Depot
		}
		if suspended {
			described.State = control.StateSuspended
			described.Reason, described.Suspended = r.Scribe().Suspended(roster.Approvers, suspension.Cause, suspension.Height)
		} else if described.State == control.StateTrusted && k == meant {
			described.Chain = query.Chain(r.Authority, k)
		}
		report.At.Machines = append(report.At.Machines, described)
	}
	for _, ending := range gone {
		report.At.Gone = append(report.At.Gone, describeEnding(r, ending))
	}
	return report, nil
}

func (a *app) printAudit(r *auditReport) {
	a.say("The log verifies: %s and %s, up to head %s.", terminal.Count(blocksHeld(r.Height, r.Gaps), "block"), terminal.Count(r.Seals, "seal"), r.Head)
	if m := r.Machines; m.Suspended+m.Resumed+m.Reinstated > 0 {
		a.say("Its blocks suspended %s, resumed %d and reinstated %d.", terminal.Count(m.Suspended, "machine"), m.Resumed, m.Reinstated)
	}
	a.say("Its blocks admitted %s and revoked %d, and %d left. These are its updates, each of which may name many machines:",
		terminal.Count(r.Machines.Admitted, "machine"), r.Machines.Revoked, r.Machines.Left)
	for _, kind := range slices.Sorted(maps.Keys(r.Updates)) {
		a.say("  %8d %s", r.Updates[kind], kind)
	}
	for _, gap := range r.Gaps {
		a.say("GAP: blocks %d to %d are lost. The sealed state after them verifies, and an approved recovery allows the gap.", gap.First, gap.Last)
	}
	for _, height := range r.Recoveries {
		a.say("The log was recovered at height %d.", height)
	}
	a.say("At height %d (which the coordinator dated %s), %s and %s were trusted.", r.At.Height, r.At.Time.Format(time.RFC3339),
		terminal.Count(len(r.At.Signers), "signer"), terminal.Count(r.At.Trusted, "machine"))
	if r.At.Suspended+r.At.Reinstated > 0 {
		a.say("Of the others, %d were suspended, and %d had been reinstated and had yet to come back.", r.At.Suspended, r.At.Reinstated)
	}
	if set := r.At.Rules; set != nil {
		a.say("The access rules were version %s: %s, in the mode %s.", set.Version, terminal.Count(set.Rules, "rule"), set.Mode)
	}
	if r.At.Unknown > 0 {
		a.say("The roster held %s more, whose credentials the log lacked.", terminal.Count(r.At.Unknown, "machine"))
	}
	if len(r.At.Machines) > 0 {
		a.printMachines(r.At.Machines)
	}
	if len(r.At.Machines) == 1 {
		a.printChain(&r.At.Machines[0], false)
		if suspension := r.At.Machines[0].Suspended; suspension != nil {
			service.DescribeNote(a.say, suspension.Note)
		}
	}
	for _, m := range r.At.Gone {
		if len(r.At.Machines) == 1 && r.At.Machines[0].Identity == m.Identity {
			a.say("Before its reinstatement, %s.", m.Reason)
		} else {
			a.say("%s (identity %s) had gone: %s.", m.Name, m.Identity, m.Reason)
		}
		if m.Revoked != nil {
			service.DescribeNote(a.say, m.Revoked.Note)
		}
	}
}
