package ledger

import "meshlock/internal/core/trust"

// putSought marks the machines that had left when someone meant to revoke them.
func (w *writer) putSought(sought *trust.Sought, stored reader) {
	for _, machine := range sought.Machines {
		if m := w.former(machine.Identity, stored); m != nil && m.End.Kind == trust.KindLeave {
			w.put(soughtRows.key(m.Identity[:]...), nothing)
			w.putVacated(m.Credential, trust.KindRevoke)
		}
	}
}

// Requested reports whether the log has a request to revoke a machine that has left. Any goroutine may call it, with the ledger's Records.
func (l *Ledger) Requested(m Machine, records []*trust.Logged) (bool, error) {
	if found, err := l.get(soughtRows.key(m.Identity[:]...), nothing); found || err != nil {
		return found, err
	}
	old, err := l.OldNotes(m.Credential, new(trust.Entry), records)
	return old.Requested(m.End.Height), err
}
