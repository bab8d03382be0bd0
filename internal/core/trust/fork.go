package trust

import "meshlock/internal/core/codec"

// A Fork is two sealed headers that cannot both be in one log. It proves that
// more signers lied than the policy tolerates.
type Fork struct{ Ours, Rival SealedHeader }

// Code implements codec.Value.
func (f *Fork) Code(c *codec.Coder) {
	f.Ours.Code(c)
	f.Rival.Code(c)
}

// Conflict reports whether two headers are rivals at one height, or the later
// follows a rival of the earlier or is of an earlier epoch.
func Conflict(a, b *Header) bool {
	switch {
	case a.Height < b.Height && a.Epoch > b.Epoch, a.Height > b.Height && a.Epoch < b.Epoch:
		return true
	case a.Height == b.Height:
		return *a != *b
	case a.Height+1 == b.Height:
		return b.Parent != a.Hash()
	case b.Height+1 == a.Height:
		return a.Parent != b.Hash()
	}
	return false
}

// Supersedes reports whether a higher checkpoint is of a branch that the log has left, as after a restore: it is dated
// before this one, and lacks one of its signers' updates. Dates prove nothing, and only choose between two proved rivals.
func (k *Checkpoint) Supersedes(higher *Checkpoint) bool {
	if higher.Header.Height <= k.Header.Height || higher.Header.Time >= k.Header.Time {
		return false
	}
	theirs := higher.Summary.Tallies
	for id, tally := range k.Summary.Tallies {
		if id >= len(theirs) {
			return true
		}
		for sequence, at := range tally.Sequences {
			if other := theirs[id].Sequences[sequence]; other != at && other.Number <= at.Number {
				return true
			}
		}
	}
	return false
}

// CheckFork verifies the evidence against the signers of its epochs.
func (t *Trail) CheckFork(v *Verifier, f *Fork) error {
	if !Conflict(&f.Ours.Header, &f.Rival.Header) {
		return ErrNotAFork
	}
	if err := t.CheckSeal(v, &f.Ours); err != nil {
		return err
	}
	return t.CheckSeal(v, &f.Rival)
}
