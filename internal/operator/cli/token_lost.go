package cli

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// countLostUses adds to the fates of a file's tokens the uses that lie in lost blocks. Those say nothing of tokens, so a machine
// that was admitted in them counts for the row that has its name. It returns the rows that other machines may have used up.
func (a *app) countLostUses(out *tokenFile, fates map[trust.PublicKey]control.Token) (map[*tokenRow]bool, error) {
	byHeight := map[uint64][]*tokenRow{}
	for _, row := range out.rows {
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
			if row := out.find(m.Name); row != nil && row.admitsTo(m.Depot) && fates[row.ID].Used+named[row] < row.Uses && (m.Admitted == 0 || m.Admitted > row.Issued) {
				named[row]++
			} else {
				others[m.Depot]++
			}
		}
		for _, row := range rows {
			could := int(named[row])
			for depot, count := range others {
				if depot == "" || row.admitsTo(depot) {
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

func (r *tokenRow) admitsTo(depot string) bool {
	return r.Depot == "" || slices.Contains([]string{trust.FoldName(r.Depot), trust.UnknownDepot(trust.DepotOf(r.Depot))}, trust.FoldName(depot))
}
