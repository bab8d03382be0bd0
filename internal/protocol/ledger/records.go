package ledger

import (
	"slices"

	"meshlock/internal/core/trust"
)

// The ledger numbers the log's records from zero, and keeps each in a row of its own. The directory's Registry has
// only those since the latest recovery, because only they decide anything. The rows keep the earlier ones too, so that
// an operator can still ask about a token that a recovery ended.

// Records returns the records in the ledger's blocks, in the log's order, without the notes and the archived batches of tokens.
// Any goroutine may read the list later. It is empty until the directory is set.
func (l *Ledger) Records() []*trust.Logged { return slices.Clip(l.records) }

// heldRecords are the records that are in memory. Its lists are only appended to, or replaced.
type heldRecords struct {
	records []*trust.Logged
	// numbers has each record's, and tokensHeld counts the tokens in them all.
	numbers    []uint64
	tokensHeld int
}

func (h *heldRecords) hold(record *trust.Logged, number uint64) {
	h.records, h.numbers = append(h.records, record), append(h.numbers, number)
	if batch, isBatch := record.Record.(*trust.TokenBatch); isBatch {
		h.tokensHeld += len(batch.Tokens)
	}
}

// recordsOf returns the records among some effects that the ledger keeps rows for.
func recordsOf(effects []trust.Effect) (records []*trust.Logged) {
	for _, e := range effects {
		if e.Logged != nil && e.Kind != trust.KindNote {
			records = append(records, e.Logged)
		}
	}
	return records
}

// putRecords writes the rows of a block's records, and follows them in memory if the directory is set.
func (l *Ledger) putRecords(w *writer, effects []trust.Effect) {
	records := recordsOf(effects)
	if len(records) == 0 {
		return
	}
	for _, record := range records {
		w.put(recordRows.at(l.recordRows), record)
		if !l.Loading() {
			l.hold(record, l.recordRows)
		}
		l.recordRows++
	}
	w.put(recordCountRow.key(), number(&l.recordRows))
}

// loadRecordsAndTokens reads the records first, since they say which tokens' uses are archived.
func (d *Loaded) loadRecordsAndTokens(r reader, head *trust.State) error {
	var written uint64
	if _, err := r.get(recordCountRow.key(), number(&written)); err != nil {
		return err
	}
	err := r.scanRecords(func(record *trust.Logged, number uint64) error {
		d.recordRows++
		if !d.keepsAll && d.archive.take(record, number, head) {
			return nil
		}
		d.hold(record, number)
		if record.Height > d.began {
			d.directory.Registry.Add(record)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if d.recordRows != written {
		return damaged("it has %d of %d records", d.recordRows, written)
	}
	slices.Sort(d.archive.entries)
	return d.loadTokens(r)
}
