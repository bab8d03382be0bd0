package check

import (
	"math"
	"slices"
	"strings"
	"time"

	"meshlock/e2e/promises/record"
)

// forever is a height that no log reaches.
const forever = uint64(math.MaxUint64)

// A machine is what the log says of one admission.
type machine struct {
	voucher int
	backers []int
	meshIP  string
	// until and idle are its term.
	until record.Time
	idle  time.Duration
	// keys is indexed by generation. Heights of 0 mean never. The first key of a reinstated machine is empty.
	keys []key
	gone uint64
	// end is the update by which it went.
	end         record.Update
	suspensions []heights
	// next is its admission by a reinstatement.
	next *machine
}

type key struct {
	key    string
	height uint64
}

// heights go from one up to, but without, another.
type heights struct{ from, to uint64 }

func (m *machine) admitted() uint64 { return m.keys[0].height }

// lives lists the admissions from this one on. The machine may be nil.
func (m *machine) lives() (lives []*machine) {
	for ; m != nil; m = m.next {
		lives = append(lives, m)
	}
	return lives
}

// lifeAt returns the latest admission by a height, or else the first. The machine may be nil.
func (m *machine) lifeAt(height uint64) *machine {
	for m != nil && m.next != nil && m.next.admitted() <= height {
		m = m.next
	}
	return m
}

func (m *machine) suspendedAt(height uint64) bool {
	return slices.ContainsFunc(m.suspensions, func(s heights) bool { return s.from <= height && height < s.to })
}

// inside returns the heights at which an admission had a key, and was neither suspended nor gone.
func (m *machine) inside() (spans []heights) {
	from, end := m.admitted(), forever
	if m.keys[0].key == "" {
		if len(m.keys) == 1 {
			return nil
		}
		from = m.keys[1].height
	}
	if m.gone != 0 {
		end = m.gone
	}
	for _, s := range append(slices.Clone(m.suspensions), heights{end, forever}) {
		if to := min(s.from, end); from < to {
			spans = append(spans, heights{from, to})
		}
		from = max(from, s.to)
	}
	return spans
}

func (h *history) apply(u record.Update, height uint64) {
	for _, effect := range u.Effects {
		m := h.machines[effect.Machine].lifeAt(forever)
		switch {
		case m == nil && u.Kind == "admit":
			h.machines[effect.Machine] = &machine{voucher: u.Signer, backers: effect.Backers, meshIP: effect.MeshIP, until: effect.Until, idle: effect.Idle, keys: []key{{effect.NodeKey, height}}}
		case m != nil && m.gone != 0 && u.Kind == record.Reinstate:
			m.next = &machine{voucher: -1, meshIP: effect.MeshIP, keys: []key{{"", height}}} // no workload removes a signer that reinstates
		case m == nil || m.gone != 0: // once reports it
		case u.Kind == record.Rotate:
			m.keys = append(m.keys, key{effect.NodeKey, height})
		case u.Kind == record.Revoke || u.Kind == record.Leave:
			m.gone, m.end = height, u
		case u.Kind == record.Suspend && !m.suspendedAt(height):
			m.suspensions = append(m.suspensions, heights{height, forever})
		case u.Kind == record.Resume && m.suspendedAt(height):
			m.suspensions[len(m.suspensions)-1].to = height
		}
	}
}

func (m *machine) cutOffBy(a *record.Authority) bool {
	joinedAfter := func(signer int) bool {
		cutOff, removed := a.CutOffs[signer]
		return removed && m.admitted() > cutOff
	}
	return joinedAfter(m.voucher) || slices.ContainsFunc(m.backers, func(id int) bool { return slices.Contains(a.Stolen, id) && joinedAfter(id) })
}

// trusted reports whether a machine passes the gate at any height from one on. A later block that lets it back in counts
// only if it had been built by a time. No workload re-vouches, so a machine that is cut off stays so.
func (h *history) trusted(name string, from uint64, by record.Time) bool {
	name, isCopy := strings.CutSuffix(name, record.OldCopy)
	first := h.machines[name]
	if isCopy && first != nil && len(first.keys) > 1 && first.keys[1].height <= from {
		return false
	}
	for _, m := range first.lives() {
		if m.cutOffBy(h.authorityAt(from)) {
			continue
		}
		for _, span := range m.inside() {
			if from < span.to && (span.from <= max(from, first.admitted()) || h.log[span.from].Time <= by.Add(h.skew)) {
				return true
			}
		}
	}
	return false
}

// affects reports whether an update is of a kind, and has an effect on a machine.
func affects(u record.Update, kind, name string) bool {
	return u.Kind == kind && slices.ContainsFunc(u.Effects, func(e record.Effect) bool { return e.Machine == name })
}

// eachUpdate visits the log in order.
func (h *history) eachUpdate(visit func(height uint64, u record.Update)) {
	for height, block := range h.log {
		for _, u := range block.Updates {
			visit(uint64(height), u)
		}
	}
}

// asked is the rule that nothing happens to a machine unless somebody had asked for it. Ends have their own checks.
func (h *history) asked(r *Result) {
	firsts := h.firstCalls()
	h.eachUpdate(func(height uint64, u record.Update) {
		if !slices.Contains([]string{record.Revoke, record.Leave, record.Suspend, record.Resume, record.Reinstate}, u.Kind) || u.Cause != "" && h.added(record.Ends) {
			return
		}
		for _, effect := range u.Effects {
			at, called := firsts[[2]string{u.Kind, effect.Machine}]
			r.expect(called && at <= h.builtBy(height), "the log has a %s of %s at height %d, which nobody had asked for", u.Kind, effect.Machine, height)
		}
	})
}

// addresses is the rule that a machine keeps its mesh address through all its lives, and that no other is given it.
func (h *history) addresses(r *Result) {
	owners := map[string]string{}
	for name, first := range h.machines {
		for _, m := range first.lives() {
			other := owners[m.meshIP]
			r.expect(m.meshIP == first.meshIP && (other == "" || other == name), "%s was admitted at %s and has %s, which %q has too", name, first.meshIP, m.meshIP, other)
			owners[m.meshIP] = name
		}
	}
	for _, e := range h.of[record.Status] {
		if m := h.machines[e.Node]; m != nil && e.Member {
			r.expect(e.MeshIP == m.meshIP, "%s showed the address %s at %s, and the log has %s", e.Node, e.MeshIP, e.At, m.meshIP)
		}
	}
}

// standing is the rule that a machine calls itself a member only if its stored head lets it in, or a later one that it may have.
func (h *history) standing(r *Result) {
	for _, e := range h.of[record.Status] {
		if m := h.machines[e.Node].lifeAt(e.Admitted); m != nil && (m.gone != 0 && m.gone <= e.Height || m.suspendedAt(e.Height)) {
			r.expect(!e.Member || h.trusted(e.Node, e.Height, e.At), "%s called itself a member at %s, at height %d, which shuts it out", e.Node, e.At, e.Height)
		}
	}
}
