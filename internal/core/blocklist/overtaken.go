package blocklist

import (
	"bytes"
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Approvals from before a change cannot be told from ones that a thief completed afterwards, so no node takes an approved denial
// once its epoch has ended. But a quorum of signers that took it in time can vote its effect into the log, where all machines see it.

// An Overtaken is an approved denial that is Stale. It is good until the list next changes.
type Overtaken struct {
	// Name is the same on every node that has the denial.
	Name trust.Hash

	list  *List
	entry *entry
}

// Overtaken lists them by name.
func (l *List) Overtaken() (all []Overtaken) {
	for _, e := range l.entries {
		name := e.id
		if leftover, is := e.rule.(order); is && leftover.Opening == noOpening {
			if name = leftover.Root; len(leftover.Approvals) < 2 {
				continue // it stands for one signer's denial, for which no ticket would pay
			}
		}
		if e.now == Stale && !isHold(e.rule) {
			all = append(all, Overtaken{name, l, e})
		}
	}
	slices.SortFunc(all, func(a, b Overtaken) int { return bytes.Compare(a.Name[:], b.Name[:]) })
	return all
}

// Ends returns, by slot, what the log lacks of the denial's effect on machines. The directory is that of the list's head.
//
// The machines that a removal cuts off are suspended, since approvers may yet want some of them.
func (o Overtaken) Ends(directory *trust.Directory) (ends []trust.HealEnd) {
	head := o.list.whole
	add := func(k *trust.Credential, suspend bool) {
		if suspend {
			ends = append(ends, head.Settings().Suspension(k.Target().Ref()))
		} else {
			ends = append(ends, trust.HealEnd{Machine: k.Target().Ref()})
		}
	}
	for item := range o.entry.count() {
		if k := directory.Ref(o.entry.ref(item)); k != nil && !o.entry.done(head, item) {
			add(k, suspends(o.entry.rule))
		}
	}
	if r, is := o.entry.rule.(removal); is {
		for k := range directory.Credentials() {
			entry := head.Entry(k.Slot)
			if !k.StandsIn() && r.cutsOff(o.list, k) && entry.Standing.Holder != roster.Approvers {
				add(k, true)
			} else if tags := r.endsTags(o.list, entry.Binding); tags != "" {
				ends = append(ends, trust.HealEnd{Machine: k.Target().Ref(), Untag: tags})
			}
		}
	}
	slices.SortStableFunc(ends, func(a, b trust.HealEnd) int { return cmp.Compare(a.Machine.Slot, b.Machine.Slot) })
	return ends
}

// Dismissed returns the list as a dismissal would leave it.
func (l *List) Dismissed() *List {
	after := l.Clone()
	after.drop(func(e *entry) bool { return e.now == Stale && !isHold(e.rule) })
	after.reindex()
	after.review(nil)
	return after
}

// Suspects lists the current signers that an overtaken removal takes for stolen.
func (l *List) Suspects() (ids []trust.SignerID) {
	if !l.whole.Authority().HasTickets() {
		return nil // a leader of 0.9.1 could not learn what voters refuse
	}
	for _, r := range l.removals {
		for _, id := range l.whole.Authority().ActiveIDs() {
			if r.ousts(l, l.whole, id) != nil && r.fate(l) == Stale && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
