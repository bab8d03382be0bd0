package cli

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

const impostorHelp = `A thief can revoke a machine and give its name to his own. So a name or mesh
address that another machine has held since the cut-off is refused, and so is a
node key. Give the identity that ` + "`meshlock status`" + ` prints on the machine.`

// vetKept checks the machines that a previewed removal vouches for again, and
// leaves only those in the removal, so that no other is added unchecked.
func (a *app) vetKept(kept *selection, removal *control.Removal, preview control.Review) error {
	var p proposal.Proposal
	if err := p.UnmarshalText([]byte(preview.Proposal)); err != nil {
		return err
	}
	removal.Keep = nil
	for _, r := range p.Change.Revouches {
		removal.Keep = append(removal.Keep, r.Machine)
	}
	return a.refuseImpostors(kept, removal.Keep, control.Choices{Stolen: removal.Signer, CutOff: *preview.CutOff})
}

// refuseImpostors fails if a selection may have meant another machine than one of the targets.
func (a *app) refuseImpostors(s *selection, targets []trust.Target, q control.Choices) error {
	unsure := map[trust.PublicKey]bool{}
	for _, target := range targets {
		unsure[target.Identity] = true
	}
	picks := slices.DeleteFunc(slices.Clone(s.picks), func(p pick) bool {
		// An identity can be made to start like a name that is all hexadecimal digits.
		return !unsure[p.machine.Identity] || proposal.NamesKey(p.text, p.machine.Identity) && !sameName(p.text, p.machine.Name)
	})
	if len(picks) == 0 {
		return nil
	}
	for _, p := range picks {
		q.Machines = append(q.Machines, control.Choice{Text: p.text, Identity: p.machine.Identity})
	}
	doubts, err := call(a, a.signer(), control.DoubtsRoute, q)
	if err != nil {
		return err
	}
	bad := problemsOf(picks, doubts)
	if len(bad) == 0 {
		return nil
	}
	return control.Errorf(control.Refused, "%s may be the thief's; nothing was changed:\n  %s", terminal.Count(len(bad), "machine"), bad).
		WithHint("leave each out, or give the identity that `meshlock status` prints on the machine itself (in a file, in a column called identity)")
}
