package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/rules"
	"meshlock/internal/operator/control"
)

// Verdict says which rules let one machine call another, or why none does.
func (v View) Verdict(q control.VerdictQuery) (Answer[control.RulesVerdict], error) {
	ports, err := rules.Everything(), error(nil)
	if q.Port != "" {
		ports, err = rules.ParsePorts(q.Port)
	}
	if err != nil {
		return nil, control.Errorf(control.Invalid, "%v", err)
	}
	return func() (control.RulesVerdict, error) {
		j := judge{view: v, set: rulesOf(v.head.Settings())}
		j.Mode = j.set.Mode.String()
		switch {
		case j.set.Mode == rules.Open:
			j.Allowed = true
			j.say("The network has no access rules, so every port is open.")
		case q.Caller.Identity == q.Callee.Identity:
			j.Allowed = true
			j.say("A machine's calls to itself never enter the mesh, so the access rules do not apply.")
		case q.Port == "":
			there, back := j.explain(&q.Caller, &q.Callee, ports, false), j.explain(&q.Callee, &q.Caller, ports, false)
			j.Allowed = len(there)+len(back) > 0
		default:
			j.Allowed = slices.Equal(j.explain(&q.Caller, &q.Callee, ports, true), ports)
		}
		if !j.Allowed && j.set.Mode == rules.Report {
			j.say("The rules only report, so that traffic passes until they are enforced.")
		}
		return j.RulesVerdict, nil
	}, nil
}

// A judge gathers a verdict.
type judge struct {
	control.RulesVerdict
	view View
	set  *rules.Set
}

func (j *judge) say(format string, args ...any) {
	j.Reasons = append(j.Reasons, fmt.Sprintf(format, args...))
}

func (j *judge) end(m *control.Machine) (_ rules.Machine, words string) {
	tags := j.view.tagsOf(m.Slot)
	return rules.Machine{Tags: tags, Depot: m.Depot}, fmt.Sprintf("%s (%s, in %s)", m.Name, TagsText(j.set.TagNames(tags)), m.Depot)
}

// explain returns those of some ports that a caller may call. If all are wanted, it says which are missing.
func (j *judge) explain(caller, callee *control.Machine, ports rules.Ports, allWanted bool) (allowed rules.Ports) {
	from, fromWords := j.end(caller)
	to, toWords := j.end(callee)
	allowed, unruled := j.set.Between(from, to).Within(ports), ports
	for _, r := range j.set.Joining(from, to) {
		if len(r.Ports.Within(allowed)) > 0 {
			j.Rules = append(j.Rules, r.Name)
			j.say("%s may call %s: a rule allows %s.", caller.Name, callee.Name, j.set.RuleWords(r))
		}
		unruled = unruled.Without(r.Ports)
	}
	if denied := ports.Without(unruled).Without(allowed); len(denied) > 0 {
		j.say("A test forbids %s to call %s on %v, and wins over the rules.", fromWords, toWords, denied)
	}
	if len(unruled) > 0 && (allWanted || slices.Equal(unruled, ports)) {
		j.say("No rule allows %s to call %s on %s.", fromWords, toWords, unruled.Negated())
	}
	if from.Tags == "" {
		j.say("A machine without tags can call nothing; `meshlock tag` gives it some.")
	}
	return allowed
}

// TagsText lists tags for a sentence or a row.
func TagsText(tags []string) string { return cmp.Or(strings.Join(tags, ", "), "no tags") }
