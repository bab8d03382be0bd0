package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meshlock/internal/core/roster"
)

// maxPreviewed is how many losses, and how many gains, approvers are shown by each measure of size.
const maxPreviewed = 25

const namesPerParty = 3

// Preview says in sentences which machines gain and lose access by a change of the rules, or of their tags and depots.
func Preview(before, after *Set, fleet []Member) []string {
	var lines []string
	switch {
	case after.Mode == Open:
		return []string{"The network has no access rules, so no machine gains or loses access."}
	case after.Mode == Enforce && before.Mode == Report:
		before = &Set{Tags: before.Tags}
	case after.Mode == Report && before.Mode == Enforce:
		lines = []string{"EVERY MACHINE GAINS ACCESS to every other, since the rules only report. Once they are enforced again:"}
	case after.Mode == Report && before.Mode == Report:
		lines = []string{"No machine gains or loses access, since the rules only report. In what they would allow:"}
	case after.Mode == Report:
		lines = []string{"No machine gains or loses access, since the rules only report. Once they are enforced:"}
	}
	lines = append(lines, isolated(before, after, fleet)...)
	shifts, counted := Shifts(before, after, fleet, namesPerParty)
	if !counted {
		return append(lines, "There are too many kinds of machines and rules to count who gains and loses access. Make the change in smaller steps to see that.")
	}
	losses := slices.DeleteFunc(slices.Clone(shifts), func(s Shift) bool { return s.Gain })
	return slices.Concat(lines, after.listShifts(losses, "lose"), after.listShifts(shifts[len(losses):], "gain"))
}

// isolated names the machines that some rule selected, and that none does any more.
func isolated(before, after *Set, fleet []Member) []string {
	var party Party
	verdicts := map[[2]Machine]bool{}
	for _, m := range fleet {
		key := [2]Machine{m.Before, m.After}
		if _, known := verdicts[key]; !known {
			verdicts[key] = after.Isolates(m.After) && !before.Isolates(m.Before)
		}
		if verdicts[key] {
			party.Count++
			party.name(namesPerParty, m.Name)
		}
	}
	if party.Count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("NO RULE SELECTS %s %s, which can then neither call nor be called.", party.count(), party.names())}
}

func (s *Set) listShifts(shifts []Shift, verb string) (lines []string) {
	if len(shifts) == 0 {
		return []string{fmt.Sprintf("No machine %ss access.", verb)}
	}
	widest := slices.SortedFunc(slices.Values(shifts), func(a, b Shift) int { return cmp.Compare(b.reach(), a.reach()) })
	for i, shift := range shifts {
		if i >= maxPreviewed && shift.reach() <= widest[maxPreviewed].reach() {
			continue
		}
		can, ports := "can no longer", shift.Ports.Negated()
		if shift.Gain {
			can, ports = "can now", shift.Ports.String()
		}
		lines = append(lines, fmt.Sprintf("%s %s call %s%v on %s.", s.partyWords(shift.Callers), can, s.partyWords(shift.Callees), shift.Place, ports))
	}
	if more := len(shifts) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("%d more groups of machines %s access too. They are not among the largest, by pairs of machines or by ports.", more, verb))
	}
	return lines
}

func (s *Set) partyWords(p Party) string {
	tagged := func(tags roster.Tags) string {
		if tags == "" {
			return "without tags"
		}
		return "tagged " + strings.Join(s.TagNames(tags), andTag)
	}
	words := tagged(p.Before)
	if p.After != p.Before {
		words = "newly " + tagged(p.After)
	}
	return fmt.Sprintf("%s %s %s", p.count(), words, p.names())
}

func (p Party) count() string {
	if p.Count == 1 {
		return "1 machine"
	}
	return fmt.Sprintf("%d machines", p.Count)
}

func (p Party) names() string {
	quoted := make([]string, len(p.Names))
	for i, name := range p.Names {
		quoted[i] = strconv.Quote(name)
	}
	if p.Count > len(p.Names) {
		quoted = append(quoted, "...")
	}
	return "(" + strings.Join(quoted, ", ") + ")"
}

// String is the end of a clause, as in ` in the caller's own depot`.
func (p Place) String() string {
	depots := p.Depots
	if p.Own {
		depots = strings.TrimSuffix("the caller's own depot or "+depots, " or ")
	}
	switch {
	case depots == "":
		return ""
	case p.Inside:
		return " in " + depots
	}
	return " outside " + depots
}
