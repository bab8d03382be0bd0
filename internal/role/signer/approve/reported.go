package approve

import (
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/role/signer/view"
)

// A signer that enforces an overtaken proposal mails it to the others, again and again. They do not enforce it, since a thief
// could have completed it after its epoch. But some machines may, so every signer raises the alarm.

// takeOvertaken takes a complete proposal whose epoch has ended, if it shuts machines out and its approvers are still current.
// It enforces only one that has crossed the change on the wire.
func (a *Approver) takeOvertaken(h *shelf.Held) {
	authority := a.view.Head().Authority()
	if !h.Authority().HasTickets() || !h.ActsAtOnce() || h.Recovers() ||
		slices.ContainsFunc(h.Approvers(), func(id trust.SignerID) bool { return authority.Active(id) == nil }) {
		return
	}
	if a.view.Env.Uptime() < a.late.closes && h.Epoch()+1 == authority.Epoch {
		a.view.Feed.Board().TakeVerified(h.Denials())
		a.noteSpared(h)
	} else {
		a.late.reported.Restore(h.Denials())
	}
	a.carryOut()
}

// heardOf returns the reported denials that this signer does not enforce itself.
func (a *Approver) heardOf() *blocklist.List {
	heard := blocklist.New(a.view.Feed.Sight())
	heard.Restore(slices.DeleteFunc(a.late.reported.All(), func(d trust.Denial) bool { return a.view.Denials().Enforces(d.ID()) }))
	return heard
}

// repeated returns those of a reported denial's ends that a signer has repeated alone: the suspensions of machines that are suspended.
// They shut nobody out. They leave the resumption to approvers, and so end the denial wherever it is in force.
func (a *Approver) repeated(d blocklist.Overtaken) []trust.HealEnd {
	return slices.DeleteFunc(d.Ends(a.view.Ledger.Directory()), func(end trust.HealEnd) bool {
		return !end.Standing.Suspended() || !a.view.Head().Standing(end.Machine.Slot).Suspended()
	})
}

// Alarms name what other signers enforce, and the log cannot take.
func (a *Approver) Alarms() (alarms []string) {
	const advice = "unsealed: other signers enforce an approved %s that another change overtook. Repeat it, or end it with `meshlock proposal dismiss`"
	trouble := a.heardOf().Trouble()
	var machines []*trust.Credential
	for _, machine := range trouble.Stale {
		if k := a.view.Ledger.Directory().Ref(machine); k != nil {
			machines = append(machines, k)
		}
	}
	if names, _ := view.Spell(machines); names != "" {
		alarms = append(alarms, fmt.Sprintf(advice, "revocation or suspension of "+names))
	}
	for _, id := range trouble.Unremoved {
		alarms = append(alarms, fmt.Sprintf(advice, "removal of signer "+a.view.Head().Authority().Signers[id].Name))
	}
	return alarms
}
