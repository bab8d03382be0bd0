package trust

// Unmet returns the hand-over that a removal asks for a signer, or nil if the log has had one as strict since
// the removal was approved. So a weaker one does not settle it, and a later correction does not bring it back.
func (d *OldDenial) Unmet(id SignerID, s *Sight) *HandOver {
	asked := d.Removes(id)
	if asked == nil {
		return nil
	}
	for _, k := range s.OpeningsFrom(max(d.Change.Authority.Epoch, 1) - 1) {
		if k.Summary.Authority.HandOver(id).Covers(asked) {
			return nil
		}
	}
	return asked
}
