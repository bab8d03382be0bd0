package daemon

import (
	"fmt"
	"strings"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

// namedInAlarm is how many machines an alarm lists.
const namedInAlarm = 16

// denialAlarms words the trouble with a node's denials.
func denialAlarms(head *trust.Sight, trouble blocklist.Trouble) (alarms []string) {
	if len(trouble.Stale) > 0 {
		alarms = append(alarms, "unsealed: these machines are blocked here by revocations or suspensions that the log cannot take: "+meshAddresses(head, trouble.Stale)+
			". Revoke or suspend again those that must stay out. For the rest, `meshlock fleet` says whether to run `meshlock signer release` or `meshlock proposal dismiss`")
	}
	for _, id := range trouble.Unremoved {
		alarms = append(alarms, fmt.Sprintf("unsealed: the removal or release of signer %s is in force here, but another change was sealed first. "+
			"Propose it again, or end it with `meshlock proposal dismiss`", query.SignerName(head.Authority(), id)))
	}
	if len(trouble.Lapsed) > 0 {
		alarms = append(alarms, "lapsed: these machines are in, or only suspended, because the signer that blocked them spent the same tickets on others: "+meshAddresses(head, trouble.Lapsed)+
			". Revoke or suspend those that must stay out. That signer was restored from an old disk, or is stolen")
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
		r := control.UnsealedRevocation{Name: "a machine that this log lacks", State: states[c.Fate], Suspends: c.Suspend, Approved: !c.Hold}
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
