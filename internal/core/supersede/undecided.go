package supersede

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// Undecided returns the live machines that the rival lacks, and that were admitted when the branches may or may not have parted.
// Each was either ended on the rival, or admitted after the restore. Signers must not guess, so they neither revoke
// such a machine nor supersede the rival while the log has it.
//
// There are some only if the heads list no run in common, as after a restore to before version 3 of the rules.
func Undecided(live, rival *trust.State, credential func(slot uint32) *trust.Credential) (undecided []*trust.Credential) {
	atLeast, atMost := Shared(&live.Trail, &rival.Trail), lineage.SharedAtMost(live.Lineage(), rival.Lineage())
	if atMost <= atLeast {
		return nil
	}
	for slot := range live.Roster.Depots() {
		k := credential(slot)
		if target := k.Target(); target.Since() > atLeast && target.Since() <= atMost && !rival.Holds(target) {
			undecided = append(undecided, k)
		}
	}
	return undecided
}
