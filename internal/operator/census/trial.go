package census

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// trial has the answers to the latest poll for flows, by callee.
type trial struct {
	Poll
	by map[trust.PublicKey][]wire.Flow
	// taken counts their flows.
	taken int
}

func isWhole(answer []wire.Flow) bool { return len(answer) > 0 && len(answer) == int(answer[0].Of) }

// SentFlows notes a poll for flows, and forgets the answers to the last.
func (c *Census) SentFlows(poll Poll) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trial = trial{Poll: poll, by: map[trust.PublicKey][]wire.Flow{}}
}

// TakeFlows is Take for the answers to a poll for flows.
func (c *Census) TakeFlows(poll Poll, reports []wire.Report, directory *trust.Directory) {
	c.take(poll, reports, directory, (*wire.Report).FlowStatement, c.keepFlow)
}

func (c *Census) keepFlow(poll Poll, author *trust.Credential, report wire.Report) {
	answer, flow := c.trial.by[author.Identity], report.Flow()
	if poll.Nonce == c.trial.Nonce && len(answer) < wire.MaxFlows && !slices.Contains(answer, flow) {
		c.trial.by[author.Identity] = append(answer, flow)
		c.trial.taken++
	}
}

// FlowProgress counts the flows that have come, and reports whether a machine that has answered a poll since some stamp still owes any.
func (c *Census) FlowProgress(since time.Time) (taken int, awaited bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for identity, latest := range c.latest {
		if !latest.asked.IsZero() && !latest.asked.Before(since) && !isWhole(c.trial.by[identity]) {
			return c.trial.taken, true
		}
	}
	return c.trial.taken, false
}

// A flowClass is what one row of a trial stands for.
type flowClass struct {
	from, to roster.Tags
	protocol rules.Protocol
	port     uint16
}

// SumTrial adds up the answers for the rules of a server's head, whose machines are given in the order of their slots.
// It leaves out the calls from sets of tags that no machine has any more.
func (c *Census) SumTrial(q control.TrialQuery, set *rules.Set, head *trust.State, machines []*trust.Credential) control.Trial {
	c.mu.Lock()
	asked, answers := c.trial.Asked, maps.Clone(c.trial.by)
	c.mu.Unlock()
	tagsOf := func(slot uint32) roster.Tags { return head.Entry(slot).Binding.Tags }
	tagSets := map[uint32]roster.Tags{}
	for tags := range head.TagSets() {
		tagSets[wire.ShortHash(string(tags))] = tags
	}
	sum, rows := control.Trial{Version: set.Version()}, map[flowClass]*control.TrialFlow{}
	version, wanted := wire.ShortHash(sum.Version), (&ledger.Filter{Depot: q.Depot}).Matcher()
	for _, callee := range machines {
		if !wanted(ledger.Machine{Credential: callee}) {
			continue
		}
		sum.Machines++
		answer := answers[callee.Identity]
		if !isWhole(answer) || answer[0].Rules != version {
			continue
		}
		sum.Answered++
		for _, flow := range answer {
			from, current := tagSets[flow.Tags]
			if flow.Rest {
				sum.OtherCalls += uint64(flow.Calls)
			} else if current {
				class := flowClass{from, tagsOf(callee.Slot), rules.Protocol(flow.Protocol), flow.Port}
				row := cmp.Or(rows[class], new(control.TrialFlow))
				rows[class], row.Calls, row.Callees = row, row.Calls+uint64(flow.Calls), row.Callees+1
				if at := asked.Add(-time.Duration(flow.Quiet) * time.Second); at.After(row.Latest) {
					row.Latest, row.Callee, row.Caller = at, callee.Name, nameIf(machines, flow.Caller, tagsOf(flow.Caller) == from)
				}
			}
		}
	}
	sum.Flows = busiestFirst(rows, head.Settings())
	for _, left := range sum.Flows[min(max(q.Limit, 0), len(sum.Flows)):] {
		sum.Flows, sum.OtherCalls = sum.Flows[:len(sum.Flows)-1], sum.OtherCalls+left.Calls
	}
	return sum
}

func nameIf(machines []*trust.Credential, slot uint32, fits bool) string {
	i, found := slices.BinarySearchFunc(machines, slot, func(k *trust.Credential, slot uint32) int { return cmp.Compare(k.Slot, slot) })
	if !found || !fits {
		return ""
	}
	return machines[i].Name
}

func busiestFirst(rows map[flowClass]*control.TrialFlow, settings *trust.Settings) []control.TrialFlow {
	flows := make([]control.TrialFlow, 0, len(rows))
	for class, row := range rows {
		row.From, row.To = append([]string{}, settings.TagNames(class.from)...), append([]string{}, settings.TagNames(class.to)...)
		row.Port = control.PortWord(class.protocol, class.port)
		flows = append(flows, *row)
	}
	slices.SortFunc(flows, func(a, b control.TrialFlow) int {
		return cmp.Or(cmp.Compare(b.Calls, a.Calls), slices.Compare(a.From, b.From), slices.Compare(a.To, b.To), cmp.Compare(a.Port, b.Port))
	})
	return flows
}
