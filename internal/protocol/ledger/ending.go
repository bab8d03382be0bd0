package ledger

import (
	"slices"

	"meshlock/internal/core/trust"
)

// Ending returns the entry that took a former machine out of the roster. It is
// shared, and must not be changed.
func (l *Ledger) Ending(m Machine) (*trust.Entry, error) {
	block, err := l.Decoded(m.End.Height)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(block.Entries, func(e trust.Entry) bool { return caused(&e, m.End.Kind, m.Identity) })
	if i < 0 {
		return nil, damaged("block %d does not end machine %s", m.End.Height, m.Identity)
	}
	return &block.Entries[i], nil
}
