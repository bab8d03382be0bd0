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

// Keeps reports whether a change vouches again for a machine.
func (k *Change) Keeps(t Target) bool {
	return slices.ContainsFunc(k.Revouches, func(kept Revouch) bool { return kept.Machine == t })
}
