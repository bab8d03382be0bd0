package signer

import (
	"fmt"

	"meshlock/internal/core/trust"
)

// hoardAlarmAt leaves a signer that makes 4,000 tokens and admissions a day two months to get its refill.
const hoardAlarmAt = trust.MaxIssued * 3 / 4

// hoardAlarms names the signers that are near the log's bound. Every signer raises them, since one may be stolen.
func hoardAlarms(head *trust.Summary) (alarms []string) {
	for _, id := range head.Authority.ActiveIDs() {
		if count := head.Hoard(id); count >= hoardAlarmAt {
			alarms = append(alarms, fmt.Sprintf("refill: signer %q has logged %d tokens, admissions and withdrawals since its last refill, and issues no tokens from %d on; "+
				"if those are its own, approve `meshlock signer refill`", head.Authority.Signers[id].Name, count, trust.MaxIssued))
		}
	}
	return alarms
}
