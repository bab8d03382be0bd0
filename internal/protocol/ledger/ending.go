package ledger

import "meshlock/internal/core/trust"

// Ending returns the update that took a former machine out of the roster, and its receipt.
// The update is shared, and must not be changed.
func (l *Ledger) Ending(m Machine) (update *trust.Update, receipt Receipt, err error) {
	receipt, err = l.Find(m.End.Height, func(e *trust.Entry) bool {
		update = &e.Update
		return caused(e, m.End.Kind, m.Identity)
	})
	return update, receipt, err
}
