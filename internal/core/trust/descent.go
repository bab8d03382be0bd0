package trust

import (
	"slices"

	"meshlock/internal/core/lineage"
)

// Lineage returns the head as package lineage compares it. The checkpoints that open the epochs supply the older runs.
func (t *Trail) Lineage() lineage.Head {
	head := lineage.Head{Height: t.Height(), Hash: t.hash, Lineage: t.Summary.Extension.Lineage}
	for i := len(t.Epochs) - 1; i >= 0; i-- {
		head = head.Extend(&t.Epochs[i].Summary.Extension.Lineage)
	}
	return head
}

// Precedes reports whether another head is this one or descends from it. A head that is older than
// all the runs which the other lists counts as its ancestor, if their epochs agree. That is no proof, so Allows asks for more.
func (t *Trail) Precedes(to *Trail) bool {
	if to.Height() < t.Height() || !to.Reaches(t.Pin()) || Conflict(&t.Header, &to.Header) {
		return false
	}
	if next := len(t.Epochs); next < len(to.Epochs) {
		if opening := &to.Epochs[next].Header; opening.Height <= t.Height() || Conflict(&t.Header, opening) {
			return false
		}
	}
	relation := lineage.Relate(t.Lineage(), to.Lineage())
	return relation == lineage.Descendant || relation == lineage.Untold
}

// SupersededBy reports whether a higher head names this one's branch as superseded, on the word of this
// head's own signers. They have sealed that word themselves, or the changes of authority that lead to it.
func (t *Trail) SupersededBy(to *Trail) bool {
	own := lineage.Stretch{Run: t.Summary.Extension.Lineage.Current(), Last: t.Height()}
	if to.Height() <= t.Height() || !to.Summary.Extension.Lineage.Covers(own) {
		return false
	}
	return to.Reaches(t.Pin()) || slices.ContainsFunc(to.Proof(), func(k Checkpoint) bool {
		return k.Summary.Extension.Lineage.Covers(own) && to.Backing(&k.SealedHeader, t.Authority()) >= t.Authority().Quorum()
	})
}

// Allows reports whether a machine at this head may move to another. No date or sequence number decides that.
func (t *Trail) Allows(to *Trail) bool {
	return t.Precedes(to) && to.Lineage().Includes(t.Lineage().Point()) || t.SupersededBy(to)
}

// YieldsTo reports whether a server at this head must take another for the log's. Unlike a machine it needs
// no proof of descent, because a server that went on from an ancestor would fork the log.
func (t *Trail) YieldsTo(to *Trail) bool { return t.SupersededBy(to) || t.Precedes(to) }

// Backing returns the weight that a seal of this trail has in an authority, which may be another branch's.
func (t *Trail) Backing(sealed *SealedHeader, in *Authority) (votes int) {
	sealers := t.Epochs[sealed.Header.Epoch].Summary.Authority.Signers
	for _, vote := range sealed.Seal.Votes {
		key := sealers[vote.Signer].SealingKey
		if id, found := in.Find(key); found && in.Signers[id].SealingKey == key {
			votes += in.Weight(id)
		}
	}
	return votes
}

// Branch verifies some rising checkpoints that may be of another branch, and returns the trail to the last.
// They must include the one that opens each epoch which this trail does not share with them.
func (t *Trail) Branch(v *Verifier, checkpoints []Checkpoint) (Trail, error) {
	for len(checkpoints) > 1 && t.opens(&checkpoints[0].Header) {
		checkpoints = checkpoints[1:]
	}
	if len(checkpoints) == 0 || int(checkpoints[0].Header.Epoch) >= len(t.Epochs) {
		return Trail{}, ErrWrongEpoch
	}
	known := t.Epochs[:checkpoints[0].Header.Epoch+1]
	opening := known[len(known)-1]
	from := Trail{t.Network, opening, slices.Clip(known), opening.Header.Hash(), opening.Summary.Authority.Hash()}
	return from.Follow(v, checkpoints)
}

func (t *Trail) opens(h *Header) bool {
	return slices.ContainsFunc(t.Epochs, func(k Checkpoint) bool { return k.Header == *h })
}
