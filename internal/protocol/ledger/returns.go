package ledger

import (
	"encoding/binary"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A reinstatement is a new admission of an identity that has a former row. That row moves to the past rows,
// so an identity is either current or former, and its earlier admissions stay on record.

// A Past is an admission that ended, and whose machine was then reinstated.
type Past struct {
	Machine
	// Returned is the height of the reinstatement, or the last of the gap that has it.
	Returned uint64
}

// Code implements codec.Value.
func (p *Past) Code(c *codec.Coder) {
	p.Machine.Code(c)
	codec.Uint(c, &p.Returned)
}

// PastOf returns the admissions of an identity that a reinstatement has followed, oldest first. Any goroutine may call it.
func (l *Ledger) PastOf(identity trust.PublicKey) ([]Past, error) {
	return l.scanPast(pastRows.key(identity[:]...))
}

func (r reader) scanPast(prefix []byte) (past []Past, err error) {
	err = r.scanUnder(prefix, func(key, row []byte) error {
		var p Past
		err := decode(key, row, &p)
		if err == nil {
			past = append(past, p)
		}
		return err
	})
	return past, err
}

func (w *writer) putFormer(m *Machine) {
	if w.ended == nil {
		w.ended = map[trust.PublicKey]*Machine{}
	}
	w.ended[m.Identity] = m
	w.put(formerRows.key(m.Identity[:]...), m)
}

// former returns an identity's former row after the batch so far, or nil. A row that cannot be read is reported by whoever next reads it.
func (w *writer) former(identity trust.PublicKey, stored reader) *Machine {
	m, changed := w.ended[identity]
	if changed {
		return m
	}
	m = new(Machine)
	if found, err := stored.get(formerRows.key(identity[:]...), m); !found || err != nil {
		return nil
	}
	return m
}

// putReturn moves a former row. There is none if this ledger knew the machine only by a stand-in, or not at all.
func (w *writer) putReturn(identity trust.PublicKey, height uint64, stored reader) {
	m := w.former(identity, stored)
	if m == nil {
		return
	}
	if w.ended == nil {
		w.ended = map[trust.PublicKey]*Machine{}
	}
	w.ended[identity] = nil
	w.batch.Delete(formerRows.key(identity[:]...))
	w.put(binary.BigEndian.AppendUint64(pastRows.key(identity[:]...), m.End.Height), &Past{*m, height})
}

// findLostReturns moves the former rows of machines that are in the roster at the end of a gap.
func (l *Ledger) findLostReturns(w *writer, next *trust.State, gaps []Gap) error {
	if len(gaps) == len(l.Gaps()) || !next.Authority().HasTickets() {
		return nil
	}
	in := identitiesIn(next)
	isBack := func(m Machine) bool { return in[[8]byte(m.Identity[:])] }
	back, err := l.former(l.State(), false, isBack)
	for _, m := range w.ended {
		if m != nil && isBack(*m) {
			back = append(back, *m)
		}
	}
	for _, m := range back {
		w.putReturn(m.Identity, next.Height(), l.reader)
	}
	return err
}

// identitiesIn returns the start of each identity that a head's roster is bound to. Only the roster says whether an identity is in.
func identitiesIn(head *trust.State) map[[8]byte]bool {
	in := make(map[[8]byte]bool, head.Summary.Machines)
	for slot := range head.Roster.Depots() {
		if b := head.Roster.Entry(slot).Binding; b.Bound() {
			in[b.Identity] = true
		}
	}
	return in
}
