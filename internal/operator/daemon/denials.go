package daemon

import (
	"fmt"
	"strings"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/feed"
)

// namedInAlarm is how many machines an alarm lists.
const namedInAlarm = 16

// denialAlarms words the trouble with a node's denials.
func denialAlarms(head *trust.Sight, trouble blocklist.Trouble) (alarms []string) {
	if len(trouble.Stale) > 0 {
		alarms = append(alarms, "unsealed: revoke or release these machines, which revocations that the log cannot take block here: "+meshAddresses(head, trouble.Stale))
	}
	if len(trouble.Lapsed) > 0 {
		alarms = append(alarms, "lapsed: these machines are in, because the signer that revoked them spent its whole budget on others first: "+meshAddresses(head, trouble.Lapsed))
	}
	for _, id := range trouble.Unremoved {
		alarms = append(alarms, fmt.Sprintf("lapsed: signer %s is trusted again, since the approvals of its removal no longer count", query.SignerName(head.Authority(), id)))
	}
	return alarms
}

// overspentAlarms accuses signers, so it is only for a server whose head is confirmed.
func overspentAlarms(f *feed.Feed) (alarms []string) {
	for _, id := range f.Denials().Overspent() {
		alarms = append(alarms, fmt.Sprintf("overspent: signer %s has denied more machines than its budget has left at height %d, so it is stolen or on an old disk",
			query.SignerName(f.State().Authority(), id), f.State().Height()))
	}
	return alarms
}

// unsealedRevocations lists for `fleet` the revocations that the log does not have, each with those who hold it.
func unsealedRevocations(view query.View, own *blocklist.List, holdings []census.Holding) (revocations []control.UnsealedRevocation) {
	states := map[blocklist.Fate]string{blocklist.Pending: control.RevocationPending, blocklist.Stale: control.RevocationUnsealed, blocklist.Lapsed: control.RevocationLapsed}
	type key struct {
		identity  trust.PublicKey
		by, state string
	}
	rows := map[key]int{}
	rowOf := func(c blocklist.Case) *control.UnsealedRevocation {
		r := control.UnsealedRevocation{Name: "a machine that this log lacks", State: states[c.Fate]}
		copy(r.Identity[:], c.Machine.Identity[:])
		if k := view.Ledger.Directory().Ref(c.Machine); k != nil {
			r.Name, r.Identity = k.Name, k.Identity
		}
		for _, id := range c.Signers {
			r.By = append(r.By, query.SignerName(view.Ledger.State().Authority(), id))
		}
		k := key{r.Identity, strings.Join(r.By, ","), r.State}
		if _, listed := rows[k]; !listed {
			rows[k], revocations = len(revocations), append(revocations, r)
		}
		return &revocations[rows[k]]
	}
	for _, c := range own.Cases() {
		rowOf(c).HeldHere = true
	}
	for _, holding := range holdings {
		for _, c := range holding.Cases(view.Ledger.Directory()) {
			row := rowOf(c)
			row.HeldBy = append(row.HeldBy, holding.Holder.Name)
		}
	}
	return revocations
}

func meshAddresses(head *trust.Sight, machines []trust.Ref) string {
	var addresses []string
	for _, t := range machines[:min(len(machines), namedInAlarm)] {
		addresses = append(addresses, head.AddressIn(t.Slot).String())
	}
	if more := len(machines) - len(addresses); more > 0 {
		addresses = append(addresses, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(addresses, " ")
}
