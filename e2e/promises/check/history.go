package check

import (
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"meshlock/e2e/promises/record"
)

const never = record.Time(math.MaxInt64)

// A history is a record, indexed.
type history struct {
	skew     time.Duration
	of       map[record.Kind][]*record.Event
	nodes    map[string]*node
	byRole   map[string][]*node
	log      []record.Block
	machines map[string]*machine
	// authority has the one in force at each height.
	authority []*record.Authority
	// rules has those in force at each height, which are nil in an open network. The tags keep their numbers for good.
	rules    []*record.Rules
	tagNames []string
	labels   map[string][]labels
	// bearers lists the machines that ever had each name.
	bearers map[string][]string
	// gapEnds has the head from which each recovery went on. The log above has the lost blocks from the archives.
	gapEnds []uint64
	// acks are in the order of their answers.
	acks []acknowledgement
	// amended are the answers that name a head with an amendment.
	amended []*record.Event
}

// A node is what the record says of one.
type node struct {
	name     string
	statuses []*record.Event
	faults   []fault
	stalls   []fault
	unsynced []fault
	// cuts overlap the other faults, and join them once the record is indexed.
	cuts []fault
	// last is its last event.
	last record.Time
}

type fault struct {
	how      string
	from, to record.Time
}

func newHistory(events []record.Event, skew time.Duration) (*history, error) {
	h := &history{skew: skew, of: map[record.Kind][]*record.Event{}, nodes: map[string]*node{}, byRole: map[string][]*node{}, machines: map[string]*machine{}, labels: map[string][]labels{}, bearers: map[string][]string{}}
	for i := range events {
		e := &events[i]
		h.of[e.Kind] = append(h.of[e.Kind], e)
		if h.nodes[e.Node] == nil {
			h.nodes[e.Node] = &node{name: e.Node}
			h.byRole[e.Role] = append(h.byRole[e.Role], h.nodes[e.Node])
		}
		h.nodes[e.Node].add(e)
		if e.Kind == record.Exported && len(e.Log) > len(h.log) {
			h.log = slices.Clone(e.Log)
		}
	}
	if h.log == nil {
		return nil, errors.New("the record has no exported log")
	}
	h.fillGaps()
	var authority *record.Authority
	holders := map[uint32]string{}
	for height, block := range h.log {
		if block.Authority != nil {
			authority = block.Authority
		}
		h.authority = append(h.authority, authority)
		h.noteRules(block)
		for _, u := range block.Updates {
			for i, effect := range u.Effects {
				if u.Kind == "admit" || u.Kind == record.Reinstate {
					holders[effect.Slot] = effect.Machine
				} else if effect.Machine == "" {
					u.Effects[i].Machine = holders[effect.Slot]
				}
				if u.Kind == "admit" || u.Kind == record.Amend {
					h.noteLabels(u.Effects[i], uint64(height))
				}
			}
			h.apply(u, uint64(height))
		}
	}
	for _, n := range h.nodes {
		n.faults = append(n.faults, n.cuts...)
		sort.SliceStable(n.faults, func(i, j int) bool { return n.faults[i].from < n.faults[j].from })
	}
	h.acks, h.amended = h.acknowledgements(), h.answersTo(record.Amend)
	return h, nil
}

// fillGaps takes each lost block from an archive. The checks then hold a recovered log to all that went before.
func (h *history) fillGaps() {
	for _, e := range slices.Concat(h.of[record.Archived], h.of[record.Exported]) {
		for i, block := range e.Log {
			if !block.Lost && i < len(h.log) && h.log[i].Lost {
				h.log[i] = block
			}
			if !block.Lost && i > 0 && e.Log[i-1].Lost && !slices.Contains(h.gapEnds, uint64(i-1)) {
				h.gapEnds = append(h.gapEnds, uint64(i-1))
			}
		}
	}
}

