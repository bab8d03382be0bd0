// Package rules says which machines may call which, and on what ports. It is pure.
//
// People write a [File]. [File.Compile] turns it into a [Set], which approvers sign and every machine verifies.
//
// A rule only ever allows, so the order of rules decides nothing. A [Test] is signed with the rules. What a test denies
// is refused whatever the rules allow, so no later change of a machine's tags can defeat the test.
//
// A machine asks [Set.Access] once for each peer, and its packet filter then reads only the resulting [Ports].
// The number of rules therefore adds nothing to a packet's cost.
//
//	rules.go    the signed form
//	access.go   what it allows
//	ports.go    sets of protocols and ports
//	file.go     reading the file
//	print.go    printing the file
//	compile.go  from the file to the signed form
//	tests.go    running the tests
//	words.go    a change in words
//	shifts.go   who gains and loses access by a change
//	preview.go  the same in words
package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// MaxEncoded is the size of the largest encoded Set, in bytes. A thousand rules with names of 40 letters fit.
const MaxEncoded = trust.MaxAccessRules

// A Mode says what machines do with traffic that the rules do not allow.
type Mode uint8

// The modes. A network that has left Open never returns to it.
const (
	// Open is the mode of a network that has never had rules. It may have tags.
	Open Mode = iota
	// Report lets the traffic pass, and counts it.
	Report
	// Enforce refuses the traffic.
	Enforce
)

var modeNames = [...]string{Open: "open", Report: "report", Enforce: "enforce"}

func (m Mode) String() string { return modeNames[m] }

// A Set is a network's tags, rules and tests. It never changes.
type Set struct {
	// Tags are those of the settings. They are no part of the encoding.
	Tags   []trust.Tag
	Mode   Mode
	Groups []Group
	Rules  []Rule
	Tests  []Test
}

// A Group records how the file named some granters, so that the file can be printed again. Only a tag's Granters confer any right.
type Group struct {
	Name    string
	Members []trust.SignerID
	Grants  []trust.TagID
}

// A Rule lets the machines that From selects call those that To selects. Answers need no rule.
type Rule struct {
	// Name is unique in its Set. The log of connections names a rule by it.
	Name     string
	From, To Selector
	// SameDepot narrows the rule to callees in the caller's own depot.
	SameDepot bool
	Ports     Ports
}

// A Test says what every machine that From selects may and may not call on every machine that To selects.
type Test struct {
	From, To    Selector
	Allow, Deny Ports
}

// A Selector picks machines. It never picks a caller that has no tags.
type Selector struct {
	// Tags are alternatives: the machine needs all the tags of one. If there is none, any machine will do.
	Tags []roster.Tags
	// Depots are folded names. If there are any, the machine must be in one.
	Depots []string
}

// Code implements codec.Value.
func (s *Set) Code(c *codec.Coder) {
	codec.Uint(c, &s.Mode)
	codec.List(c, &s.Groups, trust.MaxTags)
	codec.List(c, &s.Rules, MaxEncoded)
	codec.List(c, &s.Tests, MaxEncoded)
	if s.Mode > Enforce || s.Mode == Open && len(s.Rules)+len(s.Tests) > 0 {
		c.Reject("an unknown mode, or an open network with rules")
	}
}

// Code implements codec.Value.
func (g *Group) Code(c *codec.Coder) {
	c.String(&g.Name, trust.MaxName)
	codec.ListOf(c, &g.Members, trust.MaxActiveSigners, codec.Uint)
	codec.ListOf(c, &g.Grants, trust.MaxTags, codec.Uint)
	if !plainName.MatchString(g.Name) {
		c.Reject("a group with a bad name")
	}
}

// Code implements codec.Value.
func (r *Rule) Code(c *codec.Coder) {
	c.String(&r.Name, trust.MaxName)
	r.From.Code(c)
	r.To.Code(c)
	c.Bool(&r.SameDepot)
	r.Ports.Code(c)
	if trust.CheckName(r.Name) != nil || len(r.Ports) == 0 {
		c.Reject("a rule with a bad name, or without ports")
	}
}

