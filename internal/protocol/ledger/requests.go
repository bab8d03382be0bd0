package ledger

import (
	"bytes"

	"meshlock/internal/core/trust"
)

// A machine may have left by the time that someone revokes it. No statement is signed then, but a late repeat of the command
// must still spare the next holder of its name. So the signer logs the request's reason, with the start of that identity for its salt.

// RequestFor returns the record of a request to revoke a machine that has left.
func RequestFor(identity trust.PublicKey, text, actor string) *trust.Reason {
	return &trust.Reason{Salt: [16]byte(identity[:]), Text: text, Actor: actor}
}

// LeaverOf returns the machine for which a reason is a request, or nil. Any goroutine may call it.
func (l *Ledger) LeaverOf(reason *trust.Reason) *Machine { return l.leaverOf(reason) }

// leaverOf leaves a row that cannot be read to be reported by whoever next reads it.
func (r reader) leaverOf(reason *trust.Reason) (leaver *Machine) {
	_ = r.scanUnder(formerRows.key(reason.Salt[:]...), func(key, row []byte) error {
		if m := new(Machine); decode(key, row, m) == nil && m.End.Kind == trust.KindLeave {
			leaver = m
		}
		return nil
	})
	return leaver
}

func (w *writer) putRequest(reason *trust.Reason, stored reader) {
	leaver := stored.leaverOf(reason)
	for identity, m := range w.ended {
		if m != nil && m.End.Kind == trust.KindLeave && bytes.HasPrefix(identity[:], reason.Salt[:]) {
			leaver = m
		}
	}
	if leaver != nil {
		w.put(requestRows.key(leaver.Identity[:]...), nothing)
		w.putVacated(leaver.Credential, trust.KindRevoke)
	}
}

// Requested reports whether the log has a request to revoke a machine that has left. Any goroutine may call it, with the ledger's Records.
func (l *Ledger) Requested(m Machine, records []*trust.Logged) (bool, error) {
	if found, err := l.get(requestRows.key(m.Identity[:]...), nothing); found || err != nil {
		return found, err
	}
	old, err := l.OldNotes(m.Credential, new(trust.Entry), records)
	return old.Requested(m.End.Height), err
}
