package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// Seals show how far a log has come, to a node at any of its heads. They do not say what it held.
type Seals []SealedHeader

// Code implements codec.Value.
func (s *Seals) Code(c *codec.Coder) { codec.List(c, (*[]SealedHeader)(s), 1<<16) }

// Seals returns the last header that each set of voters has sealed, and then the head's.
func (t *Trail) Seals() (seals Seals) {
	for i := 1; i < len(t.Epochs); i++ {
		if !t.Epochs[i].Summary.Authority.sameVoters(&t.Epochs[i-1].Summary.Authority) {
			seals = append(seals, t.Epochs[i].SealedHeader)
		}
	}
	return append(seals, t.SealedHeader)
}

func (a *Authority) sameVoters(b *Authority) bool {
	return a.Quorum() == b.Quorum() && a.TotalVotes() == b.TotalVotes() &&
		!slices.ContainsFunc(a.ActiveIDs(), func(id SignerID) bool { return a.Weight(id) != b.Weight(id) })
}

// Above returns the lowest that is above a height, which the voters at that height have sealed, and the highest.
func (s Seals) Above(height uint64) Seals {
	s = slices.DeleteFunc(slices.Clone(s), func(h SealedHeader) bool { return h.Header.Height <= height })
	if len(s) > 2 {
		return Seals{s[0], s[len(s)-1]}
	}
	return s
}

// Reached returns the greatest height that the head's own voters have sealed, in its epoch or a later one, or 0.
func (t *Trail) Reached(v *Verifier, seals Seals) (height uint64) {
	for i := range seals {
		h := &seals[i]
		if h.Header.Height > height && h.Header.Epoch >= t.Authority().Epoch &&
			t.Authority().CheckQuorum(v, CommitStatement(t.Network, h.Header.Head(), h.Seal.Round), h.Seal.Votes) == nil {
			height = h.Header.Height
		}
	}
	return height
}
