package blocklist

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A removal asks for hand-overs of stolen keys, for burns, or for both. Until the log has those it freezes the keys,
// and shuts out the machines that a stolen one vouched for after its cut-off. Any other part of the change acts only when sealed.
type removal struct {
	noMachines
	change *trust.Change
	// mandate is nil in the old form.
	mandate *trust.Mandate
}

// epoch is that of the approvers.
func (r removal) epoch() uint32 { return r.change.Authority.Epoch - 1 }

func (r removal) refusal(l *List) error { return l.refusesEpoch(r.epoch()) }

func (r removal) fate(l *List) Fate {
	switch {
	case len(r.keys(l, l.whole)) == 0:
		return ended
	case r.mandate != nil:
		return l.fateOfMandate(r.mandate)
	case l.whole.Summary.Dismisses(r.epoch()):
		return ended
	case r.epoch() < l.whole.Authority().Epoch:
		return Stale
	default:
		return Pending
	}
}

// keys lists those for which a head lacks something that the removal asks.
func (r removal) keys(l *List, at *trust.Sight) (ids []trust.SignerID) {
	for id := range trust.SignerID(len(r.change.Authority.Signers)) {
		if r.ousts(l, at, id) != nil || r.burns(at, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// means reports whether a number stands for the same key in the removal as at a head. On a lost branch it may not have.
func (r removal) means(at *trust.Sight, id trust.SignerID) bool {
	theirs, ours := r.change.Authority.Signers, at.Authority().Signers
	return int(id) < len(theirs) && (int(id) >= len(ours) || theirs[id].SigningKey == ours[id].SigningKey)
}

func (r removal) burns(at *trust.Sight, id trust.SignerID) bool {
	return slices.Contains(r.change.Burn, id) && r.means(at, id) && at.Summary.Tickets(id).BurntIn <= r.epoch()
}

// ousts returns the hand-over that the removal asks for a stolen key, or nil if the log up to a head has had one as strict since the
// approvals. So a weaker one does not fulfil it, and a later correction does not bring it back. What it only copies from the
// approvers' own authority asks nothing: the removal that made that hand-over says whom it kept.
func (r removal) ousts(l *List, at *trust.Sight, id trust.SignerID) *trust.HandOver {
	asked := r.change.Authority.HandOver(id)
	if asked == nil || !asked.Stolen || !r.means(at, id) {
		return nil
	}
	for i := range slices.Backward(l.head.Epochs) {
		opening := &l.head.Epochs[i]
		authority := &opening.Summary.Authority
		if (opening.Header.Height <= at.Height() || authority.Epoch == r.epoch()) && authority.HandOver(id).Covers(asked) {
			return nil
		}
		if authority.Epoch <= r.epoch() {
			break
		}
	}
	return asked
}

// cutsOff is the removal's verdict on a credential.
func (r removal) cutsOff(l *List, k *trust.Credential) bool {
	return k.RestsOnAny(func(id trust.SignerID) bool {
		if r.change.Authority.HandOver(id) == nil {
			return false
		}
		// The gate may go by an entry from before the removal was sealed, and then the removal must still speak.
		asked := r.ousts(l, cmp.Or(l.head.Showing(k), l.head.At(k.Slot)), id)
		return asked != nil && k.Vouched > asked.CutOff.Height && !r.change.Keeps(k.Target())
	})
}

// HonouredTags returns the tags of a binding, less those that a stolen key gave after its cut-off, whether or not its removal is sealed.
func (l *List) HonouredTags(b roster.Binding) roster.Tags {
	if b.Grants == "" {
		return b.Tags
	}
	tags := l.head.Authority().HonouredTags(b)
	for _, r := range l.removals {
		tags = tags.Without(r.endsTags(l, b))
	}
	return tags
}

// endsTags returns those of a binding that the removal's stolen keys gave after their cut-offs.
func (r removal) endsTags(l *List, b roster.Binding) roster.Tags {
	return b.Grants.Tags(func(g roster.Grant) bool { return r.ousts(l, l.whole, trust.SignerID(g.Giver)).EndsGrant(g) })
}

// Stolen reports whether a removal in force takes a key for stolen, and the whole head has yet to.
func (l *List) Stolen(id trust.SignerID) bool {
	return slices.ContainsFunc(l.removals, func(r removal) bool { return r.ousts(l, l.whole, id) != nil })
}

// Frozen reports whether a removal in force takes a key for stolen, or burns its tickets. The list
// takes no new hold of such a key, and a voter returns it no ticket.
func (l *List) Frozen(id trust.SignerID) bool {
	return l.Stolen(id) || slices.ContainsFunc(l.removals, func(r removal) bool { return r.burns(l.head, id) })
}

// voids reports whether a removal in force takes a key for stolen and also burns its tickets, which lifts its holds at once.
func (l *List) voids(id trust.SignerID) bool {
	return slices.ContainsFunc(l.removals, func(r removal) bool {
		asked := r.change.Authority.HandOver(id)
		return asked != nil && asked.Stolen && r.burns(l.whole, id)
	})
}

// HasRemovals reports whether any removal is in force. A verdict can then change for a machine that no denial names.
func (l *List) HasRemovals() bool { return len(l.removals) > 0 }
