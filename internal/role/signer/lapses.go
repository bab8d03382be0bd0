package signer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

// A signer never signs a denial again by itself. If one of its denials ends while the machine is in, it raises an alarm.

// lapsePrefix starts the rows of lapses, by the hash of their machine.
const lapsePrefix = "SL"

// A lapse is a machine that this signer has denied and that has yet to go.
type lapse struct {
	machine trust.Target
	// ended is the log's date when the denial ended, or 0 while it is in force.
	ended uint64
}

// Code implements codec.Value.
func (l *lapse) Code(c *codec.Coder) {
	l.machine.Code(c)
	codec.Uint(c, &l.ended)
}

func (l *lapse) key() []byte { return rows.Key(lapsePrefix, sha256.Sum256(codec.Encode(&l.machine))) }

// watchDenied notes that the signer has denied some machines.
func (s *Signer) watchDenied(machines ...trust.Target) {
	for _, machine := range machines {
		if s.lapses[machine] == nil || s.lapses[machine].ended > 0 {
			l := &lapse{machine: machine}
			s.lapses[machine] = l
			rows.Put(s.disk, l.key(), l)
		}
	}
}

// loadLapses also turns the commands that 0.9.1 kept into alarms.
func (s *Signer) loadLapses() error {
	stored, err := rows.Load[lapse](s.disk, lapsePrefix)
	if err != nil {
		return err
	}
	s.lapses = map[trust.Target]*lapse{}
	for _, l := range stored {
		s.lapses[l.machine] = l
	}
	var taken kv.Batch
	kept, err := migrate.TakeKeptCommands(s.disk, &taken)
	if errors.Is(err, migrate.ErrBadRow) {
		return fmt.Errorf("%w: %w", ledger.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	s.watchDenied(kept.Revoked...)
	for _, w := range kept.Withdrawals {
		_ = s.book.Unfinished(admit.Subjects(w.Depots, w.Names), w.Known) // it is refused if the signer has been removed
	}
	s.disk.Put(&taken)
	return nil
}

// reviewLapses forgets the machines that have gone, those whose release the signer has watched, and old lapses.
func (s *Signer) reviewLapses() {
	if len(s.lapses) == 0 {
		return
	}
	id, err := s.view.ID()
	denied, now := view.Retargeted(s.ownDenied(id), s.view.AsLogged), s.state().Header.Time
	watched := err == nil && s.budget(id) == 0 && slices.ContainsFunc(s.proposals, func(h *held) bool { return h.Kind == proposal.KindRelease && h.Release.Signer == id })
	for _, l := range s.sortedLapses() {
		ends := l.ended == 0 && !slices.Contains(denied, s.view.AsLogged(l.machine))
		switch {
		case !s.view.StillIn(s.view.AsLogged(l.machine)), ends && watched, l.ended > 0 && now >= l.ended+uint64(denial.ReportFor.Milliseconds()):
			delete(s.lapses, l.machine)
			rows.Delete(s.disk, l.key())
		case ends:
			l.ended = max(1, now)
			rows.Put(s.disk, l.key(), l)
		}
	}
}

func (s *Signer) sortedLapses() []*lapse {
	return slices.SortedFunc(maps.Values(s.lapses), func(a, b *lapse) int { return bytes.Compare(a.key(), b.key()) })
}

// lapsedAlarms name the machines that are in although this signer denied them.
func (s *Signer) lapsedAlarms() []string {
	var in []*trust.Credential
	for _, l := range s.sortedLapses() {
		if k := s.ledger.Directory().Holder(s.view.AsLogged(l.machine)); l.ended > 0 && k != nil && !s.Denials().Blocks(l.machine) {
			in = append(in, k)
		}
	}
	if names, _ := view.Spell(in); names != "" {
		return []string{"lapsed: these machines are in, because this signer's revocations of them ended before they were sealed: " + names + ". Revoke those that must stay out"}
	}
	return nil
}
