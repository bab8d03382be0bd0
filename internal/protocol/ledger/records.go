package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// The ledger numbers the log's records from zero, and keeps each in a row of its own. The directory's Registry has
// only those since the latest recovery, because only they decide anything. The rows keep the earlier ones too, so that
// an operator can still ask about a token that a recovery ended.

// Records returns the records in the ledger's blocks, in the log's order, without those that only explain. The list only grows,
// and any goroutine may read it later. It is empty until the directory is set.
func (l *Ledger) Records() []*trust.Logged { return slices.Clip(l.records) }

// recordsOf returns the records among some effects that the ledger keeps rows for.
func recordsOf(effects []trust.Effect) (records []*trust.Logged) {
	for _, e := range effects {
		if e.Logged != nil && e.Kind != trust.KindNote && e.Kind != trust.KindReason && e.Kind != trust.KindSought {
			records = append(records, e.Logged)
		}
	}
	return records
}

// putRecords writes the rows of some records, and follows them in memory if the directory is set.
func (l *Ledger) putRecords(w *writer, records []*trust.Logged) {
	if len(records) == 0 {
		return
	}
	for _, record := range records {
		w.put(recordRows.at(l.recordRows), record)
		l.recordRows++
	}
	w.put(recordCountRow.key(), number(&l.recordRows))
	if !l.Loading() {
		l.records = append(l.records, records...)
	}
}

func (d *Loaded) loadRecords(r reader, _ *trust.State) error {
	var written uint64
	if _, err := r.get(recordCountRow.key(), number(&written)); err != nil {
		return err
	}
	err := r.scan(recordRows.key(), func(key, row []byte) error {
		record := new(trust.Logged)
		if err := decode(key, bytes.Clone(row), record); err != nil {
			return err
		}
		d.records = append(d.records, record)
		if record.Height > d.began {
			d.directory.Registry.Add(record)
		} else if freed, is := record.Record.(*trust.Freed); is && freed.Tags != "" {
			d.freedEarlier[freed.Name] = freed.Tags
		}
		return nil
	})
	if err == nil && uint64(len(d.records)) != written {
		return damaged("it has %d of %d records", len(d.records), written)
	}
	return err
}

// TagsAtEnd returns the tags that a former machine had when it went, by some of a ledger's Records.
func TagsAtEnd(m Machine, records []*trust.Logged) roster.Tags { return TaggingAtEnd(m, records).Tags }

// TaggingAtEnd is TagsAtEnd with the grants.
func TaggingAtEnd(m Machine, records []*trust.Logged) (tags trust.Tagging) {
	at, _ := slices.BinarySearchFunc(records, m.End.Height, func(l *trust.Logged, height uint64) int { return cmp.Compare(l.Height, height) })
	for ; at < len(records) && records[at].Height == m.End.Height; at++ {
		if freed, is := records[at].Record.(*trust.Freed); is && freed.Machine.Names(m.Target()) && freed.Name == m.NameHash() {
			tags = freed.Tagging
		}
	}
	return tags
}

// TagsOfName returns the tags that a name has kept. The directory has only the records since the latest recovery, and this goes by earlier ones too.
func (l *Ledger) TagsOfName(name string) roster.Tags {
	if tags := l.directory.Registry.TagsOfName(name); tags != "" || len(l.freedEarlier) == 0 {
		return tags
	}
	return l.freedEarlier[trust.NameHashOf(name)]
}
