package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/roster"
)

// These stand for two depots that no rule names. No real name has a space at its end.
const oneDepot, anotherDepot = "one depot ", "another depot "

// maxTrials keeps the tests of a Set to about a second.
const maxTrials = 50_000_000

// A Failure is a test that does not hold.
type Failure struct {
	// Test is an index into the Set's tests.
	Test int
	// Caller and Callee are the tags for which it fails.
	Caller, Callee roster.Tags
	words          string
}

func (f *Failure) Error() string { return f.words }

// Check runs the tests on the sets of tags that the rules name, and on those that machines hold. It returns a *Failure or nil.
// A test must hold in every depot that it leaves open, so moving a machine breaks none.
// If there are fresh sets of tags, it tries only the pairs that have one of those.
func (s *Set) Check(held []roster.Tags, fresh ...roster.Tags) error {
	kinds, trials := sortedSet(slices.Concat(s.namedTags(), held, fresh, []roster.Tags{""})), 0
	fresh = sortedSet(fresh)
	wanted := func(tags roster.Tags) bool {
		_, isFresh := slices.BinarySearch(fresh, tags)
		return isFresh || len(fresh) == 0
	}
	slices.SortStableFunc(kinds, func(a, b roster.Tags) int { return len(a) - len(b) }) // so that a failure names the fewest tags
	for i := range s.Tests {
		if failure := s.run(&s.Tests[i], kinds, wanted, &trials); failure != nil {
			failure.Test = i
			return failure
		}
	}
	return nil
}

func (s *Set) run(t *Test, kinds []roster.Tags, wanted func(roster.Tags) bool, trials *int) *Failure {
	rulesAlone := &Set{Tags: s.Tags, Mode: s.Mode, Rules: s.Rules}
	for _, from := range kinds {
		if from == "" || !t.From.takesTags(from) {
			continue
		}
		ofCaller := rulesAlone.narrowed(func(caller, _ *Selector) bool { return caller.takesTags(from) })
		*trials += len(s.Rules) + len(kinds)
		for _, to := range kinds {
			if !t.To.takesTags(to) || !wanted(from) && !wanted(to) {
				continue
			}
			*trials += len(ofCaller.Rules)
			if words := ofCaller.ofCallees(to).try(t, from, to, trials); *trials > maxTrials {
				return &Failure{words: `the tests cover too many tags and depots: narrow some, as with "from_depot" or "to_depot"`}
			} else if words != "" {
				return &Failure{Caller: from, Callee: to, words: words}
			}
		}
	}
	return nil
}

// depotsToTry returns the depot that a test gives for one end, or else every depot that could make a difference, besides some.
func (s *Set) depotsToTry(end Selector, others ...string) []string {
	if len(end.Depots) > 0 {
		return end.Depots
	}
	return slices.Concat([]string{oneDepot, anotherDepot}, others, s.Depots())
}

// try says how a test fails for two sets of tags, if it does. A caller in one depot tries only the depots of its own rules.
func (s *Set) try(t *Test, from, to roster.Tags, trials *int) string {
	caller, callee := Machine{Tags: from}, Machine{Tags: to}
	for _, caller.Depot = range s.depotsToTry(t.From, t.To.Depots...) {
		own := s.ofCaller(caller)
		toDepots := own.depotsToTry(t.To, caller.Depot)
		if *trials += len(s.Rules) + len(toDepots)*(len(own.Rules)+4); *trials > maxTrials {
			break
		}
		for _, callee.Depot = range toDepots {
			joining := own.Joining(caller, callee)
			if missing := t.Allow.Without(portsOf(joining)); len(missing) > 0 {
				return fmt.Sprintf("no rule lets %s call %s on %v", s.place(caller), s.place(callee), missing)
			}
			for _, r := range joining {
				if open := t.Deny.Within(r.Ports); len(open) > 0 {
					return fmt.Sprintf("the rule %q lets %s call %s on %v, which the test denies", r.Name, s.place(caller), s.place(callee), open)
				}
			}
		}
	}
	return ""
}

func (s *Set) place(m Machine) string {
	tags := cmp.Or(strings.Join(s.TagNames(m.Tags), andTag), "a machine without tags")
	if m.Depot == oneDepot || m.Depot == anotherDepot {
		return tags + " in " + strings.TrimSpace(m.Depot)
	}
	return fmt.Sprintf("%s in %q", tags, m.Depot)
}
