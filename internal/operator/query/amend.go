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
			if err := checkDepot(after.Depot); err != nil {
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
			answer.Access = rules.Preview(set, set, f.members)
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

// TagsInRemoval describes the tags that a removal takes off machines, and those with which it keeps machines in.
func (v View) TagsInRemoval(change *trust.Change) (lines []string) {
	settings := v.head.Settings()
	if len(settings.Tags) == 0 || len(v.head.Authority().NewHandOvers(&change.Authority)) == 0 {
		return nil
	}
	for slot := range v.head.Roster.Depots() {
		binding := v.head.Roster.Entry(slot).Binding
		if lost := binding.Tags.Without(change.Authority.HonouredTags(binding)); lost != "" {
			k := v.Ledger.InSlot(slot)
			lines = append(lines, fmt.Sprintf("Take the tags %q off %q of depot %q, which got them after the cut-off.", settings.TagNames(lost), k.Name, k.Depot))
		}
	}
	for _, r := range change.Revouches {
		if tags := change.Authority.HonouredTags(v.head.Roster.Entry(r.Machine.Slot).Binding); tags != "" && v.head.Holds(r.Machine) {
			lines = append(lines, fmt.Sprintf("%q has the tags %q.", v.Ledger.InSlot(r.Machine.Slot).Name, settings.TagNames(tags)))
		}
	}
	return lines
}

// LabelsInRemoval names the machines that a stolen key may have renamed or moved after its cut-off. The removal leaves them
// so, since the roster does not keep the earlier name or depot.
func (v View) LabelsInRemoval(change *trust.Change) (lines []string) {
	for _, id := range v.head.Authority().NewHandOvers(&change.Authority) {
		handOver := change.Authority.HandOver(id)
		for slot := range v.head.Roster.Depots() {
			if !handOver.Stolen || v.head.Roster.Entry(slot).Binding.Amended <= handOver.CutOff.Height {
				continue
			}
			k := v.Ledger.InSlot(slot)
			switch was, known := v.labelBefore(k.Credential, id, handOver.CutOff.Height); {
			case !known:
				lines = append(lines, fmt.Sprintf("CHECK %q of depot %q: lost blocks hide who renamed or moved it after the cut-off, and it stays so.", k.Name, k.Depot))
			case was != k.Label():
				lines = append(lines, fmt.Sprintf("LEAVE %q in depot %q, though it was %q of depot %q until the stolen key changed that. Undo that afterwards, with `meshlock rename` or `meshlock move`.",
					k.Name, k.Depot, was.Name, was.Depot))
			}
		}
	}
	return lines
}

// labelBefore returns a machine's label before the first rename or move by a signer above a height, or else its present one.
func (v View) labelBefore(k *trust.Credential, by trust.SignerID, height uint64) (_ trust.Label, known bool) {
	was := k.Label()
	for k.Relabelled > height {
		block, err := v.Ledger.Decoded(k.Relabelled)
		if err != nil {
			return was, false
		}
		old, u := relabelling(block, k.Slot)
		if old == nil {
			return was, false
		}
		if k = old; u.Kind == trust.KindAmend && u.Signer == by {
			was = old.Label()
		}
	}
	return was, true
}

// relabelling returns the update by which a block renamed or moved a slot's machine, and the credential that it replaced.
func relabelling(block *trust.Applied, slot uint32) (*trust.Credential, *trust.Update) {
	for i := range block.Entries {
		e := &block.Entries[i]
		for _, o := range e.Outcomes {
			if e.Update.Amendment != nil && o.Refusal == 0 && o.Old != nil && o.Old.Slot == slot {
				return o.Old, &e.Update
			}
		}
	}
	return nil, nil
}
