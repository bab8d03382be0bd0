package proposal

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
)

// Amend adds an amendment of machines, with the credential of each in the same order.
func (p *Proposal) Amend(amends []trust.Amend, machines []trust.Credential, motive trust.Motive) error {
	if !p.Summary().Extension.Settings.OldAgentsEnded {
		return trust.ErrOldAgents
	}
	for from := 0; from < len(amends); from += trust.MaxItems {
		to := min(from+trust.MaxItems, len(amends))
		if err := p.Add(&trust.Amendment{Machines: amends[from:to], Motive: motive}, machines[from:to]...); err != nil {
			return err
		}
	}
	return nil
}

// Amends returns what the proposal makes of each of its Machines(Amend), in the same order.
func (p *Proposal) Amends() (amends []trust.Amend) {
	for _, part := range p.Parts {
		if action, is := part.Action.(*trust.Amendment); is {
			amends = append(amends, action.Machines...)
		}
	}
	return amends
}

func (p *Proposal) checkAmendment(action *trust.Amendment, machines []trust.Credential) error {
	settings := &p.Summary().Extension.Settings
	if !settings.OldAgentsEnded {
		return trust.ErrOldAgents
	}
	wellFormed := func(m trust.Amend, k trust.Credential) bool {
		return m.Machine.Names(k.Target()) && settings.HasTags(m.Tags) && m.Ticket == 0 &&
			(m.Name == "" || trust.CheckName(m.Name) == nil) && (m.Depot == "" || trust.CheckName(m.Depot) == nil)
	}
	if len(machines) == 0 || !slices.EqualFunc(action.Machines, machines, wellFormed) {
		return trust.ErrMalformed
	}
	return nil
}

// DescribeAmend says what becomes of a machine, as in `the name "wms" and no tags`.
func DescribeAmend(settings *trust.Settings, m *trust.Amend) string {
	var gets []string
	if m.Name != "" {
		gets = append(gets, fmt.Sprintf("the name %q", m.Name))
	}
	if m.Depot != "" {
		gets = append(gets, fmt.Sprintf("the depot %q", m.Depot))
	}
	if m.Tags == "" {
		return strings.Join(append(gets, "no tags"), " and ")
	}
	return strings.Join(append(gets, fmt.Sprintf("exactly the tags %q", settings.TagNames(m.Tags))), " and ")
}

// amendments also says with which tags machines are reinstated.
func (d *description) amendments(p *Proposal) {
	settings, amends := &p.Summary().Extension.Settings, p.Amends()
	for i, k := range p.Machines(Amend) {
		d.add("Give %s %s.", describeMachine(&k), DescribeAmend(settings, &amends[i]))
	}
	for _, part := range p.Parts {
		if action, is := part.Action.(*trust.Reinstatement); is {
			for _, m := range action.Machines {
				if tags := m.HonouredBy(p.Authority()); tags != "" {
					d.add("%q returns with the tags %q.", m.Name, settings.TagNames(tags))
				}
			}
		}
	}
}
