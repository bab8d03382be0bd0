package trust

// Unmet returns the hand-over that a removal asks for a signer, or nil if the log has had one as strict since
// the removal was approved. So a weaker one does not settle it, and a later correction does not bring it back.
func (d *OldDenial) Unmet(id SignerID, s *Sight) *HandOver {
	asked := d.Removes(id)
	if asked == nil {
		return nil
	}
	for i := min(max(int(d.Change.Authority.Epoch), 1), len(s.Epochs)) - 1; i < len(s.Epochs); i++ {
		if s.Epochs[i].Summary.Authority.HandOver(id).Covers(asked) {
			return nil
		}
	}
	return asked
}
