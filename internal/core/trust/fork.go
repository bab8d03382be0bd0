package trust

import "meshlock/internal/core/codec"

// A Fork is two sealed headers that cannot both be in one log. It proves that
// more signers than the policy tolerates have lied, or lost their votes in a restore.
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
