package query

import (
	"fmt"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// Successors finds the choices that led to a machine which joined after they were written down, under the name or
// address of one that was revoked. It goes by the coordinator's dates, so it is a guard against slips and proves nothing.
func (v View) Successors(q control.Successors) (Answer[[]string], error) {
	written, err := v.Ledger.HeightAt(q.Since)
	if err != nil {
		return nil, err
	}
	byName, bySlot := map[string][]int{}, map[uint32][]int{}
	for i, choice := range q.Machines {
		if k := v.Ledger.Directory().ByIdentity(choice.Identity); k == nil || k.Admitted <= written {
			continue
		} else if slot, isAddress := slotIn(choice.Text); isAddress && slot == k.Slot {
			bySlot[slot] = append(bySlot[slot], i)
		} else if name := trust.FoldName(k.Name); name == trust.FoldName(choice.Text) {
			byName[name] = append(byName[name], i)
		}
	}
	doubts := make([]string, len(q.Machines))
	if len(byName)+len(bySlot) == 0 {
		return func() ([]string, error) { return doubts, nil }, nil
	}
	find := v.Ledger.Search(ledger.Filter{Former: true, Also: func(m ledger.Machine) bool {
		return m.End != nil && m.End.Kind != trust.KindLeave && len(byName[trust.FoldName(m.Name)])+len(bySlot[m.Slot]) > 0
	}})
	return func() ([]string, error) {
		found, err := find()
		for _, m := range found {
			for _, choices := range [][]int{byName[trust.FoldName(m.Name)], bySlot[m.Slot]} {
				for _, i := range choices {
					if doubts[i] == "" {
						doubts[i] = fmt.Sprintf("%q is now identity %s, which joined after the file was saved, in place of identity %s (%s)",
							q.Machines[i].Text, q.Machines[i].Identity, m.Identity, v.Describe(m).Reason)
					}
				}
			}
		}
		return doubts, err
	}, nil
}