func (n *node) add(e *record.Event) {
	open := len(n.faults) > 0 && n.faults[len(n.faults)-1].to == never
	switch {
	case e.Kind == record.Status:
		n.statuses = append(n.statuses, e)
	case e.Kind == record.Stalled:
		n.stalls = append(n.stalls, fault{string(e.Kind), e.Began, e.At})
	case e.Kind == record.Unsynced:
		n.unsynced = append(n.unsynced, fault{e.Op, e.Began, e.At})
	case e.Kind == record.Parted && e.Op == record.Cut:
		n.cuts = append(n.cuts, fault{e.Op, e.Began, e.At})
	case e.Kind == record.Down:
		n.faults = append(n.faults, fault{e.Op, e.At, never})
	case e.Kind == record.Up && open:
		n.faults[len(n.faults)-1].to = e.At
	case e.Kind == record.Up && n.last != 0:
		n.faults = append(n.faults, fault{record.Kill, n.last, e.At})
	}
	n.last = e.At
}

func (h *history) authorityAt(height uint64) *record.Authority {
	return h.authority[min(height, uint64(len(h.authority)-1))]
}

// builtBy is a time by which a block had been built. Its own is cut to milliseconds.
func (h *history) builtBy(height uint64) record.Time {
	return h.log[height].Time.Add(time.Millisecond + h.skew)
}

// acknowledgedBy returns the highest height that any client had been told of before a time.
func (h *history) acknowledgedBy(t record.Time) (height uint64) {
	for _, ack := range h.acks {
		if ack.At.Add(h.skew) < t {
			height = max(height, ack.height)
		}
	}
	for _, e := range h.amended {
		if e.At.Add(h.skew) < t {
			height = max(height, e.Height)
		}
	}
	return height
}

// statusAfter returns the first status that was asked for after a time, or nil.
func (n *node) statusAfter(t record.Time) *record.Event {
	if i := sort.Search(len(n.statuses), func(i int) bool { return n.statuses[i].Began >= t }); i < len(n.statuses) {
		return n.statuses[i]
	}
	return nil
}

// unlocked reports whether a secret that is listed at a height had been presented by a time.
func (h *history) unlocked(height uint64, by record.Time) bool {
	return slices.ContainsFunc(h.of[record.Call], func(e *record.Event) bool {
		return e.Op == record.Disable && e.At <= by.Add(h.skew) && slices.Contains(h.authorityAt(height).Secrets, e.Subject)
	})
}

// known returns a height that the node held throughout a span of time.
func (n *node) known(from, to record.Time) uint64 {
	i := sort.Search(len(n.statuses), func(i int) bool { return n.statuses[i].At >= from })
	if i == 0 || n.forgot(n.statuses[i-1].Started, to) {
		return 0
	}
	return n.statuses[i-1].Height
}

// forgot reports whether the node's disk was wiped or rolled back between two times.
func (n *node) forgot(after, before record.Time) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool { return f.how == record.Forget && after < f.from && f.from < before })
}

// ailing returns for how much of a span any of the nodes had a fault other than the harmless one.
func ailing(from, to record.Time, harmless string, nodes ...*node) time.Duration {
	var faults []fault
	for _, n := range nodes {
		for _, f := range n.faults {
			if f.how != harmless && f.from < to && f.to > from {
				faults = append(faults, f)
			}
		}
	}
	return covered(from, to, faults)
}

// covered returns how much of a span lies within any of the faults, which it sorts.
func covered(from, to record.Time, faults []fault) (total time.Duration) {
	sort.Slice(faults, func(i, j int) bool { return faults[i].from < faults[j].from })
	for _, f := range faults {
		if begin, end := max(f.from, from), min(f.to, to); begin < end {
			total, from = total+end.Since(begin), end
		}
	}
	return total
}

// down reports whether one fault covers the whole of a span.
func (n *node) down(from, to record.Time) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool { return f.from <= from && to <= f.to })
}

func (h *history) added(load string) bool {
	return slices.ContainsFunc(h.of[record.Added], func(e *record.Event) bool { return e.Op == load })
}

func (h *history) servers() []*node {
	return slices.Concat(h.byRole[record.Replica], h.byRole[record.Signer])
}

func (h *history) allMachines() []*node {
	return slices.Concat(h.byRole[record.Resident], h.byRole[record.Guest])
}
