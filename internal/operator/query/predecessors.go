package query

import (
	"slices"

	"meshlock/internal/core/trust"
)

// This file finds the earlier holders of a name that the log alone does not show.

// unloggedPredecessors finds the machines that had left when this signer was asked to revoke them, while the log has no note of that.
func (v View) unloggedPredecessors(searches []*search) error {
	if v.Noting == nil || len(searches) == 0 {
		return nil
	}
	noted, err := v.Ledger.Machines(v.Noting())
	for _, m := range noted {
		if m.End == nil || m.End.Kind != trust.KindLeave {
			continue
		}
		for _, s := range searches {
			if host, isAddress := hostIn(s.text); s.named && m.HasName(s.text) || isAddress && host == m.Host() {
				s.predecessor = &m
			}
		}
	}
	return err
}

// lostPredecessors returns a pass for names whose holders joined after the start of a gap. A machine that went
// in that gap and left no record may have had the name first.
func (v View) lostPredecessors(searches []*search) (finish func() error) {
	gaps, admitted := v.Ledger.Gaps(), map[*search]uint64{}
	for _, s := range searches {
		if !s.named || len(gaps) == 0 {
			continue
		}
		height := v.head.Height()
		if k := v.Ledger.Known(s.found[0].Slot); k != nil {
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
		for s, height := range admitted {
			s.lostPredecessor = first >= 0 && height > l.gaps[first].After
		}
		return err
	}
}
