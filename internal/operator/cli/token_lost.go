package cli

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

// countLostUses adds to the fates of a file's tokens the uses that lie in lost blocks. Those say nothing of tokens, so a machine
// that was admitted in them counts for the row that has its name. It returns the rows that other machines may have used up.
func (a *app) countLostUses(out *tokenFile, fates map[trust.PublicKey]control.Token) (map[*tokenRow]bool, error) {
	byHeight, byName := map[uint64][]*tokenRow{}, map[roster.NameHash]*tokenRow{}
	for _, row := range out.rows {
		byName[trust.NameHashOf(row.cells[0])] = row
		if t, judged := fates[row.ID]; judged && t.State != control.TokenValid && t.Used < t.Uses {
			byHeight[row.Issued] = append(byHeight[row.Issued], row)
		}
	}
	unsure, found := map[*tokenRow]bool{}, map[trust.PublicKey]uint32{}
	for issued, rows := range byHeight {
		lost, err := call(a, a.signer(), control.LostAdmissionsRoute, issued)
		if err != nil {
			return nil, err
		}
		named, others := map[*tokenRow]uint32{}, map[string]int{"": lost.Forgotten}
		for _, m := range lost.Machines {
			if row := byName[nameHashOf(&m)]; row != nil && row.admitsTo(m.Depot) && fates[row.ID].Used+named[row] < row.Uses && (m.Admitted == 0 || m.Admitted > row.Issued) {
				named[row]++
			} else {
				others[m.Depot]++
			}
		}
		for _, row := range rows {
			could := int(named[row])
			for depot, count := range others {
				if row.admitsTo(depot) {
					could += count
				}
			}
			t := fates[row.ID]
			unsure[row] = t.Used+named[row] < t.Uses && int(t.Used)+could >= int(t.Uses)
			found[row.ID] = named[row]
		}
	}
	for id, uses := range found {
		t := fates[id]
		t.Used += uses
		fates[id] = t
	}
	return unsure, nil
}

// nameHashOf gives that of the real name, if an unknown machine's binding has it.
func nameHashOf(m *control.Machine) roster.NameHash {
	k := trust.Credential{Subject: trust.Subject{Identity: m.Identity, Name: m.Name}, Admitted: m.Admitted}
	return k.NameHash()
}

func (r *tokenRow) admitsTo(depot string) bool {
	return r.Depot == "" || depot == "" || slices.Contains([]string{trust.FoldName(r.Depot), trust.UnknownDepot(trust.DepotOf(r.Depot))}, trust.FoldName(depot))
}

// checkSwitched refuses to pass a list of tokens or permits for whole, while each signer knows only its own.
func checkSwitched(authority *control.Authority, listed string) error {
	if authority.Rules >= trust.RulesRecords {
		return nil
	}
	return control.Errorf(control.Unavailable, "the list has only this signer's %s, since the network has not switched to version %d", listed, trust.Rules).
		WithHint("run the command on each of the other signers too")
}

// checkTokensComplete refuses to pass a list of tokens for whole, if it may lack some that work, or some of their uses.
func (a *app) checkTokensComplete(authority *control.Authority, withEnded bool) error {
	if err := checkSwitched(authority, "tokens"); err != nil || !withEnded {
		return err
	}
	lost, err := call(a, a.signer(), control.LostAdmissionsRoute, 0)
	if count := len(lost.Machines) + lost.Forgotten; count > 0 {
		return control.Errorf(control.Refused, "the list may lack some ended tokens and their uses, since %s joined in lost blocks", terminal.Count(count, "machine")).
			WithHint("it has every token that still works; `meshlock list --token ID` names the machines in doubt")
	}
	return err
}
