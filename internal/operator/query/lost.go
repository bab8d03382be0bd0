package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/protocol/ledger"
)

// lastLost returns the height of the latest lost block, or 0.
func (v View) lastLost() uint64 {
	if gaps := v.Ledger.Gaps(); len(gaps) > 0 {
		return gaps[len(gaps)-1].End()
	}
	return 0
}

// mayHaveAnyName reports whether nothing tells a machine's name or identity. A binding would tell both.
func mayHaveAnyName(m ledger.Machine) bool { return m.Nameless() && !m.Target().HasIdentity() }

// nameless finds the current machines that may have any name.
func (v View) nameless() func() ([]ledger.Machine, error) {
	if v.lastLost() == 0 {
		return func() ([]ledger.Machine, error) { return nil, nil }
	}
	return v.Ledger.Search(ledger.Filter{Also: mayHaveAnyName})
}

func namelessText(machines []ledger.Machine) string {
	const shown = 5
	var places []string
	for _, m := range machines[:min(len(machines), shown)] {
		places = append(places, fmt.Sprintf("%s in %s", m.MeshAddress(), m.Depot))
	}
	if len(machines) > shown {
		places = append(places, "...")
	}
	return fmt.Sprintf("%s whose name is unknown since blocks were lost (%s)", terminal.Count(len(machines), "machine"), strings.Join(places, ", "))
}

// admittedInGap reports whether the block that admitted a machine is lost, and may lie above a height.
func admittedInGap(gaps []ledger.Gap, m ledger.Machine, earlier *trust.Credential, after uint64) bool {
	admitted := m.Admitted
	if earlier != nil {
		admitted = earlier.Admitted
	}
	return slices.ContainsFunc(gaps, func(g ledger.Gap) bool {
		return g.End() > after && (m.Nameless() || admitted > max(g.After, after) && admitted <= g.End())
	})
}

// LostAdmissions describes the admissions above a height that are in lost blocks, so that nothing says on which tokens they were made.
func (v View) LostAdmissions(after uint64) (Answer[control.LostAdmissions], error) {
	gaps, earlier := v.Ledger.Gaps(), v.Ledger.Earlier()
	if len(gaps) == 0 {
		return func() (control.LostAdmissions, error) { return control.LostAdmissions{}, nil }, nil
	}
	find := v.Ledger.Search(ledger.Filter{Former: true, Also: func(m ledger.Machine) bool { return admittedInGap(gaps, m, earlierOf(earlier, m), after) }})
	return func() (lost control.LostAdmissions, _ error) {
		found, findErr := find()
		for _, m := range found {
			lost.Machines = append(lost.Machines, Credential(v.head.Authority(), m.Credential))
		}
		forgotten, countErr := v.Ledger.Forgotten(gaps)
		for i := range gaps {
			if gaps[i].End() > after {
				lost.Forgotten += forgotten[i]
			}
		}
		return lost, errors.Join(findErr, countErr)
	}, nil
}

func earlierOf(earlier map[uint32]*trust.Credential, m ledger.Machine) *trust.Credential {
	if m.End != nil {
		return nil
	}
	return earlier[m.Slot]
}
