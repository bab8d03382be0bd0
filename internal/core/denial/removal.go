package denial

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// An approved removal of a signer is in force as a denial until the log has one at least as strict. It suspends the
// signer. If the signer is stolen, it also shuts out the machines that the key vouched for after the cut-off.

// handOver is nil for a current signer, and for one that has yet to be added.
func handOver(a *trust.Authority, id trust.SignerID) *trust.HandOver {
	if int(id) >= len(a.Signers) {
		return nil
	}
	return a.Signers[id].HandOver
}

func stolen(h *trust.HandOver) bool { return h != nil && h.Stolen }

func anyHandOver(trust.SignerID, *trust.HandOver) bool { return true }

// asksFor reports whether a removal has an unmet hand-over of a wanted kind.
func asksFor(d *trust.OldDenial, s *trust.Sight, wanted func(trust.SignerID, *trust.HandOver) bool) bool {
	for id := range trust.SignerID(len(d.Change.Authority.Signers)) {
		if h := d.Unmet(id, s); h != nil && wanted(id, h) {
			return true
		}
	}
	return false
}

// shutsOut reports whether a removal refuses a credential that a checkpoint's authority may still honour.
func shutsOut(d *trust.OldDenial, k *trust.Credential, at *trust.Sight) bool {
	h := d.Unmet(k.Voucher, at)
	return stolen(h) && k.Vouched > h.CutOff.Height && !d.Change.Keeps(k.Target())
}

// cutsOff is the verdict of one removal in force.
func (set *Set) cutsOff(r *entry, k *trust.Credential) bool {
	if h := r.Removes(k.Voucher); !stolen(h) || k.Vouched <= h.CutOff.Height {
		return false
	}
	// The gate may go by an entry from before the cut-off, since a page cannot tell a rotation from a re-vouch. The removal can.
	at := cmp.Or(set.head.Showing(k), set.head.At(k.Slot))
	if !shutsOut(r.OldDenial, k, at) || set.repeats(r, k.Voucher) {
		return false
	}
	_, err := set.signersOf(r.OldDenial, at)
	return err == nil
}

// repeats reports whether a removal's hand-over is only a copy of an earlier removal's, which alone says whom that kept.
func (set *Set) repeats(r *entry, id trust.SignerID) bool {
	if before := int(r.Change.Authority.Epoch) - 1; before >= 0 && before < len(set.head.Epochs) {
		return handOver(&set.head.Epochs[before].Summary.Authority, id).Covers(r.Removes(id))
	}
	return slices.ContainsFunc(set.removals, func(other *entry) bool {
		return other.Change.Authority.Epoch < r.Change.Authority.Epoch && other.Removes(id) != nil && *other.Removes(id) == *r.Removes(id)
	})
}

// Suspends reports whether a denial removes a signer that the log still trusts.
func (set *Set) Suspends(id trust.SignerID) bool {
	return set.head.Authority().Active(id) != nil && slices.ContainsFunc(set.removals, func(r *entry) bool { return r.Removes(id) != nil })
}

func (set *Set) suspendsAsStolen(id trust.SignerID) bool {
	return slices.ContainsFunc(set.removals, func(r *entry) bool { return stolen(r.Removes(id)) })
}

// Removals returns the known denials that remove a signer, whether their approvals still count or not.
func (set *Set) Removals() []*trust.OldDenial { return set.anyRemovals }

// stale reports whether a removal's approvals stopped counting too long ago to report.
func (set *Set) stale(e *entry) bool {
	return !recent(epochBegan(set.whole), set.whole) && set.whole.Authority().Epoch == set.head.Authority().Epoch && !set.aboveHead(e)
}

// unremoved reports whether an ended removal asks more for a signer than the log and the removals in force give.
func (set *Set) unremoved(id trust.SignerID) bool {
	return slices.ContainsFunc(set.anyRemovals, func(d *trust.OldDenial) bool {
		asked := d.Unmet(id, set.head)
		return asked != nil && !slices.ContainsFunc(set.removals, func(r *entry) bool { return r.Removes(id).Covers(asked) })
	})
}

// StillKept returns those of a removal's re-vouches for a signer's machines that let in nothing which another
// removal has shut out, sealed since or not. Of a machine that has a stand-in, it takes any other for that.
func (set *Set) StillKept(d *trust.OldDenial, id trust.SignerID, roll Roll) []trust.Revouch {
	approvedIn := min(max(int(d.Change.Authority.Epoch), 1), len(set.head.Epochs)) - 1
	before, now := handOver(&set.head.Epochs[approvedIn].Summary.Authority, id), handOver(set.head.Authority(), id)
	return slices.DeleteFunc(slices.Clone(d.Change.Revouches), func(kept trust.Revouch) bool {
		k := roll(kept.Machine)
		cuts := func(h *trust.HandOver) bool {
			return k != nil && stolen(h) && (k.StandsIn() || k.Voucher == id && k.Vouched > h.CutOff.Height)
		}
		return cuts(now) && !before.Covers(now) || slices.ContainsFunc(set.anyRemovals, func(other *trust.OldDenial) bool {
			return cuts(other.Unmet(id, set.head)) && !other.Change.Keeps(kept.Machine) && !set.Void(other)
		})
	})
}
