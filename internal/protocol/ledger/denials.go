package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notices"
)

type storedDenials struct {
	loaded []trust.Denial
	rows   map[trust.Hash]bool
	// arrivals is the highest number in the order of arrival, which is the order in which a leader seals denials.
	arrivals uint64
	// converted are those that are on disk only as notices.
	converted []trust.Denial
	notices   bool
}

func denialAt(d *trust.Denial) codec.Value {
	return codec.Func(func(c *codec.Coder) { trust.CodeDenial(c, d) })
}

func (l *Ledger) loadDenials() error {
	var plain, dated notices.List
	var count uint64
	d := &l.denials
	d.rows = map[trust.Hash]bool{}
	found, noticesErr := l.get(noticesRow.key(), &plain)
	_, datedErr := l.get(datedRow.key(), &dated)
	_, countErr := l.get(deniedRow.key(), number(&count))
	err := l.scan(denialRows.key(), func(key, row []byte) error {
		var denial trust.Denial
		if err := decode(key, bytes.Clone(row), denialAt(&denial)); err != nil {
			return err
		}
		d.loaded, d.rows[denial.ID()] = append(d.loaded, denial), true
		return nil
	})
	if err := errors.Join(noticesErr, datedErr, countErr, err, l.sortDenials()); err != nil {
		return err
	}
	if !found || count != uint64(len(d.rows)) {
		return damaged("some denials are missing")
	}
	all := slices.Concat(plain, dated)
	d.notices, d.converted = len(all) > 0, all.Denials(&l.State().Sight)
	d.loaded = append(d.loaded, d.converted...)
	return nil
}

// sortDenials puts the loaded ones in the order of their arrival. Those that 0.8.0 stored have no number, and come first.
func (l *Ledger) sortDenials() (err error) {
	d, order := &l.denials, map[trust.Denial]uint64{}
	for _, denial := range d.loaded {
		id, arrival := denial.ID(), uint64(0)
		if _, err = l.get(arrivalRows.key(id[:]...), number(&arrival)); err != nil {
			return err
		}
		order[denial], d.arrivals = arrival, max(d.arrivals, arrival)
	}
	slices.SortStableFunc(d.loaded, func(a, b trust.Denial) int { return cmp.Compare(order[a], order[b]) })
	return nil
}

// Denials returns those that were stored when the ledger was opened, in the order of their arrival.
func (l *Ledger) Denials() []trust.Denial { return l.denials.loaded }

// KeepDenials adds a denial, unless it is nil, and deletes others, in one write of their own rows.
func (l *Ledger) KeepDenials(news trust.Denial, forgotten []trust.Hash) error {
	d := &l.denials
	if news == nil && len(forgotten) == 0 && !d.notices {
		return nil
	}
	var w writer
	add := func(denial trust.Denial) {
		id := denial.ID()
		if !d.rows[id] {
			d.arrivals++
			w.put(arrivalRows.key(id[:]...), number(&d.arrivals))
		}
		d.rows[id] = true
		w.put(denialRows.key(id[:]...), denialAt(&denial))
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
		delete(d.rows, id)
		w.batch.Delete(denialRows.key(id[:]...))
		w.batch.Delete(arrivalRows.key(id[:]...))
	}
	w.put(deniedRow.key(), number(new(uint64(len(d.rows)))))
	if err := l.db.Write(&w.batch); err != nil {
		return fmt.Errorf("store denials: %w", err)
	}
	return nil
}
