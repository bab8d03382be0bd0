package theft

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A Leftover is a machine that has access from the key, which the cut-off does not end.
type Leftover struct {
	*trust.Credential
	// Reinstated says that the key had vouched for it, and Resumed that the key ended its suspension.
	Reinstated, Resumed bool
	// Holder is that of the suspension which it should have, or zero.
	Holder roster.Holder
	// Tags are those that it should lose, and Since the height at which the key first gave it any.
	Tags  roster.Tags
	Since uint64
}

// leftovers returns them by slot, as they are at the ledger's head once a change is in force.
func (t *trace) leftovers(removal *trust.Change) (left []Leftover) {
	head := t.log.State()
	for k := range t.log.Credentials() {
		entry, l := head.Roster.Entry(k.Slot), Leftover{Credential: k}
		if r, found := t.resumed[k.Slot]; found && r.machine.Names(k.Target()) {
			l.Resumed = entry.Standing.Holder != roster.Approvers && (!r.idle || !entry.Standing.Suspended())
		}
		if _, found := t.vouched[identityOf(k.Identity)]; found {
			l.Reinstated = entry.Standing.Holder != roster.Approvers && !removal.Keeps(k.Target()) && (k.StandsIn() || !removal.Authority.CutsOff(k))
		}
		if l.Resumed && !l.Reinstated && t.resumed[k.Slot].idle {
			l.Holder = roster.Idleness
		} else if l.Resumed || l.Reinstated {
			l.Holder = roster.Approvers
		}
		if b := t.tagged[identityOf(k.Identity)]; b != nil {
			l.Tags, l.Since = common(b.among(entry.Binding.Grants), removal.Authority.HonouredTags(entry.Binding)), b.since
		}
		if l.Holder != 0 || l.Tags != "" {
			left = append(left, l)
		}
	}
	return left
}

// doubted returns the machines that are in after a suspension, and that the key may have resumed in lost blocks.
func (t *trace) doubted() (machines []*trust.Credential) {
	for k := range t.log.Credentials() {
		standing := t.log.State().Roster.Entry(k.Slot).Standing
		if _, traced := t.resumed[k.Slot]; t.lost && standing.Times != 0 && !standing.Suspended() && !t.explained[k.Slot] && !traced {
			machines = append(machines, k)
		}
	}
	return machines
}

// Foretell returns what a change would leave over of the signers that it removes as stolen, and the machines that are in doubt.
func Foretell(log *ledger.Ledger, current *trust.Authority, change *trust.Change) (left []Leftover, doubted []*trust.Credential, _ error) {
	for _, id := range current.NewHandOvers(&change.Authority) {
		if handOver := change.Authority.HandOver(id); handOver.Stolen {
			t := newTrace(log, id, handOver.CutOff.Height, handOver.CutOff.Height)
			for t.behind() {
				if err := t.step(); err != nil {
					return nil, nil, err
				}
			}
			left, doubted = append(left, t.leftovers(change)...), append(doubted, t.doubted()...)
		}
	}
	return left, doubted, nil
}
