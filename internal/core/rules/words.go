package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Words says what a rule allows, as in `scanner to call wms on tcp:443 ("picking")`.
func (r *Rule) Words(s *trust.Settings) string {
	words := r.From.words(s) + " to call " + r.To.words(s)
	if r.SameDepot {
		words += " within its own depot"
	}
	words += " on " + r.Ports.String()
	if r.Name != "" {
		words += fmt.Sprintf(" (%q)", r.Name)
	}
	return words
}

func (s *Selector) words(settings *trust.Settings) string {
	words := strings.Join(s.names(settings), " or ")
	if len(s.Tags) == 0 {
		words = "ANY TAGGED MACHINE"
	}
	for i, depot := range s.Depots {
		words += []string{" in ", " or "}[min(i, 1)] + strconv.Quote(depot)
	}
	return words
}

// Describe says every difference between the rules of two settings. It says something whenever their bytes differ.
func Describe(old, next *trust.Settings) (lines []string) {
	if old.AbridgedRules() == next.AbridgedRules() {
		return nil
	}
	before, unknown := Of(old)
	after, err := Of(next)
	if err != nil {
		return []string{"Enforce access rules that this release cannot read. Its machines REFUSE ALL TRAFFIC."}
	}
	if before == nil {
		lines = append(lines, "BEGIN TO ENFORCE access rules: all traffic that they do not allow is refused, and machines without tags are cut off. This cannot be undone.")
	} else if unknown != nil {
		lines = append(lines, "REMOVE EVERY ACCESS RULE that is not listed here.")
	}
	was, now := before.words(old), after.words(next)
	lines = slices.Concat(lines, onlyIn(was, now, "Remove the rule that allows "), onlyIn(now, was, "Allow "))
	if len(now) == 0 {
		return append(lines, "Leave no rule, so that ALL TRAFFIC IS REFUSED.")
	} else if len(lines) == 0 {
		return []string{"List the same access rules in another way."}
	}
	return lines
}

func (s *Set) all() []Rule {
	if s == nil {
		return nil
	}
	return s.Rules
}

func (s *Set) words(settings *trust.Settings) (words []string) {
	for _, r := range s.all() {
		words = append(words, r.Words(settings))
	}
	return words
}

// depots returns those that any rule names, sorted.
func (s *Set) depots() (named []string) {
	for _, r := range s.all() {
		named = append(append(named, r.From.Depots...), r.To.Depots...)
	}
	return sortedSet(named)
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

// A Member is a machine before and after a change.
type Member struct {
	Before, After roster.Tags
	Depot         string
}

// A Loss is access that a change takes away. The machines are named by the tags that they had before it.
type Loss struct {
	From, To         roster.Tags
	Callers, Callees int
	Ports            Ports
}

// Words says a loss in a sentence.
func (l *Loss) Words(s *trust.Settings) string {
	machines := func(count int, tags roster.Tags) string {
		words := fmt.Sprintf("%d machines", count)
		if count == 1 {
			words = "1 machine"
		}
		if tags == "" {
			return words + " without tags"
		}
		return words + " tagged " + strings.Join(s.TagNames(tags), " and ")
	}
	return fmt.Sprintf("%s can no longer call %s on %v.", machines(l.Callers, l.From), machines(l.Callees, l.To), l.Ports)
}

// A class is the members that rules can tell apart only by whether two share a depot.
// Its own Depot is empty if no rule names theirs.
type class struct {
	Member
	byDepot map[string]int
	size    int
}

// maxComparisons keeps Losses to a few seconds.
const maxComparisons = 100_000_000

// Losses returns all that a fleet loses by a change, the largest first. The fleet counts the machines that are alike.
// It reports false if there are too many classes of machines and rules to compare.
func Losses(before, after *Set, fleet map[Member]int) (_ []Loss, counted bool) {
	classes := classify(fleet, append(before.depots(), after.depots()...))
	losses, comparisons := lossTable{}, 0
	for _, from := range classes {
		was, now := before.from(Machine{from.Before, from.Depot}), after.from(Machine{from.After, from.Depot})
		perPair := 40 + 10*len(from.byDepot) // what a pair costs without any rule, in comparisons
		comparisons += len(classes) * (perPair + len(was.all()) + len(now.all()))
		if comparisons > maxComparisons {
			return nil, false
		}
		for _, to := range classes {
			for _, together := range []bool{true, false} {
				if together && from.Depot != to.Depot {
					continue
				}
				here, there := cmp.Or(from.Depot, oneDepot), cmp.Or(to.Depot, anotherDepot)
				if together {
					there = here
				}
				lost := was.Between(Machine{from.Before, here}, Machine{to.Before, there}).Without(now.Between(Machine{from.After, here}, Machine{to.After, there}))
				losses.add(from, to, together, lost)
			}
		}
	}
	return losses.sorted(), true
}

func classify(fleet map[Member]int, named []string) map[Member]*class {
	classes := map[Member]*class{}
	for m, count := range fleet {
		depot := trust.FoldName(m.Depot)
		m.Depot = depot
		if !slices.Contains(named, depot) {
			m.Depot = ""
		}
		if classes[m] == nil {
			classes[m] = &class{Member: m, byDepot: map[string]int{}}
		}
		classes[m].byDepot[depot] += count
		classes[m].size += count
	}
	return classes
}

// from returns the rules that select a folded machine as a caller.
func (s *Set) from(caller Machine) *Set {
	if s == nil {
		return nil
	}
	return &Set{slices.DeleteFunc(slices.Clone(s.Rules), func(r Rule) bool { return !r.From.selects(caller) })}
}

type lossKey struct {
	from, to roster.Tags
	ports    string
}

// lossEnds are the machines at the two ends of a loss, counted as in a fleet.
type lossEnds struct {
	ports            Ports
	callers, callees map[Member]int
}

type lossTable map[lossKey]lossEnds

// add notes a loss between those machines of two classes that share a depot, or that do not.
func (t lossTable) add(from, to *class, together bool, lost Ports) {
	if len(lost) == 0 {
		return
	}
	key := lossKey{from.Before, to.Before, lost.String()}
	if t[key].ports == nil {
		t[key] = lossEnds{lost, map[Member]int{}, map[Member]int{}}
	}
	from.facing(to, together, t[key].callers)
	to.facing(from, together, t[key].callees)
}

// facing adds the machines for which another class has a machine in the same depot, or in another.
func (c *class) facing(other *class, together bool, into map[Member]int) {
	for depot, count := range c.byDepot {
		partners := other.size - other.byDepot[depot]
		if together && c == other {
			partners = count - 1
		} else if together {
			partners = other.byDepot[depot]
		}
		if partners > 0 {
			into[Member{c.Before, c.After, depot}] = count
		}
	}
}

func (t lossTable) sorted() (losses []Loss) {
	total := func(machines map[Member]int) (sum int) {
		for count := range maps.Values(machines) {
			sum += count
		}
		return sum
	}
	for key, ends := range t {
		if len(ends.callers) > 0 {
			losses = append(losses, Loss{key.from, key.to, total(ends.callers), total(ends.callees), ends.ports})
		}
	}
	slices.SortFunc(losses, func(a, b Loss) int {
		if order := cmp.Or(b.Callers-a.Callers, b.Callees-a.Callees, cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)); order != 0 {
			return order
		}
		return cmp.Compare(a.Ports.String(), b.Ports.String())
	})
	return losses
}
