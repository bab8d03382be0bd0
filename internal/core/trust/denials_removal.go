package trust

import "slices"

// Covers reports whether a hand-over, which may be nil, is at least as strict as another.
func (h *HandOver) Covers(other *HandOver) bool {
	return h != nil && (!other.Stolen || h.Stolen && h.CutOff.Height <= other.CutOff.Height)
}

// Unmet returns the hand-over that a removal asks for a signer, or nil if the log has had one as strict since
// the removal was approved. So a weaker one does not settle it, and a later correction does not bring it back.
func (d *Denial) Unmet(id SignerID, s *Sight) *HandOver {
	asked := d.Removes(id)
	if asked == nil {
		return nil
	}
	for i := min(max(int(d.Change.Authority.Epoch), 1), len(s.Epochs)) - 1; i < len(s.Epochs); i++ {
		if s.Epochs[i].Summary.Authority.handOver(id).Covers(asked) {
			return nil
		}
	}
	return asked
}

// asksFor reports whether a removal has an unmet hand-over of some kind.
func (d *Denial) asksFor(s *Sight, wanted func(SignerID, *HandOver) bool) bool {
	for id := range SignerID(len(d.Change.Authority.Signers)) {
		if h := d.Unmet(id, s); h != nil && wanted(id, h) {
			return true
		}
	}
	return false
}

func anyHandOver(SignerID, *HandOver) bool { return true }

// shutsOut reports whether a removal refuses a credential that a checkpoint's authority may still honour.
func (d *Denial) shutsOut(k *Credential, at *Sight) bool {
	h := d.Unmet(k.Voucher, at)
	return h.stolen() && k.Vouched > h.CutOff.Height && !d.Change.Keeps(k.Target())
}

// Keeps reports whether a change vouches again for a machine.
func (k *Change) Keeps(t Target) bool {
	return slices.ContainsFunc(k.Revouches, func(kept Revouch) bool { return kept.Machine == t })
}

// Suspends reports whether a denial removes a signer that the log still trusts.
func (set *Denials) Suspends(id SignerID) bool {
	return set.head.Authority().Active(id) != nil && slices.ContainsFunc(set.removals, func(r *known) bool { return r.Removes(id) != nil })
}

// Removals returns the known denials that remove a signer, open or lapsed.
func (set *Denials) Removals() []*Denial { return set.anyRemovals }

// unremoved reports whether a lapsed removal asks more for a signer than the log and the open ones give.
func (set *Denials) unremoved(id SignerID) bool {
	return slices.ContainsFunc(set.anyRemovals, func(d *Denial) bool {
		asked := d.Unmet(id, set.head)
		return asked != nil && !slices.ContainsFunc(set.removals, func(r *known) bool { return r.Removes(id).Covers(asked) })
	})
}

// StillKept returns those of a removal's re-vouches for a signer's machines that let in nothing which another
// removal has shut out, sealed since or not. Of a machine that has a stand-in, it takes any other for that.
func (set *Denials) StillKept(d *Denial, id SignerID, roll Roll) []Revouch {
	before := set.head.Epochs[min(max(int(d.Change.Authority.Epoch), 1), len(set.head.Epochs))-1].Summary.Authority.handOver(id)
	now := set.head.Authority().handOver(id)
	return slices.DeleteFunc(slices.Clone(d.Change.Revouches), func(kept Revouch) bool {
		k := roll(kept.Machine)
		cuts := func(h *HandOver) bool {
			return k != nil && h.stolen() && (k.StandsIn() || k.Voucher == id && k.Vouched > h.CutOff.Height)
		}
		return cuts(now) && !before.Covers(now) || slices.ContainsFunc(set.anyRemovals, func(other *Denial) bool {
			return cuts(other.Unmet(id, set.head)) && !other.Change.Keeps(kept.Machine)
		})
	})
}
