package query

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/protocol/ledger"
)

// A loss is what a ledger cannot know, for want of blocks. An answer that
// rests on finding no machine must first rule these out.
type loss struct {
	gaps []ledger.Gap
	// all is every machine, current or former, that has a record.
	all []ledger.Machine
	// forgotten counts, for each gap, the machines that went in it and have none.
	forgotten []int
}

func (v View) loss() Answer[loss] {
	gaps := v.Ledger.Gaps()
	if len(gaps) == 0 {
		return func() (loss, error) { return loss{}, nil }
	}
	find := v.Ledger.Search(ledger.Filter{Former: true, Past: true})
	return func() (loss, error) {
		all, err := find()
		return loss{gaps, all, ledger.Forgotten(gaps, all)}, err
	}
}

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
	find, earlier := v.loss(), v.Ledger.Earlier()
	return func() (lost control.LostAdmissions, _ error) {
		l, err := find()
		for _, m := range l.all {
			if admittedInGap(l.gaps, m, earlierOf(earlier, m), after) {
				lost.Machines = append(lost.Machines, v.asAdmitted(m))
			}
		}
		for i := range l.gaps {
			if l.gaps[i].End() > after {
				lost.Forgotten += l.forgotten[i]
			}
		}
		return lost, err
	}, nil
}

// asAdmitted gives a machine the name and depot with which it joined. It has no depot if it is unknown, and may have been moved.
func (v View) asAdmitted(m ledger.Machine) control.Machine {
	out := Credential(v.head.Authority(), m.Credential)
	if m.Relabelled > 0 && m.First != (trust.Label{}) {
		out.Name, out.Depot = m.First.Name, m.First.Depot
	} else if m.StandsIn() && m.End == nil && v.head.Roster.Entry(m.Slot).Binding.Amended > m.Admitted {
		out.Depot = ""
	}
	return out
}

func earlierOf(earlier map[uint32]*trust.Credential, m ledger.Machine) *trust.Credential {
	if m.End != nil {
		return nil
	}
	return earlier[m.Slot]
}
