package query

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// maxLosses is how many losses approvers are shown, the largest first.
const maxLosses = 50

// Tags returns the names of a machine's tags at a head. A machine that has gone has none.
func Tags(head *trust.Sight, k *trust.Credential) []string {
	if len(head.Settings().Tags) == 0 || head.Gone(k.Target()) {
		return nil
	}
	return head.Settings().TagNames(head.Entry(k.Slot).Binding.Tags)
}

// Rules returns the head's tags and rules as a file.
func (v View) Rules(control.None) (Answer[*rules.File], error) {
	return func() (*rules.File, error) { return rules.FileOf(v.head.Settings(), v.head.Authority()) }, nil
}

// Access says which rules let one machine call another.
func (v View) Access(q control.AccessQuery) (Answer[control.Access], error) {
	ports, err := rules.Everything(), error(nil)
	if q.Port != "" {
		ports, err = rules.ParsePorts(q.Port)
	}
	if err != nil {
		return nil, control.Errorf(control.Invalid, "%v", err)
	}
	return func() (control.Access, error) {
		set, err := rules.Of(v.head.Settings())
		if set == nil {
			return control.Access{Allowed: true, Reasons: []string{"The network has no access rules, so every port is open."}}, nil
		}
		answer := control.Access{Enforced: true}
		refused := v.explainCalls(&answer, set, &q.Caller, &q.Callee, ports)
		answer.Allowed = len(refused) == 0
		if q.Port == "" {
			v.explainCalls(&answer, set, &q.Callee, &q.Caller, ports)
			answer.Allowed = len(answer.Rules) > 0
		} else if !answer.Allowed && len(answer.Rules) > 0 {
			answer.Reasons = append(answer.Reasons, fmt.Sprintf("No rule allows %v.", refused))
		}
		return answer, err
	}, nil
}

// explainCalls adds the rules that allow some ports to an answer, and returns the ports that none allows.
func (v View) explainCalls(answer *control.Access, set *rules.Set, caller, callee *control.Machine, ports rules.Ports) rules.Ports {
	end := func(m *control.Machine) (rules.Machine, string) {
		tags := v.head.Entry(m.Slot).Binding.Tags
		if tags == "" || !v.head.Holds(m.Target()) {
			return rules.Machine{}, m.Name + " (no tags)"
		}
		return rules.Machine{Tags: tags, Depot: m.Depot}, fmt.Sprintf("%s (%s, in %s)", m.Name, strings.Join(v.head.Settings().TagNames(tags), ", "), m.Depot)
	}
	from, fromWords := end(caller)
	to, toWords := end(callee)
	at := set.Allowing(from, to, ports)
	if at < 0 {
		which := strings.Replace(ports.String(), "every", "any", 1)
		answer.Reasons = append(answer.Reasons, fmt.Sprintf("No rule allows %s to call %s on %s.", fromWords, toWords, which))
	}
	for ; at >= 0; at = set.Allowing(from, to, ports) {
		answer.Rules = append(answer.Rules, at+1)
		answer.Reasons = append(answer.Reasons, fmt.Sprintf("%s may call %s: rule %d allows %s.", caller.Name, callee.Name, at+1, set.Rules[at].Words(v.head.Settings())))
		ports = ports.Without(set.Rules[at].Ports)
	}
	return ports
}

// ChangesAccess reports whether a proposal changes the access rules, or any machine's tags.
func ChangesAccess(p *proposal.Proposal) bool {
	return p.Change != nil && p.Change.Settings != nil &&
		(len(p.Change.Retags) > 0 || p.Change.Settings.AccessRules != p.Proof[len(p.Proof)-1].Summary.Extension.Settings.AccessRules)
}

// Losses says which machines would lose access to what, if a verified change with settings followed the head.
func (v View) Losses(change *trust.Change) Answer[[]string] {
	credentials := v.Ledger.Credentials()
	return func() ([]string, error) {
		retagged, fleet := map[uint32]roster.Tags{}, map[rules.Member]int{}
		for _, t := range change.Retags {
			if t.Names(v.head.Entry(t.Slot)) {
				retagged[t.Slot] = t.Tags
			}
		}
		for k := range credentials {
			tags := v.head.Entry(k.Slot).Binding.Tags
			member := rules.Member{Before: tags, After: tags, Depot: k.Depot}
			if next, changes := retagged[k.Slot]; changes {
				member.After = next
			}
			fleet[member]++
		}
		before, _ := rules.Of(v.head.Settings()) // rules that cannot be read allow nothing
		after, _ := rules.Of(change.Settings)
		losses, counted := rules.Losses(before, after, fleet)
		if !counted {
			return []string{"There are too many kinds of machine and rules to count who loses access."}, nil
		} else if len(losses) == 0 {
			return []string{"No machine loses access."}, nil
		}
		var lines []string
		for _, loss := range losses[:min(len(losses), maxLosses)] {
			lines = append(lines, loss.Words(v.head.Settings()))
		}
		if more := len(losses) - maxLosses; more > 0 {
			lines = append(lines, fmt.Sprintf("%d more groups of machines, none of them larger, lose access too.", more))
		}
		return lines, nil
	}
}

// NameRetagged adds to a description what the log knows of each machine whose tags a change replaces.
func (v View) NameRetagged(does []string, change *trust.Change) {
	names := map[string]string{}
	for _, t := range change.Retags {
		known := " It has gone."
		if k := v.Ledger.InSlot(t.Slot); t.Names(v.head.Entry(t.Slot)) {
			known = fmt.Sprintf(" It is %q of depot %q, and has the tags [%s].", k.Name, k.Depot, strings.Join(Tags(&v.head.Sight, k.Credential), ", "))
		}
		names[proposal.DescribeRetag(change.Settings, &t)] = known
	}
	for i := range does {
		does[i] += names[does[i]]
	}
}

// StolenTags describes the tags that a removal ends, because a stolen signer gave them after its cut-off.
func (v View) StolenTags(change *trust.Change) (lines []string) {
	settings := v.head.Settings()
	if len(settings.Tags) == 0 {
		return nil
	}
	for slot := range v.head.Roster.Depots() {
		binding := v.head.Entry(slot).Binding
		if left := change.Authority.HonouredTags(binding); left != binding.Tags {
			lost, k := roster.NewTags(slices.DeleteFunc(binding.Tags.Numbers(), left.Has)...), v.Ledger.InSlot(slot)
			lines = append(lines, fmt.Sprintf("Take the tags [%s] off %q of depot %q, which got them after the cut-off.", strings.Join(settings.TagNames(lost), ", "), k.Name, k.Depot))
		}
	}
	return lines
}

// TagsOfKept describes the tags with which a removal keeps machines in.
func (v View) TagsOfKept(change *trust.Change) (lines []string) {
	for _, r := range change.Revouches {
		tags := change.Authority.HonouredTags(v.head.Entry(r.Machine.Slot).Binding)
		if tags == "" || !v.head.Holds(r.Machine) {
			continue
		}
		name, names := v.Ledger.InSlot(r.Machine.Slot).Name, strings.Join(v.head.Settings().TagNames(tags), ", ")
		if v.head.Settings().CheckGrant(r.Voucher, tags, "") == nil {
			lines = append(lines, fmt.Sprintf("Let %q keep the tags [%s].", name, names))
		} else {
			lines = append(lines, fmt.Sprintf("SHUT OUT %q all the same, since %q may not grant all of its tags [%s].", name, SignerName(&change.Authority, r.Voucher), names))
		}
	}
	return lines
}
