// Package rules says which machines may call which, and on what ports. It is pure.
//
// People write a [File]. [File.Apply] compiles it into a network's settings, which approvers sign and every
// checkpoint carries. So a machine that has verified a head has that head's rules, and fetches nothing more.
//
// A rule only ever allows, so the order of rules decides nothing. A machine asks [Set.Between] once for each peer,
// and its packet filter then reads only the resulting [Ports]. The number of rules therefore adds nothing to a packet's cost.
//
//	rules.go    the signed form, and what it allows
//	ports.go    sets of protocols and ports
//	file.go     reading and printing the file
//	compile.go  from the file to the settings, with the file's tests
//	words.go    a change in words, and whom it affects
package rules

import (
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A Set is a network's rules. A nil Set stands for a network that has never had any, and allows everything.
// A Set without rules allows nothing.
type Set struct{ Rules []Rule }

// A Rule lets the machines that From selects call those that To selects. Answers need no rule.
type Rule struct {
	// Name may be empty.
	Name     string
	From, To Selector
	// SameDepot narrows the rule to callees in the caller's own depot.
	SameDepot bool
	Ports     Ports
}

// A Selector picks machines by tag. It never picks a machine that has no tags.
type Selector struct {
	// Tags is empty for any tag.
	Tags []trust.TagID
	// Depots are folded names. If there are any, the machine must be in one.
	Depots []string
}

// A Machine is all that rules read of a machine.
type Machine struct {
	Tags  roster.Tags
	Depot string
}

// Code implements codec.Value.
func (s *Set) Code(c *codec.Coder) { codec.List(c, &s.Rules, trust.MaxAccessRules) }

// Code implements codec.Value.
func (r *Rule) Code(c *codec.Coder) {
	c.String(&r.Name, trust.MaxName)
	r.From.Code(c)
	r.To.Code(c)
	c.Bool(&r.SameDepot)
	r.Ports.Code(c)
	if r.Name != "" && trust.CheckName(r.Name) != nil || len(r.Ports) == 0 {
		c.Reject("a rule with a bad name, or without ports")
	}
}

// Code implements codec.Value.
func (s *Selector) Code(c *codec.Coder) {
	codec.ListOf(c, &s.Tags, trust.MaxTags, codec.Uint)
	codec.ListOf(c, &s.Depots, trust.MaxAccessRules, func(c *codec.Coder, depot *string) {
		c.String(depot, trust.MaxName)
		if trust.CheckName(*depot) != nil || trust.FoldName(*depot) != *depot {
			c.Reject("a rule with a bad depot")
		}
	})
}

// Encode returns the form that trust.Settings holds. It is never empty.
func (s *Set) Encode() string { return string(codec.Encode(s)) }

// Of returns the rules of some settings. With an error it returns a Set that allows nothing.
// No signer approves such settings.
func Of(settings *trust.Settings) (*Set, error) {
	if settings.AccessRules == "" {
		return nil, nil
	}
	s := new(Set)
	if err := codec.Decode([]byte(settings.AccessRules), s); err != nil {
		return new(Set), fmt.Errorf("%w: the access rules: %w", trust.ErrBadSettings, err)
	}
	unknown := func(tag trust.TagID) bool { return int(tag) >= len(settings.Tags) }
	for _, r := range s.Rules {
		if slices.ContainsFunc(r.From.Tags, unknown) || slices.ContainsFunc(r.To.Tags, unknown) {
			return new(Set), fmt.Errorf("%w: an access rule names a tag that does not exist", trust.ErrBadSettings)
		}
	}
	return s, nil
}

func (m Machine) folded() Machine { return Machine{m.Tags, trust.FoldName(m.Depot)} }

func (s *Selector) selects(m Machine) bool {
	has := func(tag trust.TagID) bool { return m.Tags.Has(uint16(tag)) }
	return m.Tags != "" && (len(s.Tags) == 0 || slices.ContainsFunc(s.Tags, has)) && (len(s.Depots) == 0 || slices.Contains(s.Depots, m.Depot))
}

// joins takes folded machines.
func (r *Rule) joins(caller, callee Machine) bool {
	return r.From.selects(caller) && r.To.selects(callee) && (!r.SameDepot || caller.Depot == callee.Depot)
}

// Between returns the ports of a callee that a caller may call.
func (s *Set) Between(caller, callee Machine) Ports {
	if s == nil {
		return Everything()
	}
	caller, callee = caller.folded(), callee.folded()
	var spans []span
	for i := range s.Rules {
		if r := &s.Rules[i]; r.joins(caller, callee) {
			spans = append(spans, r.Ports...)
		}
	}
	return merge(spans)
}

// Allowing returns the index of the first rule that lets a caller call any of some ports of a callee, or -1.
func (s *Set) Allowing(caller, callee Machine, ports Ports) int {
	if s == nil {
		return -1
	}
	caller, callee = caller.folded(), callee.folded()
	return slices.IndexFunc(s.Rules, func(r Rule) bool { return r.joins(caller, callee) && len(r.Ports.Within(ports)) > 0 })
}

// Access is what the rules allow between a machine and one peer. A nil Access allows every packet. It never changes.
type Access struct {
	// Out is the peer's ports that the machine may call, and In is the machine's ports that the peer may call.
	Out, In Ports
}

// Access is nil for a nil Set.
func (s *Set) Access(own, peer Machine) *Access {
	if s == nil {
		return nil
	}
	return &Access{Out: s.Between(own, peer), In: s.Between(peer, own)}
}

// Equal reports whether two values say the same. Either may be nil.
func (a *Access) Equal(b *Access) bool {
	return a == b || a != nil && b != nil && slices.Equal(a.Out, b.Out) && slices.Equal(a.In, b.In)
}
