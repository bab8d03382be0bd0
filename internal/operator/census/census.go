// Package census keeps the machines' latest reports on a signer or a replica.
//
// A report counts only if the identity key in the machine's credential signed
// it for a poll of this node, so neither a relay nor the coordinator can make a
// machine look up to date. They can only make it look silent.
package census

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// maxWaiting bounds the reports that await verification. More are dropped.
const maxWaiting = 1 << 20

// A Census is safe for concurrent use.
type Census struct {
	cores chan struct{}

	mu      sync.Mutex
	waiting int
	latest  map[trust.PublicKey]answer
	// stamp is that of the newest poll, and sent is the newest that could reach the fleet.
	stamp time.Time
	sent  Poll
	// settled is the stamp of the newest poll whose direct calls have ended. It outdates all earlier answers.
	settled time.Time
	held    holdings
	trial   trial
}

type answer struct {
	asked time.Time
	slot  uint32
	wire.SyncSummary
	conditions wire.Condition
	release    wire.Release
	call       call
}

// New returns an empty census.
func New() *Census {
	return &Census{cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), latest: map[trust.PublicKey]answer{}}
}

// A Poll is what reports are checked against.
type Poll struct {
	Network trust.Hash
	Nonce   [16]byte
	// Asked comes from Stamp.
	Asked time.Time
	// Height is that of the roster whose machines were asked.
	Height uint64
}

// Stamp dates a poll after all earlier ones. Only the wall clock crosses the control socket, and that may go back.
func (c *Census) Stamp(now time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now = now.Round(0); !now.After(c.stamp) {
		now = c.stamp.Add(time.Nanosecond)
	}
	c.stamp = now
	return now
}

// Sent notes a poll that could reach the fleet. Only a machine that such a poll has asked can be silent.
func (c *Census) Sent(poll Poll) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent = poll
}

// Take looks up who should have signed each report, and verifies them in the
// background, so that a signer's votes never wait for a census.
func (c *Census) Take(poll Poll, reports []wire.Report, directory *trust.Directory) {
	c.take(poll, reports, directory, (*wire.Report).Statement, c.keep)
}

type (
	// A statementOf gives what a report's author must have signed.
	statementOf = func(report *wire.Report, network trust.Hash, nonce [16]byte) trust.Statement
	// A keeper stores a verified report. It is called with the lock held.
	keeper = func(poll Poll, author *trust.Credential, report wire.Report)
)

