package denial

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A page without bindings cannot tell a re-vouch from a rotation, so it does not say whether a stolen signer's removal
// kept a machine. A node therefore remembers the sealed removals that kept machines, for the nodes that are behind them.

// SealedRemoval returns the removal that opened an epoch and kept machines, if this run has seen it.
func (set *Set) SealedRemoval(epoch uint32) *trust.OldDenial { return set.sealed[epoch] }

// NoteSealed remembers such a removal. It passes over nil, and any other change.
func (set *Set) NoteSealed(d *trust.OldDenial) {
	if d != nil && set.lacksSealed(d) {
		set.sealed[d.Change.Authority.Epoch] = d
	}
}

func (set *Set) noteSealedIn(applied []trust.Applied) {
	for i := range applied {
		set.NoteSealed(trust.RemovalIn(applied[i].Entries))
	}
	for _, r := range set.removals {
		set.NoteSealed(r.OldDenial)
	}
}

// AddSealed is NoteSealed for a denial that has not been verified. It reports whether that was news.
func (set *Set) AddSealed(v *trust.Verifier, d *trust.OldDenial) (news bool, err error) {
	if d.Kind != trust.DenyRemoval || !set.lacksSealed(d) || !set.settled(d) {
		return false, nil
	}
	approvers := &set.head.Epochs[d.Change.Authority.Epoch-1].Summary.Authority
	if err := d.CheckSigners(approvers); err != nil {
		return false, err
	}
	if err := d.Verify(v, set.head.Network, approvers); err != nil {
		return false, err
	}
	set.NoteSealed(d)
	return true, nil
}

func (set *Set) lacksSealed(d *trust.OldDenial) bool {
	epoch := d.Change.Authority.Epoch
	if epoch == 0 || int(epoch) >= len(set.head.Epochs) || set.sealed[epoch] != nil {
		return false
	}
	opening := &set.head.Epochs[epoch]
	keptAny := slices.ContainsFunc(opening.Summary.Tallies, func(t trust.Tally) bool { return t.LastVouch == opening.Header.Height })
	return keptAny && opening.Summary.Authority.Hash() == d.Change.Authority.Hash()
}
