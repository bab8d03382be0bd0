package ledger

import "meshlock/internal/edge/kv"

// keptRow is a replica's. It is missing unless the store is Kept.
const keptRow table = 'K'

// Kept reports whether this very store has taken part in sealing, and so has all that its
// replica has acknowledged. One that began empty or came from a backup may not.
func (l *Ledger) Kept() (bool, error) { return l.get(keptRow.key(), number(new(uint64))) }

// SetKept says whether it has.
func (l *Ledger) SetKept(kept bool) error {
	if !kept {
		return Disown(l.db)
	}
	var w writer
	w.put(keptRow.key(), number(new(l.State().Height())))
	return l.db.Write(&w.batch)
}

// Disown says that a store is not Kept.
func Disown(db kv.Map) error {
	var batch kv.Batch
	batch.Delete(keptRow.key())
	return db.Write(&batch)
}
