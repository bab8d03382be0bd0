package trust

import (
	"slices"

	"meshlock/internal/core/chain"
	"meshlock/internal/core/lineage"
)

// Two checkpoints alone can show that they are on different branches, by their runs and epochs. Only a chain.Proof,
// or the blocks between them, can show that one descends from the other.

// Lineage returns the head as package lineage compares it. The checkpoints that open the epochs supply the older runs.
func (t *Trail) Lineage() lineage.Head {
	head := lineage.Head{Height: t.Height(), Hash: t.hash, Lineage: t.Summary.Extension.Lineage}
	for i := len(t.Epochs) - 1; i >= 0; i-- {
		head = head.Extend(&t.Epochs[i].Summary.Extension.Lineage)
	}
	return head
}

// Precedes reports whether another head is this one, or is higher and shows no sign of being on another branch.
func (t *Trail) Precedes(to *Trail) bool {
	if to.Height() < t.Height() || !to.Reaches(t.Pin()) || Conflict(&t.Header, &to.Header) || to.Healed().Disowns(t.Head()) {
		return false
	}
	if theirs := to.OpeningOf(t.EpochAfter()); to.EpochAfter() < t.EpochAfter() || theirs.EpochAfter() == t.EpochAfter() && theirs.Header != t.Opened().Header {
		return false
	}
	if later := to.openingsAfter(t.EpochAfter()); len(later) > 0 && (later[0].Header.Height <= t.Height() || Conflict(&t.Header, &later[0].Header)) {
		return false
	}
	relation := lineage.Relate(t.Lineage(), to.Lineage())
	return relation == lineage.Descendant || relation == lineage.Untold
}

// Supersedes reports whether a checkpoint names a head as superseded, or that head's run up to its height.
func (k *Checkpoint) Supersedes(t *Trail) bool {
	extension := &k.Summary.Extension
	return extension.Healed.Names(t.Head()) || extension.Lineage.Covers(lineage.Stretch{Run: t.Summary.Extension.Lineage.Current(), Last: t.Height()})
}

// SupersededBy reports whether a higher head Supersedes this one, on the word of this
// head's own signers. They have sealed that word themselves, or the changes of authority that lead to it.
func (t *Trail) SupersededBy(to *Trail) bool {
	if to.Height() <= t.Height() || !to.Supersedes(t) {
		return false
	}
	return to.Reaches(t.Pin()) || slices.ContainsFunc(to.Proof(), func(k Checkpoint) bool {
		return k.Supersedes(t) && to.Backing(&k.SealedHeader, t.Authority()) >= t.Authority().Quorum()
	})
}

// Allows reports whether a node at this head may move to another. No date or sequence number decides that.
// A machine that moves without the blocks keeps this head until the other Settles it.
func (t *Trail) Allows(to *Trail) bool { return t.Precedes(to) || t.SupersededBy(to) }

// Healed returns what the head remembers of heals.
func (t *Trail) Healed() *Healed { return &t.Summary.Extension.Healed }

// Settles reports whether this head is proved to have all that a lower one enforced: it descends from that head, or names it as superseded.
func (t *Trail) Settles(lower Head, proof chain.Proof) bool {
	return t.Header.Parent == lower.Hash || t.Healed().Names(lower) || t.Summary.Extension.History.Has(lower.Height, lower.Hash, proof)
}

// Objects says why this whole head shuts out a machine that a later head lets in, if that proves the two to be on different
// branches. A descendant has no admission that this head had ended, and has counted every suspension that this head has.
func (s *Sight) Objects(k *Credential, later *Sight) error {
	switch entry := s.Entry(k.Slot); {
	case k.Target().occupies(entry):
		if entry.Standing.Suspended() && entry.Standing.After(later.Entry(k.Slot).Standing) {
			return ErrSuspended
		}
	case k.Admitted <= s.Height() && k.Admitted <= lineage.SharedAtMost(s.Lineage(), later.Lineage()) && s.Vacated(k.Host()):
		return ErrNoSuchMachine
	}
	return nil
}

// Provable reports whether every server can prove to this head which block it has at a lower height.
// That is false below the switch to version 4 of the rules, and below a recovery, since the lost blocks' hashes are lost too.
func (t *Trail) Provable(height uint64) bool {
	return t.Summary.Extension.History.Spans(height) && height >= t.Summary.Recovered()
}

// SupersedesAt reports whether the head supersedes a branch that may have had a block of its own at a height.
func (t *Trail) SupersedesAt(height uint64) bool {
	within := func(s Superseded) bool { return s.Shared < height && height <= s.Height }
	return slices.ContainsFunc(t.Healed().Rivals, within) || t.Lineage().SupersedesAt(height)
}

// Overtakes returns the height from which the log is above every head that it supersedes, or 0.
func (t *Trail) Overtakes() uint64 {
	height := t.Summary.Extension.Lineage.Overtakes()
	for _, rival := range t.Healed().Rivals {
		height = max(height, rival.Height+1)
	}
	return height
}

// Backing returns the weight that a seal of this trail has in an authority, which may be another branch's.
func (t *Trail) Backing(sealed *SealedHeader, in *Authority) (votes int) {
	sealers := t.OpeningOf(sealed.Header.Epoch).Summary.Authority.Signers
	for _, vote := range sealed.Seal.Votes {
		key := sealers[vote.Signer].SealingKey
		if id, found := in.Find(key); found && in.Signers[id].SealingKey == key {
			votes += in.Weight(id)
		}
	}
	return votes
}

// Branch verifies some rising checkpoints that may be of another branch, and returns the trail to the last.
// They must include all of its Proof that this trail lacks.
func (t *Trail) Branch(v *Verifier, checkpoints []Checkpoint) (Trail, error) {
	if len(checkpoints) == 0 {
		return Trail{}, ErrWrongEpoch
	}
	from := t.OpeningOf(checkpoints[0].Header.Epoch)
	for len(checkpoints) > 1 && t.Opens(&checkpoints[0]) {
		from, checkpoints = &checkpoints[0], checkpoints[1:]
	}
	return t.Back(from.Header.Height).Follow(v, checkpoints)
}
