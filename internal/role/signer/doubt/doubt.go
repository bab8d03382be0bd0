// Package doubt keeps up the alarms about machines that are in, or out, against an operator's order.
//
// The log cannot take a vouch back, and a lost branch's head does not hold its vouches. Only a revocation or a new
// vouch makes up for either, and nobody has approved those. So the signer asks for them until an operator has decided.
package doubt

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

// A doubt is a machine that is in, or out, against an operator's order.
type doubt struct {
	machine trust.Target
	// stolen is the signer that first vouched for it.
	stolen trust.SignerID
	// spared says that one removal kept it, and another shuts it out. Otherwise a lost branch had let it back in.
	spared bool
}

// Code implements codec.Value.
func (d *doubt) Code(c *codec.Coder) {
	d.machine.Code(c)
	codec.Uint(c, &d.stolen)
	c.Bool(&d.spared)
}

// A List has one signer's doubts.
type List struct {
	view   *view.View
	doubts map[trust.Target]doubt
}

// Open loads them.
func Open(v *view.View) (*List, error) {
	stored, err := rows.Load[doubt](v.Disk, rows.Doubts)
	l := &List{view: v, doubts: map[trust.Target]doubt{}}
	for _, d := range stored {
		l.doubts[d.machine] = *d
	}
	return l, err
}

// keep reports whether the doubt is new.
func (l *List) keep(d doubt) bool {
	if l.doubts[d.machine] == d {
		return false
	}
	rows.Put(l.view.Disk, rows.Key(rows.Doubts, d.machine.Identity), &d)
	l.doubts[d.machine] = d
	return true
}

// LetStay ends the doubt about a spared machine, for which the operator vouches.
func (l *List) LetStay(machine trust.Target) {
	if l.doubts[machine].spared {
		rows.Delete(l.view.Disk, rows.Key(rows.Doubts, machine.Identity))
		delete(l.doubts, machine)
	}
}

// doubted returns, by slot, the machines of some doubts that the log has not ended.
func (l *List) doubted(wanted func(doubt) bool) []*trust.Credential {
	var machines []trust.Target
	for _, d := range l.doubts {
		cutOff := l.view.IsCutOff(d.machine)
		stillOut := !d.spared && cutOff && l.view.Ledger.Directory().Target(d.machine).RestsOn(d.stolen)
		if wanted(d) && (stillOut || d.spared && !cutOff) {
			machines = append(machines, d.machine)
		}
	}
	slices.SortFunc(machines, func(a, b trust.Target) int { return int(a.Slot) - int(b.Slot) })
	return l.view.Logged(machines)
}

// keptSince returns the machines that a hand-over cuts off, and that are in because a removal of the same signer kept them.
// It reads the changes that opened the epochs from one on, up to the first that is as strict.
func (l *List) keptSince(epoch uint32, id trust.SignerID, asked *trust.HandOver, wanted func(trust.Target) bool) (kept []*trust.Credential) {
	openings := l.view.Head().OpeningsFrom(min(max(epoch, 1)-1, l.view.Head().Authority().Epoch))
	for i, opening := range openings[1:] {
		next := &opening.Summary.Authority
		if !slices.Contains(openings[i].Summary.Authority.NewHandOvers(next), id) {
			continue
		}
		sealed := next.Signers[id].HandOver
		// A block that a recovery skipped does not say whom it kept.
		if block, err := l.view.Ledger.Decoded(opening.Header.Height); err == nil {
			for _, r := range trust.KeptIn(block.Entries) {
				k := l.view.Ledger.Directory().Target(r.Machine)
				if k != nil && k.Vouched == block.Header.Height && !wanted(r.Machine) && !l.view.IsCutOff(r.Machine) && (asked.Covers(sealed) || k.Admitted > asked.CutOff.Height) {
					kept = append(kept, k)
				}
			}
		}
		if sealed.Covers(asked) {
			break
		}
	}
	return kept
}

// thefts lists the signers that a change, which may be nil, removes as stolen, or whose cut-offs it corrects.
func (l *List) thefts(change *trust.Change) []trust.SignerID {
	if change == nil {
		return nil
	}
	head, next := l.view.Head(), &change.Authority
	before := &head.OpeningOf(min(max(next.Epoch, 1)-1, head.Authority().Epoch)).Summary.Authority
	return slices.DeleteFunc(before.NewHandOvers(next), func(id trust.SignerID) bool { return !next.Signers[id].HandOver.Stolen })
}

// NoteSpared follows a change that has all its approvals, and reports whether another removal that overtook it has raised new doubts.
func (l *List) NoteSpared(change *trust.Change) (news bool) {
	for _, id := range l.thefts(change) {
		for _, k := range l.keptSince(change.Authority.Epoch, id, change.Authority.Signers[id].HandOver, change.Keeps) {
			news = l.keep(doubt{k.Target(), id, true}) || news
		}
	}
	return news
}

// Unfinished says why a removal that the log has settled is not done, if so.
func (l *List) Unfinished(change *trust.Change) error {
	return l.StillIn(l.thefts(change), change.Keeps)
}

// StillIn names the unwanted machines that an overtaken removal of some signers would have shut out. It returns nil if there are none.
func (l *List) StillIn(stolen []trust.SignerID, wanted func(trust.Target) bool) error {
	return errStillIn(l.doubted(func(d doubt) bool { return d.spared && slices.Contains(stolen, d.stolen) && !wanted(d.machine) }))
}

// StaysIn returns the machines that a change would shut out, had no other removal kept them.
func (l *List) StaysIn(change *trust.Change) (kept []*trust.Credential) {
	for _, id := range l.thefts(change) {
		kept = append(kept, l.keptSince(1, id, change.Authority.Signers[id].HandOver, change.Keeps)...)
	}
	return kept
}

// ErrIncomplete reports a removal that cannot shut out all the machines that it was approved to.
var ErrIncomplete = errors.New("a signer's removal is not complete")

func errStillIn(kept []*trust.Credential) error {
	if len(kept) == 0 {
		return nil
	}
	names, identities := view.Spell(kept)
	return fmt.Errorf("%w, because another removal has kept machines that are still in: %s. Finish it with `meshlock revoke %s`", ErrIncomplete, names, identities)
}

// NoteLostVouches finds the machines that were cut off before a fork, and have another credential on the rival branch.
func (l *List) NoteLostVouches(rival *trust.State) {
	live := l.view.Head()
	later := trust.Above(live.Epochs[1:], l.view.Feed.PartingOf(rival).Likely)
	atFork := &live.Epochs[len(live.Epochs)-len(later)-1].Summary.Authority
	for k := range l.view.Ledger.Credentials() {
		stolen, cutOff := atFork.CutOffBy(k)
		if k.StandsIn() || !cutOff {
			continue
		}
		if rival.Holds(k.Target()) && rival.Roster.Entry(k.Slot).Fingerprint != k.Fingerprint() {
			l.keep(doubt{k.Target(), stolen, false})
		}
	}
}

// Alarms name the machines, and the commands that decide.
func (l *List) Alarms() (alarms []string) {
	if err := errStillIn(l.doubted(func(d doubt) bool { return d.spared })); err != nil {
		alarms = append(alarms, fmt.Sprintf("lapsed: %v. If a machine is to stay, run `meshlock sign --again` for it on each signer that has this alarm", err))
	}
	if names, _ := view.Spell(l.doubted(func(d doubt) bool { return !d.spared })); names != "" {
		alarms = append(alarms, "lapsed: machines that a lost branch had let back in are cut off again: "+names+". Repeat `meshlock sign --again` for each, or revoke it")
	}
	return alarms
}
