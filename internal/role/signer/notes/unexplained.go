package notes

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A denial waits for no disk, so a crash can leave a revocation whose request nobody remembers.

// alone follows the machines that the signer has lately revoked on its own budget.
type alone struct {
	read     bool
	machines []trust.Target
}

func (b *Book) followRevocations(applied []trust.Applied) {
	id, err := b.signer.ID()
	for i := 0; i < len(applied) && b.alone.read && err == nil; i++ {
		for j := range applied[i].Entries {
			e := &applied[i].Entries[j]
			if !e.Update.Revokes() || len(e.Update.Approvals) > 0 || e.Update.Signer != id {
				continue
			}
			for _, outcome := range e.Outcomes {
				if outcome.Refusal == 0 {
					b.alone.machines = append(b.alone.machines, outcome.Old.Target())
				}
			}
		}
	}
}

func (b *Book) readRevocations(from uint64) error {
	id, _ := b.signer.ID()
	revoked, err := b.ledger.Search(ledger.Filter{Former: true, Also: func(m ledger.Machine) bool {
		return m.End != nil && m.End.Kind == trust.KindRevoke && m.End.Revoker == id && m.End.Height >= from
	}})()
	for _, m := range revoked {
		if e, err := b.ledger.Ending(m); err != nil {
			return err
		} else if len(e.Update.Approvals) == 0 {
			b.alone.machines = append(b.alone.machines, m.Target())
		}
	}
	b.alone.read = err == nil
	return err
}

// Unexplained returns the machines that the signer has denied, or has revoked alone since about
// the day began, for a request of which it has no trace. Any of its permits may have made that.
// It leaves out what was revoked before the store's memory began, since no trace of that is to be expected.
func (b *Book) Unexplained(denied []trust.Target, dayBegan func() uint64) ([]trust.Target, error) {
	if began, known := b.memoryBegan(); known && !b.alone.read {
		if err := b.readRevocations(max(dayBegan(), began+1)); err != nil {
			return nil, err
		}
	}
	explained := func(m trust.Target) bool {
		latest, _ := b.Latest(m.Identity) // a failure stops the signer
		return latest != Motive{} || b.KeptSilent(m.Identity)
	}
	b.alone.machines = slices.DeleteFunc(b.alone.machines, explained)
	return slices.Concat(b.alone.machines, slices.DeleteFunc(slices.Clone(denied), explained)), nil
}
