package query

import (
	"cmp"
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/signer/amend"
)

// PlanAmend describes a signer's plan. It refuses a mistyped depot, and tags that would break a test of the rules.
func (v View) PlanAmend(plan amend.Plan, newDepots []string) Answer[control.AmendPlan] {
	read := v.outlook()
	return func() (control.AmendPlan, error) {
		answer := control.AmendPlan{Changes: []control.Change{}}
		if len(plan.Amends) == 0 {
			return answer, nil
		}
		set, f := rulesOf(v.head.Settings()), read()
		checkDepot := f.depotCheck(set, newDepots)
		for i, k := range plan.Machines {
			m := &plan.Amends[i]
			before := control.Labels{Name: k.Name, Depot: k.Depot, Tags: set.TagNames(v.tagsOf(k.Slot))}
			after := control.Labels{Name: cmp.Or(m.Name, k.Name), Depot: cmp.Or(m.Depot, k.Depot), Tags: set.TagNames(m.Tags)}
			if err := checkDepot(m.Depot); m.Depot != "" && err != nil {
				return answer, control.Errorf(control.Invalid, "%v", err)
			}
			answer.Changes = append(answer.Changes, control.Change{Identity: k.Identity, Before: before, After: after})
		}
		if given := v.amend(f, plan.Amends); len(given) > 0 {
			if err := f.checkTests(set, given...); err != nil {
				return answer, refuseBrokenTest(err)
			}
		}
		if set.Mode != rules.Open {
			answer.Access = f.preview(set, set)
		}
		return answer, nil
	}
}

// amend changes an outlook as the log would, and returns the sets of tags that are given.
func (v View) amend(f outlook, amends []trust.Amend) (given []roster.Tags) {
	for _, m := range amends {
		if place, in := f.places[m.Machine.Slot]; in && v.stillTakes(&m) {
			after := &f.members[place].After
			if m.Tags != after.Tags {
				given = append(given, m.Tags)
			}
			after.Tags, after.Depot = m.Tags, cmp.Or(m.Depot, after.Depot)
		}
	}
	return given
}

// stillTakes reports whether an amendment's machine is in, and unchanged since the amendment was made.
func (v View) stillTakes(m *trust.Amend) bool {
	entry := v.head.Roster.Entry(m.Machine.Slot)
	return m.Machine.In(entry) && entry.Binding.Amended == m.After
}

// NotesOnAmends says what a proposal's own text cannot: which machines the log would pass over, and which names it hands on.
func (v View) NotesOnAmends(p *proposal.Proposal) (lines []string) {
	amends := p.Amends()
	for i, k := range p.Machines(proposal.Amend) {
		m := &amends[i]
		switch {
		case m.After > v.head.Height() || k.Admitted > v.head.Height(): // this node is behind
		case !v.stillTakes(m):
			lines = append(lines, fmt.Sprintf("PASS OVER %q, which has gone or been changed since this was proposed.", k.Name))
		case m.Name != "" && !k.HasName(m.Name) && v.Ledger.TagsOfName(m.Name) != "":
			lines = append(lines, fmt.Sprintf("Let %q TAKE OVER the name %q, and so the calls to it, from a machine%s.",
				k.Name, m.Name, withTags(v.head.Settings(), v.Ledger.TagsOfName(m.Name))))
		}
	}
	return lines
}

// withTags ends the description of a machine, token or permit, if that has tags.
func withTags(settings *trust.Settings, tags roster.Tags) string {
	if tags == "" {
		return ""
	}
	return fmt.Sprintf(" with the tags %q", settings.TagNames(tags))
}
