package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notices"
)

type storedDenials struct {
	loaded []*trust.Denial
	// rows has each denial's number in the order of arrival, which is the order in which a leader seals them.
	// A row of 0.8.0 has no number, and counts as 0.
	rows map[trust.Hash]uint64
	last uint64
	// converted are those that are on disk only as notices.
	converted []*trust.Denial
	notices   bool
}

func denialKey(id trust.Hash, arrival uint64) []byte {
	if arrival == 0 {
		return denialRows.key(id[:]...)
	}
	return binary.BigEndian.AppendUint64(denialRows.key(id[:]...), arrival)
}

func (l *Ledger) loadDenials() error {
	var plain, dated notices.List
	var count uint64
	d := &l.denials
	d.rows = map[trust.Hash]uint64{}
	found, noticesErr := l.get(noticesRow.key(), &plain)
	_, datedErr := l.get(datedRow.key(), &dated)
	_, countErr := l.get(deniedRow.key(), number(&count))
	err := l.scan(denialRows.key(), func(key, row []byte) error {
		denial := new(trust.Denial)
		if err := decode(key, bytes.Clone(row), denial); err != nil {
			return err
		}
		id, arrival := denial.ID(), uint64(0)
		if suffix := bytes.TrimPrefix(key, denialKey(id, 0)); len(suffix) == 8 {
			arrival = binary.BigEndian.Uint64(suffix)
		}
		d.loaded, d.rows[id], d.last = append(d.loaded, denial), arrival, max(d.last, arrival)
		return nil
	})
	if err := errors.Join(noticesErr, datedErr, countErr, err); err != nil {
		return err
	}
	if !found || count != uint64(len(d.rows)) {
		return damaged("some denials are missing")
	}
	slices.SortStableFunc(d.loaded, func(a, b *trust.Denial) int { return cmp.Compare(d.rows[a.ID()], d.rows[b.ID()]) })
	all := slices.Concat(plain, dated)
	d.notices, d.converted = len(all) > 0, all.Denials(&l.State().Sight)
	d.loaded = append(d.loaded, d.converted...)
	return nil
}

// Denials returns those that were stored when the ledger was opened, in the order of their arrival.
func (l *Ledger) Denials() []*trust.Denial { return l.denials.loaded }

// KeepDenials adds a denial, unless it is nil, and deletes others, in one write of their own rows.
func (l *Ledger) KeepDenials(news *trust.Denial, forgotten []trust.Hash) error {
	d := &l.denials
	if news == nil && len(forgotten) == 0 && !d.notices {
		return nil
	}
	var w writer
	add := func(denial *trust.Denial) {
		id := denial.ID()
		if _, stored := d.rows[id]; !stored {
			d.last++
			d.rows[id] = d.last
		}
		w.put(denialKey(id, d.rows[id]), denial)
	}
	if d.notices {
		w.put(noticesRow.key(), new(notices.List))
		w.batch.Delete(datedRow.key())
		for _, denial := range d.converted {
			add(denial)
		}
		d.notices, d.converted = false, nil
	}
	if news != nil {
		add(news)
	}
	for _, id := range forgotten {
		w.batch.Delete(denialKey(id, d.rows[id]))
		delete(d.rows, id)
	}
	w.put(deniedRow.key(), number(new(uint64(len(d.rows)))))
	if err := l.db.Write(&w.batch); err != nil {
		return fmt.Errorf("store denials: %w", err)
	}
	return nil
}