func (c *Census) take(poll Poll, reports []wire.Report, directory *trust.Directory, statement statementOf, keep keeper) {
	authors := make([]*trust.Credential, len(reports))
	for i := range reports {
		authors[i] = directory.Slot(reports[i].Slot)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting+len(reports) <= maxWaiting {
		c.waiting += len(reports)
		go c.verify(poll, reports, authors, statement, keep)
	}
}

func (c *Census) verify(poll Poll, reports []wire.Report, authors []*trust.Credential, statement statementOf, keep keeper) {
	c.cores <- struct{}{}
	var v trust.Verifier
	for i, author := range authors {
		if author != nil && !v.Verify(author.Identity, statement(&reports[i], poll.Network, poll.Nonce), reports[i].Signature) {
			authors[i] = nil
		}
	}
	<-c.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting -= len(reports)
	for i, author := range authors {
		if author != nil {
			keep(poll, author, reports[i])
		}
	}
}

// keep takes the latest report. Two copies of a machine may answer one poll: the one that passes traffic then counts, with the other's alarm.
func (c *Census) keep(poll Poll, author *trust.Credential, report wire.Report) {
	old, release := c.latest[author.Identity], report.TakeRelease()
	kept := old
	if cmp.Or(poll.Asked.Compare(old.asked), cmp.Compare(precedence(report.Conditions), precedence(old.conditions)), cmp.Compare(report.Height, old.Height)) >= 0 {
		kept = answer{poll.Asked, report.Slot, report.SyncSummary, report.Conditions, release, old.call}
	}
	if poll.Asked.Equal(old.asked) {
		kept.conditions |= (old.conditions | report.Conditions) & wire.CloneAlarm
	}
	c.latest[author.Identity] = kept
}

func precedence(conditions wire.Condition) int {
	if displaced := wire.CloneAlarm | wire.NoTraffic; conditions&displaced == displaced {
		return 0
	}
	return 1
}

var conditionNames = []struct {
	wire.Condition
	name string
}{
	{wire.CloneAlarm, "clone alarm"}, {wire.ForkAlarm, "fork alarm"}, {wire.LockOff, "lock off"}, {wire.Stale, "stale"},
	{wire.DiskFailing, "disk failing"}, {wire.NoTraffic, "passes no traffic"}, {wire.ClockSkewed, "clock skewed"}, {wire.RotationLate, "rotation late"},
	{wire.BadAddress, "address unusable"}, {wire.RangeClash, "network in the mesh's range"}, {wire.InterfaceDamaged, "interface damaged"},
	{wire.DenialAlarm, control.DenialAlarm}, {wire.LockUnstored, "lock off is not stored"}, {wire.ForwardAlarm, "forward alarm"},
	{wire.ShortOfRelays, control.ShortOfRelays},
}

// A chain is a server's log, as far as reports have named its heights.
type chain struct {
	headAt func(height uint64) (trust.Head, error)
	// hashes holds nil for a height that the server lacks.
	hashes map[uint64]*trust.Hash
}

// doubt says why a head is not known to be on the chain, if it is not.
func (c chain) doubt(mark wire.SyncSummary) string {
	hash, read := c.hashes[mark.Height]
	if !read {
		if head, err := c.headAt(mark.Height); err == nil {
			hash = &head.Hash
		}
		c.hashes[mark.Height] = hash
	}
	switch {
	case hash == nil:
		return "unknown head"
	case mark.Head != [8]byte(hash[:]):
		return "rival head"
	}
	return ""
}

// A Server is what the node that polls knows by itself.
type Server struct {
	Head trust.Head
	// HeadAt reads the log that leads to Head.
	HeadAt func(uint64) (trust.Head, error)
	// Machines are in the order of their slots.
	Machines []*trust.Credential
	// Refused gives the Refused of a machine's report.
	Refused func(*trust.Credential) string
	// Revoking reports whether an unsealed revocation blocks a machine.
	Revoking func(*trust.Credential) bool
	// Idle, if set, reports whether a machine is suspended for having stayed away.
	Idle func(*trust.Credential) bool
	// Denials is the digest of the open ones.
	Denials [8]byte
	// ReachesFleet says that answers can come back.
	ReachesFleet bool
	// Sites has the last that each machine has signed. It only says which are mobile.
	Sites map[trust.PublicKey]wire.Site
}

// countIn adds a machine's report to the figures of the fleet, and of its depot.
func countIn(fleet *control.Fleet, depot *control.DepotTally, report *control.MachineReport) {
	count(&fleet.Tally, report)
	count(&depot.Tally, report)
	for _, name := range report.Conditions {
		fleet.Conditions[name]++
	}
	if slices.Contains(report.Conditions, control.ShortOfRelays) {
		depot.ShortOfRelays = true
	}
	if report.Release != "" {
		fleet.Releases[report.Release]++
	}
}

// Sum answers a query about the machines of a server's head.
func (c *Census) Sum(q control.FleetQuery, s Server) control.Fleet {
	log := chain{s.HeadAt, map[uint64]*trust.Hash{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = withoutDeparted(c.latest, s.Machines)
	fleet := control.Fleet{Height: s.Head.Height, Required: q.Height, Conditions: map[string]int{}, Releases: map[string]int{},
		Depots: []control.DepotTally{}, Listed: []control.MachineReport{}}
	if q.Since.IsZero() {
		q.Since = c.settled
	}
	fleet.Polled = s.ReachesFleet && !c.sent.Asked.IsZero() && !c.sent.Asked.Before(q.Since)
	fleet.Since = q.Since
	depots, wanted := map[string]int{}, (&ledger.Filter{Depot: q.Depot}).Matcher()
	excepted := map[trust.PublicKey]bool{}
	for _, identity := range q.Except {
		excepted[identity] = true
	}
	for _, k := range s.Machines {
		if !wanted(ledger.Machine{Credential: k}) || excepted[k.Identity] {
			continue
		}
		depot := trust.FoldName(k.Depot)
		report := c.describe(k, q, &s, log)
		if report.Answer == control.Unreached && (!fleet.Polled || k.Admitted > c.sent.Height) {
			report.Answer = control.Unasked
		}
		if s.leavesOut(&fleet, k, &report, q) {
			continue
		}
		if _, known := depots[depot]; !known {
			depots[depot], fleet.Depots = len(fleet.Depots), append(fleet.Depots, control.DepotTally{Depot: k.Depot})
		}
		countIn(&fleet, &fleet.Depots[depots[depot]], &report)
		if slices.Contains(report.Conditions, control.DenialAlarm) && !c.held.of(k.Identity, q.Since).has(math.MaxInt) {
			fleet.UnnamedHolders++
		}
		switch {
		case len(q.Only) > 0 && !slices.Contains(q.Only, k.Identity):
		case !q.All && report.Answer == control.Confirmed && (q.LockOff || len(report.Conditions) == 0 && !control.IsOldRelease(report.Release)):
		case q.Limit > 0:
			fleet.Listed = append(fleet.Listed, report)
		default:
			fleet.Unlisted++
		}
	}
	if len(fleet.Listed) > q.Limit {
		slices.SortStableFunc(fleet.Listed, control.ByUrgency)
		fleet.Listed, fleet.Unlisted = fleet.Listed[:q.Limit], len(fleet.Listed)-q.Limit
	}
	slices.SortFunc(fleet.Depots, func(a, b control.DepotTally) int { return cmp.Compare(a.Depot, b.Depot) })
	return fleet
}

// leavesOut reports whether no answer is wanted of a machine, and counts it if it is suspended.
func (s *Server) leavesOut(fleet *control.Fleet, k *trust.Credential, report *control.MachineReport, q control.FleetQuery) bool {
	if q.Members {
		return report.Refused == control.StateBlocked && s.Revoking(k)
	} else if report.Refused == control.StateSuspended {
		if fleet.Suspended++; report.Reported() && q.Limit > 0 && s.Idle != nil && s.Idle(k) {
			fleet.Returning = append(fleet.Returning, *report)
		}
		return true
	}
	return q.Denials && report.Refused == control.StateBlocked
}

// withoutDeparted forgets the machines that have gone, once they are the most.
func withoutDeparted(all map[trust.PublicKey]answer, machines []*trust.Credential) map[trust.PublicKey]answer {
	if len(all) <= 2*len(machines) {
		return all
	}
	kept := make(map[trust.PublicKey]answer, len(machines))
	for _, k := range machines {
		if value, known := all[k.Identity]; known {
			kept[k.Identity] = value
		}
	}
	return kept
}

func (c *Census) describe(k *trust.Credential, q control.FleetQuery, s *Server, log chain) control.MachineReport {
	report := control.MachineReport{Name: k.Name, Depot: k.Depot, Identity: k.Identity, Answer: control.Unreached, Refused: s.Refused(k),
		Mobile: s.Sites[k.Identity].Mobile}
	latest := c.latest[k.Identity]
	if latest.asked.IsZero() || latest.asked.Before(q.Since) {
		if !latest.call.ended.Before(q.Since) {
			report.Call = callNames[latest.call.result]
		}
		if report.Reached() {
			report.Answer = control.Silent
		}
		return report
	}
	report.Answer, report.Height, report.Release = control.Confirmed, latest.Height, latest.release.String()
	if q.StaleIsExpected {
		latest.conditions &^= wire.Stale
	}
	for _, condition := range conditionNames {
		if latest.conditions&condition.Condition != 0 {
			report.Conditions = append(report.Conditions, condition.name)
		}
	}
	doubt := log.doubt(latest.SyncSummary)
	if doubt != "" {
		report.Conditions = append(report.Conditions, doubt)
	}
	lockOff := latest.conditions&(wire.LockOff|wire.LockUnstored) == wire.LockOff
	switch {
	case doubt != "", latest.Height < q.Height, q.LockOff && !lockOff, q.Denials && latest.Denials != s.Denials:
		report.Answer = control.Behind
	case report.Refused != "":
		report.Answer = control.ShutOut
	}
	return report
}

func count(t *control.Tally, report *control.MachineReport) {
	t.Machines++
	switch report.Answer {
	case control.Confirmed:
		t.Confirmed++
	case control.Behind:
		t.Behind++
	case control.ShutOut:
		t.ShutOut++
	case control.Unreached:
		t.Unreached++
	case control.Unasked:
		t.Unasked++
	default:
		t.Silent++
	}
	if len(report.Conditions) > 0 {
		t.Troubled++
	}
	if report.Mobile {
		t.Mobile++
		if report.Answer == control.Silent || report.Answer == control.Unreached {
			t.MobileUnanswered++
		}
	}
}
