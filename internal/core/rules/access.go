package rules

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A Machine is all that rules read of a machine.
type Machine struct {
	Tags  roster.Tags
	Depot string
}

func (m Machine) folded() Machine { return Machine{m.Tags, trust.FoldName(m.Depot)} }

func (s *Selector) takesTags(tags roster.Tags) bool {
	return len(s.Tags) == 0 || slices.ContainsFunc(s.Tags, tags.Contains)
}

// picksCallee, picksCaller and the joins methods take folded machines.
func (s *Selector) picksCallee(m Machine) bool {
	return s.takesTags(m.Tags) && (len(s.Depots) == 0 || slices.Contains(s.Depots, m.Depot))
}

func (s *Selector) picksCaller(m Machine) bool { return m.Tags != "" && s.picksCallee(m) }

func (r *Rule) joins(caller, callee Machine) bool {
	return r.From.picksCaller(caller) && r.To.picksCallee(callee) && (!r.SameDepot || caller.Depot == callee.Depot)
}

func (t *Test) joins(caller, callee Machine) bool {
	return t.From.picksCaller(caller) && t.To.picksCallee(callee)
}

// Joining returns the rules that let a caller call some port of a callee, unless a test denies it.
func (s *Set) Joining(caller, callee Machine) (joining []*Rule) {
	caller, callee = caller.folded(), callee.folded()
	for i := range s.Rules {
		if r := &s.Rules[i]; r.joins(caller, callee) {
			joining = append(joining, r)
		}
	}
	return joining
}

func portsOf(rules []*Rule) Ports {
	var spans []span
	for _, r := range rules {
		spans = append(spans, r.Ports...)
	}
	return merge(spans)
}

// Denied returns the ports of a callee that the tests deny to a caller.
func (s *Set) Denied(caller, callee Machine) Ports {
	caller, callee = caller.folded(), callee.folded()
	var spans []span
	for i := range s.Tests {
		if t := &s.Tests[i]; t.joins(caller, callee) {
			spans = append(spans, t.Deny...)
		}
	}
	return merge(spans)
}

// Between returns the ports of a callee that a caller may call. In the Report mode, it returns what enforcing would allow.
func (s *Set) Between(caller, callee Machine) Ports {
	if s.Mode == Open {
		return Everything()
	}
	return portsOf(s.Joining(caller, callee)).Without(s.Denied(caller, callee))
}

// Isolates reports whether no rule selects a machine, as a caller or as a callee.
func (s *Set) Isolates(m Machine) bool {
	m = m.folded()
	return s.Mode != Open && !slices.ContainsFunc(s.Rules, func(r Rule) bool { return r.From.picksCaller(m) || r.To.picksCallee(m) })
}

// ReadsDepotOf reports whether the access of a machine with some tags can depend on its depot.
func (s *Set) ReadsDepotOf(tags roster.Tags) bool {
	reads := func(from, to *Selector, sameDepot bool) bool {
		return tags != "" && from.takesTags(tags) && (sameDepot || len(from.Depots) > 0) || to.takesTags(tags) && (sameDepot || len(to.Depots) > 0)
	}
	return slices.ContainsFunc(s.Rules, func(r Rule) bool { return reads(&r.From, &r.To, r.SameDepot) }) ||
		slices.ContainsFunc(s.Tests, func(t Test) bool { return len(t.Deny) > 0 && reads(&t.From, &t.To, false) })
}

// narrowed returns a Set with some of the rules and tests.
func (s *Set) narrowed(keep func(from, to *Selector) bool) *Set {
	part := &Set{Tags: s.Tags, Mode: s.Mode}
	for i := range s.Rules {
		if r := &s.Rules[i]; keep(&r.From, &r.To) {
			part.Rules = append(part.Rules, *r)
		}
	}
	for i := range s.Tests {
		if t := &s.Tests[i]; keep(&t.From, &t.To) {
			part.Tests = append(part.Tests, *t)
		}
	}
	return part
}

// Access is what the rules allow between a machine and one peer. A nil Access allows every packet. It never changes.
type Access struct {
	// Out is the peer's ports that the machine may call, and In is the machine's ports that the peer may call.
	Out, In Ports
	// ReportOnly lets all other traffic pass too.
	ReportOnly bool

	outRules, inRules []*Rule
}

// Access is nil in the Open mode.
func (s *Set) Access(own, peer Machine) *Access {
	if s.Mode == Open {
		return nil
	}
	a := &Access{ReportOnly: s.Mode == Report, outRules: s.Joining(own, peer), inRules: s.Joining(peer, own)}
	a.Out, a.In = portsOf(a.outRules).Without(s.Denied(own, peer)), portsOf(a.inRules).Without(s.Denied(peer, own))
	return a
}

// RuleOut names the first rule that lets the machine call a port of the peer. It is empty if the call is not allowed.
func (a *Access) RuleOut(protocol Protocol, port uint16) string {
	return firstAllowing(a.outRules, a.Out, protocol, port)
}

// RuleIn is RuleOut for a call from the peer.
func (a *Access) RuleIn(protocol Protocol, port uint16) string {
	return firstAllowing(a.inRules, a.In, protocol, port)
}

func firstAllowing(rules []*Rule, allowed Ports, protocol Protocol, port uint16) string {
	for _, r := range rules {
		if r.Ports.Has(protocol, port) && allowed.Has(protocol, port) {
			return r.Name
		}
	}
	return ""
}

// Equal reports whether two values allow the same, by the same rules. Either may be nil.
func (a *Access) Equal(b *Access) bool {
	alike := func(r, other *Rule) bool { return r.Name == other.Name && slices.Equal(r.Ports, other.Ports) }
	return a == b || a != nil && b != nil && a.ReportOnly == b.ReportOnly && slices.Equal(a.Out, b.Out) && slices.Equal(a.In, b.In) &&
		slices.EqualFunc(a.outRules, b.outRules, alike) && slices.EqualFunc(a.inRules, b.inRules, alike)
}
