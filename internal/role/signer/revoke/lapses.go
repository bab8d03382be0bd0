package revoke

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

// A signer never signs a hold again by itself. One that was cut off may have signed on a ticket that approvers had burnt,
// and then no other node reports the loss. So the signer watches each machine that it blocks, until the log has done so too.

// A lapse is such a machine.
type lapse struct {
	machine trust.Target
	// A suspension is sealed once the machine's count of them differs from times, which may be unknownTimes.
	suspend bool
	times   uint16
	// sealed says that the log has the signer's hold, with effect.
	sealed bool
	// late says that a release was proposed before the hold, so its approvers cannot have seen that.
	late bool
	// ended is the log's date when the hold ended, or 0 while it is in force.
	ended uint64
}

// unknownTimes stands for the count of a signer that has yet to catch up. Its disk may be old, and later blocks may have earlier suspensions.
const unknownTimes = math.MaxUint16

// Code implements codec.Value.
func (l *lapse) Code(c *codec.Coder) {
	l.machine.Code(c)
	c.Bool(&l.suspend)
	codec.Uint(c, &l.times)
	c.Bool(&l.late)
	codec.Uint(c, &l.ended)
}

func (l *lapse) key() []byte { return rows.Key(rows.Lapses, sha256.Sum256(codec.Encode(&l.machine))) }

type lapses struct {
	view      *view.View
	byMachine map[trust.Target]*lapse
}

func (all *lapses) load(v *view.View) error {
	stored, err := rows.Load[lapse](v.Disk, rows.Lapses)
	all.view, all.byMachine = v, map[trust.Target]*lapse{}
	for _, l := range stored {
		all.byMachine[l.machine] = l
	}
	return err
}

// watch lets no suspension take the place of a revocation.
func (all *lapses) watch(machine trust.Target, suspend, late bool) {
	if known := all.byMachine[machine]; known == nil || known.suspend || !suspend {
		all.keep(&lapse{machine: machine, suspend: suspend, times: all.timesOf(machine), late: late})
	}
}

func (all *lapses) timesOf(machine trust.Target) uint16 {
	if !all.view.Ready() {
		return unknownTimes
	}
	return all.view.Standing(machine).Times
}

func (all *lapses) keep(l *lapse) {
	all.byMachine[l.machine] = l
	rows.Put(all.view.Disk, l.key(), l)
}

func (all *lapses) sorted() []*lapse {
	return slices.SortedFunc(maps.Values(all.byMachine), func(a, b *lapse) int { return bytes.Compare(a.key(), b.key()) })
}

// review forgets the machines that are out, and old lapses. Released says that the signer has followed a release from its proposal on.
func (all *lapses) review(open []openHold, released bool) {
	v := all.view
	now := v.Head().Header.Time
	for _, l := range all.sorted() {
		sealed := l.suspend && v.Standing(l.machine).Times != l.times
		if l.suspend && l.times == unknownTimes {
			if l.times = all.timesOf(l.machine); l.times == unknownTimes {
				continue
			}
			all.keep(l)
			sealed = v.Standing(l.machine).Suspended() && covering(open, l.machine, true) == nil
		}
		if !v.StillIn(v.AsLogged(l.machine)) { // the hold is in vain if it named an admission that had ended, and there is a later one
			sealed = v.Latest(l.machine) == l.machine || l.sealed
		}
		ends := l.ended == 0 && covering(open, l.machine, l.suspend) == nil
		switch {
		case sealed, ends && released && !l.late, l.ended > 0 && now >= l.ended+uint64(blocklist.ReportFor.Milliseconds()):
			delete(all.byMachine, l.machine)
			rows.Delete(v.Disk, l.key())
		case ends:
			l.ended = max(1, now)
			all.keep(l)
		}
	}
}

// noteSealed marks the machines that the signer's holds have revoked in some blocks.
func (all *lapses) noteSealed(applied []trust.Applied) {
	for i := range applied {
		for _, e := range applied[i].Entries {
			if h := e.Update.Hold; h != nil && !h.Suspend && all.view.IsOwn(h.Signer) && e.Outcomes[0].Refusal == 0 {
				for machine, l := range all.byMachine {
					l.sealed = l.sealed || h.Machine.Names(machine)
				}
			}
		}
	}
}

// Watch has the signer report some machines if they are in, and no hold of its own is in force.
func (r *Revoker) Watch(machines []trust.Target) {
	for _, machine := range machines {
		r.lapses.watch(machine, false, false)
	}
}

// Alarms name the machines that are in although this signer blocked them.
func (r *Revoker) Alarms() []string {
	var in []*trust.Credential
	for _, l := range r.lapses.sorted() {
		machine := r.view.Latest(l.machine)
		if k := r.view.Ledger.Directory().Holder(r.view.AsLogged(machine)); l.ended > 0 && k != nil && !r.view.Denials().Blocks(machine) {
			in = append(in, k)
		}
	}
	if names, _ := view.Spell(in); names != "" {
		return []string{"lapsed: these machines are in, or only suspended, because what this signer signed to block them ended without effect: " + names + ". Revoke or suspend those that must stay out"}
	}
	return nil
}
