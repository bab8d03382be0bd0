package view

import (
	"errors"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// ResumedBy returns the machines that are in because a signer resumed them after a height.
func (v *View) ResumedBy(id trust.SignerID, cutOff uint64) (machines []trust.Credential, err error) {
	head, resumed := v.Head(), map[uint32]*trust.Credential{}
	for k := range v.Ledger.Credentials() {
		if standing := head.Roster.Entry(k.Slot).Standing; standing != (roster.Standing{}) && !standing.Suspended() {
			resumed[k.Slot] = k
		}
	}
	for from := cutOff; len(resumed) > 0 && from < head.Height() && (err == nil || errors.Is(err, ledger.ErrLost)); {
		from, err = v.Ledger.Walk(from, func(_ uint64, e *trust.Entry) {
			if e.Update.Kind != trust.KindResume || e.Update.Signer != id {
				return
			}
			for item, listed := range e.Update.Resumption.Machines {
				k := resumed[listed.Slot]
				if k != nil && e.Outcomes[item].Refusal == 0 && e.Update.Resumption.Ref(item).Names(k.Target()) && head.Roster.Entry(k.Slot).Standing.Times == listed.Count {
					machines = append(machines, *k)
				}
			}
		})
	}
	return machines, v.Fatal(err)
}
