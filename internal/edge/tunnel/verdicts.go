package tunnel

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/filter"
)

// A Connection is a call between this machine and a peer, with the terms that judged it.
type Connection struct {
	filter.Call
	Peer   *trust.Credential
	Terms  Terms
	access *rules.Access
}

// Rule names the first rule that allows the call. It is empty if none does, and in a network without rules.
func (c Connection) Rule() string {
	switch {
	case c.access == nil:
		return ""
	case c.Caller == filter.Out:
		return c.access.RuleOut(c.Protocol, c.Port)
	default:
		return c.access.RuleIn(c.Protocol, c.Port)
	}
}

// AccessCounts are what the access rules have done since the start. Each pair is indexed by the sender or the caller.
type AccessCounts struct {
	RefusedPackets       [2]uint64
	Refused, WouldRefuse [2]uint64
	// Ended counts the TCP connections that a change of rules or tags has reset.
	Ended uint64
}

// AccessCounts returns them.
func (t *Tunnel) AccessCounts() AccessCounts {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.guards.counts
}

func (t *Tunnel) noteCall(c Connection) {
	switch counts := &t.guards.counts; c.Verdict {
	case filter.Accepted:
	case filter.Refused:
		counts.Refused[c.Caller]++
	case filter.WouldRefuse:
		counts.WouldRefuse[c.Caller]++
		t.guards.trial.note(c)
	case filter.Ended:
		counts.Ended++
	}
	if tell := t.config.Connection; tell != nil {
		tell(c)
	}
}

// A TrialFlow stands for the calls to one port of this machine, from peers with the same tags, that rules in trial would have refused.
type TrialFlow struct {
	trialKey
	Calls uint64
	// Slot is that of the latest caller, and Quiet the time since its call.
	Slot   uint32
	Quiet  time.Duration
	latest time.Time
	caller rules.Machine
}

type trialKey struct {
	Tags     roster.Tags
	Protocol rules.Protocol
	Port     uint16
}

// Past maxTrialFlows, the half with the fewest calls is merged, so that a scan of ports hides no flow that goes on.
const maxTrialFlows = 1024

// A trial counts calls at the callee alone, so that a fleet's sum has each once. A flow stays until the rules allow its latest call.
type trial struct {
	// rules are those that were last asked about. Merged calls cannot be judged again, so their count begins again with other rules.
	rules  *rules.Set
	flows  map[trialKey]TrialFlow
	merged uint64
}

func (t *trial) note(c Connection) {
	if c.Caller != filter.In || c.Peer == nil {
		return
	}
	if t.flows == nil {
		t.rules, t.flows = c.Terms.Rules, map[trialKey]TrialFlow{}
	}
	if len(t.flows) == maxTrialFlows {
		for _, rare := range t.busiestFirst()[maxTrialFlows/2:] {
			t.merged += rare.Calls
			delete(t.flows, rare.trialKey)
		}
	}
	key := trialKey{c.Terms.Peer.Tags, c.Protocol, c.Port}
	t.flows[key] = TrialFlow{key, t.flows[key].Calls + 1, c.Peer.Slot, 0, time.Now(), c.Terms.Peer}
}

func (t *trial) busiestFirst() (flows []TrialFlow) {
	for _, f := range t.flows {
		f.Quiet = time.Since(f.latest)
		flows = append(flows, f)
	}
	slices.SortFunc(flows, func(a, b TrialFlow) int { return cmp.Or(cmp.Compare(b.Calls, a.Calls), b.latest.Compare(a.latest)) })
	return flows
}

// Trial returns the busiest flows to this machine that some rules would refuse while it has some tags, and counts the calls of the rest.
func (t *Tunnel) Trial(set *rules.Set, own rules.Machine, most int) (flows []TrialFlow, otherCalls uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	trial := &t.guards.trial
	if trial.rules != set {
		trial.rules, trial.merged = set, 0
	}
	maps.DeleteFunc(trial.flows, func(key trialKey, f TrialFlow) bool { return set.Between(f.caller, own).Has(key.Protocol, key.Port) })
	flows, otherCalls = trial.busiestFirst(), trial.merged
	most = min(most, len(flows))
	for _, rare := range flows[most:] {
		otherCalls += rare.Calls
	}
	return flows[:most], otherCalls
}
