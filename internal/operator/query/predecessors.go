package query

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// This file finds the revoked machines that had a name or mesh address before its present holder.

// predecessors returns a pass over the former machines, for searches that have each found one current machine.
// It is needed only for a name or address that the ledger knows to have had a revoked or a renamed holder.
func (v View) predecessors(searches []*search) (finish func() error) {
	named, byHost, renamed := map[roster.NameHash][]*search{}, map[roster.Host][]*search{}, map[trust.PublicKey][]*search{}
	for _, s := range searches {
		if s.host != 0 && (len(v.Sought) > 0 || v.Ledger.MayHaveRevokedHost(s.host)) {
			byHost[s.host] = append(byHost[s.host], s)
		}
		if !s.has(byName) {
			continue
		}
		if name := trust.NameHashOf(s.text); len(v.Sought) > 0 || v.Ledger.MayHaveRevokedName(name) {
			named[name] = append(named[name], s)
		}
		for _, r := range s.renamed {
			renamed[r.Identity] = append(renamed[r.Identity], s)
		}
	}
	if len(named)+len(byHost)+len(renamed) == 0 {
		return func() error { return nil }
	}
	concerned := func(m ledger.Machine) []*search {
		found := slices.Concat(named[m.NameHash()], byHost[m.Host()], renamed[m.Identity])
		return slices.DeleteFunc(found, func(s *search) bool { return s.candidates[0].Identity == m.Identity }) // it was reinstated
	}
	find := v.Ledger.Search(ledger.Filter{Former: true, Past: true, OnlyFormer: true, Also: func(m ledger.Machine) bool { return len(concerned(m)) > 0 }})
	return func() error {
		revoked, err := find()
		for _, m := range slices.Backward(revoked) { // the latest to go comes last
			if m.End.Kind == trust.KindLeave && !slices.Contains(v.Sought, m.Identity) {
				if meant, err := v.Ledger.Requested(m, v.records); err != nil {
					return err
				} else if !meant {
					continue
				}
			}
			for _, s := range concerned(m) {
				s.predecessor = &m
			}
		}
		return err
	}
}

// lostPredecessors returns a pass for names whose holders joined after the start of a gap. A machine that went
// in that gap and left no record may have had the name first.
func (v View) lostPredecessors(searches []*search) (finish func() error) {
	gaps, admitted := v.Ledger.Gaps(), map[*search]uint64{}
	for _, s := range searches {
		if !s.has(byName) || len(gaps) == 0 {
			continue
		}
		height := v.head.Height()
		if k := v.Ledger.Known(s.candidates[0].Slot); k != nil {
			height = k.Admitted
		}
		if height > gaps[0].After {
			admitted[s] = height
		}
	}
	if len(admitted) == 0 {
		return func() error { return nil }
	}
	find := v.loss()
	return func() error {
		l, err := find()
		first := slices.IndexFunc(l.forgotten, func(count int) bool { return count > 0 })
		if first < 0 {
			return err
		}
		began := l.gaps[first].After
		lowest := v.lowestForgottenHost(l.all, began)
		for s, height := range admitted {
			s.lostPredecessor = height > began && s.candidates[0].Host() > lowest
		}
		return err
	}
}

// lowestForgottenHost returns a mesh address that was given out no later than any machine without a record joined, above a height.
// While addresses go out in order and only once, such a machine leaves a hole. Otherwise it returns 0.
func (v View) lowestForgottenHost(all []ledger.Machine, began uint64) (host roster.Host) {
	if v.reusedSlotAddresses(began) {
		return 0
	}
	holders := map[roster.Host]int{0: 1}
	for _, m := range all {
		holders[m.Host()]++
	}
	for _, m := range all {
		joinedBefore := !m.StandsIn() && m.Admitted <= began
		if m.Host() > v.head.Summary.LastHost() || !joinedBefore && holders[m.Host()] > 1 {
			return 0 // the addresses have reached the end of their range, and begun again
		} else if joinedBefore {
			host = max(host, m.Host())
		}
	}
	for holders[host] > 0 {
		host++
	}
	return host
}

// reusedSlotAddresses reports whether a machine may have joined above a height with a freed slot's address, as they can while old agents are supported.
func (v View) reusedSlotAddresses(began uint64) bool {
	then := v.head.Back(began)
	from, to := &then.Summary, &v.head.Summary
	if i := slices.IndexFunc(v.head.Epochs, func(e trust.Checkpoint) bool { return e.Summary.Extension.Settings.Binds }); i >= 0 {
		to = &v.head.Epochs[i].Summary
	}
	return !from.Extension.Settings.Binds && to.Admissions-from.Admissions != uint64(to.Slots-from.Slots)
}
