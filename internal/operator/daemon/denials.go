package daemon

import (
	"fmt"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/query"
)

// namedInAlarm is how many machines an alarm lists.
const namedInAlarm = 16

// denialAlarms words the trouble with a node's denials.
func denialAlarms(head *trust.Sight, trouble trust.Trouble) (alarms []string) {
	for _, id := range trouble.Stolen {
		alarms = append(alarms, fmt.Sprintf("stolen: signer %s has signed more denials than an honest signer does, so none of them blocks a machine. "+
			"Run `meshlock signer remove %[1]s --stolen` on another signer", query.SignerName(head.Authority(), id)))
	}
	for _, id := range trouble.Overspent {
		alarms = append(alarms, fmt.Sprintf("overspent: signer %s has denied more machines than its budget has left at height %d. "+
			"Unless this node is behind the log, that signer is stolen or on an old disk", query.SignerName(head.Authority(), id), head.Height()))
	}
	if len(trouble.Lapsed) > 0 {
		alarms = append(alarms, "lapsed: these machines are in, though a denial that no longer counts named them: "+meshAddresses(head, trouble.Lapsed))
	}
	if len(trouble.Carried) > 0 {
		alarms = append(alarms, "lapsed: only this node's notices from before the upgrade block these machines, until the next authority change: "+meshAddresses(head, trouble.Carried))
	}
	for _, id := range trouble.Unremoved {
		alarms = append(alarms, fmt.Sprintf("lapsed: signer %s is trusted again, since the approvals of its removal no longer count", query.SignerName(head.Authority(), id)))
	}
	return alarms
}

func meshAddresses(head *trust.Sight, machines []trust.Target) string {
	var addresses []string
	for _, t := range machines[:min(len(machines), namedInAlarm)] {
		addresses = append(addresses, head.AddressIn(t.Slot).String())
	}
	if more := len(machines) - len(addresses); more > 0 {
		addresses = append(addresses, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(addresses, " ")
}
