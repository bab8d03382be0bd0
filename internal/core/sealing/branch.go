package sealing

import (
	"slices"

	"meshlock/internal/core/trust"
)

// headMark, in a nonce after the place of briefMark, asks for reports that name their heads. Callers up to
// release 0.9.0 cannot read those, and signers up to that release ignore the mark.
// A signer that knows the mark signs no other report for that nonce, so a relay cannot remove the head.
const headMark = "and head"

func (n Nonce) asksHead() bool { return string(n[len(briefMark):][:len(headMark)]) == headMark }

// excludes reports whether a signer's head is no higher than the ballot's, and is not proved to be in its history.
// The signer's branch may then have blocks that this one lacks, however low it is.
func (b *ballot) excludes(r *Report) bool {
	return r.Head != nil && r.Head.Last < b.height && !b.trail.Lineage().Includes(*r.Head)
}

// Parted reports whether so many signers are on another branch than head that the rest are no quorum.
func (c *RollCall) Parted(head *trust.State) bool {
	b, votes := ballotAfter(head, c.verifier), 0
	counted := c.counted(&b, false)
	for _, id := range b.ActiveIDs() {
		key := b.Signers[id].SealingKey
		if slices.Contains(counted, key) || !slices.ContainsFunc(c.answers, func(a answer) bool { return a.Key == key && b.excludes(a.Report) }) {
			votes += b.Weight(id)
		}
	}
	return votes < b.Quorum()
}
