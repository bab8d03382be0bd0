// Package census keeps the machines' latest reports on a signer or a replica.
//
// A report counts only if the identity key in the machine's credential signed
// it for a poll of this node, so neither a relay nor the coordinator can make a
// machine look up to date. They can only make it look silent.
package census

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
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
}

type answer struct {
	asked time.Time
	wire.Mark
	conditions wire.Condition
}

// New returns an empty census.
func New() *Census {
	return &Census{cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), latest: map[trust.PublicKey]answer{}}
}

// A Poll is what reports are checked against.
type Poll struct {
	Network trust.Hash
	Nonce   [16]byte
	Asked   time.Time
}

// Take looks up who should have signed each report, and verifies them in the
// background, so that a signer's votes never wait for a census.
func (c *Census) Take(poll Poll, reports []wire.Report, directory *trust.Directory) {
	authors := make([]*trust.Credential, len(reports))
	for i := range reports {
		authors[i] = directory.Slot(reports[i].Slot)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting+len(reports) <= maxWaiting {
		c.waiting += len(reports)
		go c.verify(poll, reports, authors)
	}
}

func (c *Census) verify(poll Poll, reports []wire.Report, authors []*trust.Credential) {
	c.cores <- struct{}{}
	var v trust.Verifier
	for i, author := range authors {
		if author != nil && !v.Verify(author.Identity, reports[i].Statement(poll.Network, poll.Nonce), reports[i].Signature) {
			authors[i] = nil
		}
	}
	<-c.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting -= len(reports)
	for i, author := range authors {
		if author == nil {
			continue
		}
		old, report := c.latest[author.Identity], &reports[i]
		if cmp.Or(poll.Asked.Compare(old.asked), cmp.Compare(report.Height, old.Height)) >= 0 {
			c.latest[author.Identity] = answer{poll.Asked, report.Mark, report.Conditions}
		}
	}
}

var conditionNames = []struct {
	wire.Condition
	name string
}{
	{wire.CloneAlarm, "clone alarm"}, {wire.ForkAlarm, "fork alarm"}, {wire.LockOff, "lock off"}, {wire.Stale, "stale"},
	{wire.DiskFailing, "disk failing"}, {wire.NoTraffic, "passes no traffic"}, {wire.ClockSkewed, "clock skewed"}, {wire.RotationLate, "rotation late"},
	{wire.BadAddress, "address unusable"}, {wire.RangeClash, "network in the mesh's range"}, {wire.InterfaceDamaged, "interface damaged"},
	{wire.DenialAlarm, "denial alarm"},
}

// A chain is a server's log, as far as reports have named its heights.
type chain struct {
	headAt func(height uint64) (trust.Head, error)
	// hashes holds nil for a height that the server lacks.
	hashes map[uint64]*trust.Hash
}

// doubt says why a head is not known to be on the chain, if it is not.
func (c chain) doubt(mark wire.Mark) string {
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

// Sum answers a query about the machines of a head. HeadAt reads the log that leads there.
func (c *Census) Sum(q control.FleetQuery, head trust.Head, headAt func(uint64) (trust.Head, error), machines []*trust.Credential) control.Fleet {
	log := chain{headAt, map[uint64]*trust.Hash{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetDeparted(machines)
	fleet := control.Fleet{Height: head.Height, Conditions: map[string]int{}, Depots: []control.DepotTally{}, Listed: []control.MachineReport{}}
	depots := map[string]int{}
	for _, k := range machines {
		depot := trust.FoldName(k.Depot)
		if q.Depot != "" && depot != trust.FoldName(q.Depot) {
			continue
		}
		if _, known := depots[depot]; !known {
			depots[depot], fleet.Depots = len(fleet.Depots), append(fleet.Depots, control.DepotTally{Depot: k.Depot})
		}
		report := c.describe(k, q, log)
		count(&fleet.Tally, &report)
		count(&fleet.Depots[depots[depot]].Tally, &report)
		for _, name := range report.Conditions {
			fleet.Conditions[name]++
		}
		switch {
		case !q.All && report.Answer == control.Confirmed && (q.LockOff || len(report.Conditions) == 0):
		case len(fleet.Listed) < q.Limit:
			fleet.Listed = append(fleet.Listed, report)
		default:
			fleet.Unlisted++
		}
	}
	slices.SortFunc(fleet.Depots, func(a, b control.DepotTally) int { return cmp.Compare(a.Depot, b.Depot) })
	return fleet
}

func (c *Census) forgetDeparted(machines []*trust.Credential) {
	if len(c.latest) <= 2*len(machines) {
		return
	}
	kept := make(map[trust.PublicKey]answer, len(machines))
	for _, k := range machines {
		if latest, known := c.latest[k.Identity]; known {
			kept[k.Identity] = latest
		}
	}
	c.latest = kept
}

func (c *Census) describe(k *trust.Credential, q control.FleetQuery, log chain) control.MachineReport {
	report := control.MachineReport{Name: k.Name, Depot: k.Depot, Identity: k.Identity, Answer: control.Silent}
	latest, known := c.latest[k.Identity]
	if !known || latest.asked.Before(q.Since) {
		return report
	}
	report.Answer, report.Height = control.Confirmed, latest.Height
	for _, condition := range conditionNames {
		if latest.conditions&condition.Condition != 0 {
			report.Conditions = append(report.Conditions, condition.name)
		}
	}
	doubt := log.doubt(latest.Mark)
	if doubt != "" {
		report.Conditions = append(report.Conditions, doubt)
	}
	if doubt != "" || latest.Height < q.Height || q.LockOff && latest.conditions&wire.LockOff == 0 {
		report.Answer = control.Behind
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
	default:
		t.Silent++
	}
	if len(report.Conditions) > 0 {
		t.Troubled++
	}
}
