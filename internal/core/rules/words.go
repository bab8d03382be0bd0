package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/trust"
)

// RuleWords says what a rule allows, as in `scanner to call wms on tcp:443 ("picking")`.
func (s *Set) RuleWords(r *Rule) string {
	words := s.pairWords(r.From, r.To)
	if r.SameDepot {
		words += " within its own depot"
	}
	if words += fmt.Sprintf(" on %v", r.Ports); r.Name == "" {
		return words
	}
	return fmt.Sprintf("%s (%q)", words, r.Name)
}

// TestWords says what a test holds, as in `allows scanner to call wms on tcp:443, and forbids it on tcp:22`.
func (s *Set) TestWords(t *Test) string {
	pair := s.pairWords(t.From, t.To)
	switch {
	case len(t.Deny) == 0:
		return fmt.Sprintf("expects %s on %v", pair, t.Allow)
	case len(t.Allow) == 0:
		return fmt.Sprintf("forbids %s on %v", pair, t.Deny)
	}
	return fmt.Sprintf("expects %s on %v, and forbids it on %v", pair, t.Allow, t.Deny)
}

func (s *Set) pairWords(from, to Selector) string {
	return s.selectorWords(from, "ANY TAGGED MACHINE") + " to call " + s.selectorWords(to, "ANY MACHINE")
}

func (s *Set) selectorWords(selector Selector, forAny string) string {
	words := strings.Join(s.choices(selector), " or ")
	if len(selector.Tags) == 0 {
		words = forAny
	}
	for i, depot := range selector.Depots {
		words += []string{" in ", " or "}[min(i, 1)] + strconv.Quote(depot)
	}
	return words
}

// Describe says every difference between two Sets. It says something whenever their versions differ.
func Describe(old, next *Set, authority *trust.Authority) []string {
	if old.Version() == next.Version() {
		return nil
	}
	wasRules, wasTests := old.words()
	nowRules, nowTests := next.words()
	lines := slices.Concat(describeMode(old.Mode, next.Mode), describeTags(old.Tags, next.Tags, authority),
		onlyIn(wasRules, nowRules, "Remove the rule that allows "), onlyIn(nowRules, wasRules, "Allow "),
		onlyIn(wasTests, nowTests, "Remove the test that "), onlyIn(nowTests, wasTests, "Add a test that "))
	if next.Mode == Enforce && len(next.Rules) == 0 {
		return append(lines, "Leave no rule, so that ALL TRAFFIC IS REFUSED.")
	} else if len(lines) == 0 {
		return []string{"List the same access rules and granters in another way."}
	}
	return lines
}

func describeMode(old, next Mode) []string {
	switch {
	case old == next:
		return nil
	case next == Enforce:
		return []string{"BEGIN TO ENFORCE the access rules: all traffic that they do not allow is refused, and a machine without tags can call nothing."}
	case old == Enforce:
		return []string{"STOP ENFORCING the access rules: EVERY MACHINE CAN CALL EVERY OTHER on every port."}
	}
	return []string{"Begin to report the traffic that the access rules do not allow. Nothing is blocked."}
}

func describeTags(old, next []trust.Tag, authority *trust.Authority) (lines []string) {
	granters := func(tag trust.Tag) string {
		names := SignerNames(authority, tag.Granters)
		for _, id := range tag.Granters {
			if int(id) >= len(authority.Signers) {
				names = append(names, fmt.Sprintf("THE FUTURE SIGNER NUMBER %d", id))
			}
		}
		return cmp.Or(strings.Join(names, ", "), "approvals only")
	}
	for id, tag := range next {
		if id >= len(old) {
			lines = append(lines, fmt.Sprintf("Define the tag %s, granted by %s.", tag.Name, granters(tag)))
		} else if granters(tag) != granters(old[id]) {
			lines = append(lines, fmt.Sprintf("Have the tag %s granted by %s, instead of %s.", tag.Name, granters(tag), granters(old[id])))
		}
	}
	return lines
}

func (s *Set) words() (rules, tests []string) {
	for i := range s.Rules {
		rules = append(rules, s.RuleWords(&s.Rules[i]))
	}
	for i := range s.Tests {
		tests = append(tests, s.TestWords(&s.Tests[i]))
	}
	return rules, tests
}

func onlyIn(list, other []string, prefix string) (lines []string) {
	other = sortedSet(other)
	for _, words := range list {
		if _, shared := slices.BinarySearch(other, words); !shared {
			lines = append(lines, prefix+words+".")
		}
	}
	return lines
}