// Code implements codec.Value.
func (t *Test) Code(c *codec.Coder) {
	for _, end := range []*Selector{&t.From, &t.To} {
		end.Code(c)
		if len(end.Tags) > 1 || len(end.Depots) > 1 {
			c.Reject("a test with alternatives")
		}
	}
	t.Allow.Code(c)
	t.Deny.Code(c)
}

// Code implements codec.Value.
func (s *Selector) Code(c *codec.Coder) {
	codec.ListOf(c, &s.Tags, MaxEncoded, codeTags)
	codec.ListOf(c, &s.Depots, MaxEncoded, func(c *codec.Coder, depot *string) {
		c.String(depot, trust.MaxName)
		if trust.CheckName(*depot) != nil || trust.FoldName(*depot) != *depot {
			c.Reject("a rule with a bad depot")
		}
	})
}

func codeTags(c *codec.Coder, tags *roster.Tags) {
	numbers := tags.Numbers()
	codec.ListOf(c, &numbers, trust.MaxMachineTags, codec.Uint)
	if len(numbers) == 0 || !slices.Equal(numbers, sortedSet(numbers)) || slices.Max(numbers) >= trust.MaxTags {
		c.Reject("a selector's tags are missing, or out of order or range")
	} else if c.Decoding() {
		*tags = roster.NewTags(numbers...)
	}
}

// Encode returns the form that approvers sign. It is empty if the Set has nothing but tags.
func (s *Set) Encode() []byte {
	if s.Mode == Open && len(s.Groups) == 0 {
		return nil
	}
	return codec.Encode(s)
}

// Decode returns the Set of a network with some tags. With an error it returns a Set that allows nothing.
// No signer approves such rules.
func Decode[Bytes ~string | ~[]byte](tags []trust.Tag, encoded Bytes) (*Set, error) {
	s := &Set{Tags: tags}
	if len(encoded) == 0 {
		return s, nil
	}
	if err := s.decode([]byte(encoded)); err != nil {
		return &Set{Tags: tags, Mode: Enforce}, fmt.Errorf("%w: the access rules: %w", trust.ErrBadSettings, err)
	}
	return s, nil
}

func (s *Set) decode(encoded []byte) error {
	if len(encoded) > MaxEncoded {
		return fmt.Errorf("they take over %d bytes", MaxEncoded)
	}
	if err := codec.Decode(encoded, s); err != nil {
		return err
	} else if s.Mode == Open && len(s.Groups) == 0 {
		return errors.New("they are empty")
	}
	for _, tags := range s.namedTags() {
		if int(slices.Max(tags.Numbers())) >= len(s.Tags) {
			return errors.New("they name a tag that does not exist")
		}
	}
	names := map[string]bool{}
	for _, r := range s.Rules {
		if names[r.Name] {
			return fmt.Errorf("two are called %q", r.Name)
		}
		names[r.Name] = true
	}
	return nil
}

// CheckSuccessor refuses a Set that may not follow s.
func (s *Set) CheckSuccessor(next *Set) error {
	if s.Mode != Open && next.Mode == Open {
		return fmt.Errorf(`%w: a network that has had access rules keeps them; to block nothing, set their "mode" to "report"`, trust.ErrBadSettings)
	}
	for _, tag := range next.Tags { // or one tag could read as several
		if !plainName.MatchString(tag.Name) {
			return fmt.Errorf("%w: no file could define the tag %q", trust.ErrBadSettings, tag.Name)
		}
	}
	return nil
}

// selectors returns those of all rules and tests.
func (s *Set) selectors() (all []Selector) {
	for _, r := range s.Rules {
		all = append(all, r.From, r.To)
	}
	for _, t := range s.Tests {
		all = append(all, t.From, t.To)
	}
	return all
}

// namedTags returns the sets of tags that any rule or test names, sorted.
func (s *Set) namedTags() (named []roster.Tags) {
	for _, selector := range s.selectors() {
		named = append(named, selector.Tags...)
	}
	return sortedSet(named)
}

// Depots returns the depots that any rule or test names, folded and sorted.
func (s *Set) Depots() (named []string) {
	for _, selector := range s.selectors() {
		named = append(named, selector.Depots...)
	}
	return sortedSet(named)
}

func sortedSet[T cmp.Ordered](list []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(list)))
}
