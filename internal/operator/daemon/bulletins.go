package daemon

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/view"
)

// This file refuses the proposals that what machines have said of themselves, or have never said, makes unsafe. An agent of 0.9.1 sends no bulletin.

// refuseClones keeps a machine from its reinstatement if the signer has heard of a copy of it, or could not have.
func refuseClones(role *signer.Signer, machines []trust.Target) error {
	if len(machines) > 0 && role.Bulletins().Fetching() {
		return control.FetchingAlarms()
	}
	switched := firstHeight(role, func(s *trust.Summary) bool { return s.Authority.HasTickets() })
	for _, machine := range machines {
		m, err := role.Ledger().Machine(machine.Identity)
		why := "has reported a clone alarm"
		switch {
		case err != nil:
			return err
		case role.Ledger().Directory().ByIdentity(machine.Identity) != nil:
			continue
		case role.Bulletins().CloneAlarm(machine.Identity):
		case m.End != nil && m.End.Height < switched:
			why = "went before the switch to version 4 of the rules, when no server kept clone alarms"
		default:
			continue
		}
		return control.Errorf(control.Refused, "identity %s %s, so a copy of its disk could return in its place", machine.Identity, why).
			WithHint("leave it out, and let it join again with a token")
	}
	return nil
}

// refuseRulesForOldAgents stops the first access rules, and the start of their enforcement, while a member may run 0.9.1.
// Such an agent cannot read a head with rules. It stays behind for good, and passes all traffic with others like it.
func refuseRulesForOldAgents(role *signer.Signer, edit *proposal.Access) error {
	settings := role.Ledger().State().Settings()
	if edit == nil || !settings.OldAgentsEnded {
		return nil
	}
	current, _ := rules.Decode(settings.Tags, settings.Access())
	if next, _ := rules.Decode(edit.Tags, edit.Rules); next.Mode <= current.Mode {
		return nil
	}
	ended := firstHeight(role, func(s *trust.Summary) bool { return s.Extension.Settings.OldAgentsEnded })
	var unheard []*trust.Credential
	for k := range role.Ledger().Credentials() {
		if _, told := role.Bulletins().Site(k.Identity); k.Admitted < ended && !told {
			unheard = append(unheard, k)
		}
	}
	if len(unheard) == 0 {
		return nil
	} else if role.Bulletins().Fetching() {
		return control.FetchingAlarms()
	}
	names, _ := view.Spell(unheard)
	return control.Errorf(control.Refused, "old agents would pass what the rules forbid, and the servers have heard no release after 0.9.1 from %s: %s", terminal.Count(len(unheard), "machine"), names).
		WithHint("upgrade and start them, or revoke them; `meshlock fleet --all` has each machine's release, and an upgraded machine can take a few minutes to say so")
}

// firstHeight returns that of the first epoch of which something is true, or 0 if there is none.
func firstHeight(role *signer.Signer, is func(*trust.Summary) bool) uint64 {
	epochs := role.Ledger().State().Epochs
	return epochs[max(0, slices.IndexFunc(epochs, func(k trust.Checkpoint) bool { return is(&k.Summary) }))].Header.Height
}
