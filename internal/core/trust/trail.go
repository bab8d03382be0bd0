package trust

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A Trail is a verified checkpoint with the way to it from the genesis.
type Trail struct {
	Network Hash
	Checkpoint
	// Epochs holds the checkpoint that opened each epoch, the genesis first.
	// Each was sealed by the signers of the one before.
	Epochs []Checkpoint

	hash      Hash
	authority Hash
}

// Height returns the head's height.
func (t *Trail) Height() uint64 { return t.Header.Height }

// Head returns the head's height and hash.
func (t *Trail) Head() Head { return Head{t.Header.Height, t.hash} }

// Authority returns the authority in force, which seals the next block.
func (t *Trail) Authority() *Authority { return &t.Summary.Authority }

// Opened returns the checkpoint that opened the epoch in force.
func (t *Trail) Opened() *Checkpoint { return &t.Epochs[len(t.Epochs)-1] }

// Proof returns the checkpoints from the genesis to the head.
func (t *Trail) Proof() []Checkpoint {
	proof := slices.Clone(t.Epochs)
	if proof[len(proof)-1].Header.Height < t.Height() {
		proof = append(proof, t.Checkpoint)
	}
	return proof
}

// CheckSeal verifies a header's seal against the signers of its epoch.
func (t *Trail) CheckSeal(v *Verifier, h *SealedHeader) error {
	if int(h.Header.Epoch) >= len(t.Epochs) {
		return ErrWrongEpoch
	}
	signers := &t.Epochs[h.Header.Epoch].Summary.Authority
	return signers.CheckQuorum(v, CommitStatement(t.Network, h.Header.Head(), h.Seal.Round), h.Seal.Votes)
}

// Follow skips ahead through checkpoints of rising height. They must include
// the one that opens each epoch on the way.
func (t Trail) Follow(v *Verifier, checkpoints []Checkpoint) (Trail, error) {
	for i := range checkpoints {
		next := &checkpoints[i]
		epoch, authority := t.Authority().Epoch, next.Summary.Authority.Hash()
		switch {
		case next.Header.Height <= t.Height() || Conflict(&t.Header, &next.Header):
			return Trail{}, ErrBrokenChain
		case next.Header.Epoch != epoch:
			return Trail{}, ErrWrongEpoch
		case next.Summary.hash(authority) != next.Header.State || !next.Summary.wellFormed():
			return Trail{}, ErrWrongState
		}
		if err := t.CheckSeal(v, &next.SealedHeader); err != nil {
			return Trail{}, err
		}
		if authority != t.authority {
			if err := t.Authority().CheckSuccessor(&next.Summary.Authority); err != nil {
				return Trail{}, err
			}
			t.Epochs = append(slices.Clip(t.Epochs), *next)
		}
		t.Checkpoint, t.hash, t.authority = *next, next.Header.Hash(), authority
	}
	return t, nil
}

// Complete joins the trail to its roster: an older one, with the pages that
// differ set in a draft.
func (t Trail) Complete(pages *roster.Draft) (*State, error) {
	table, err := pages.FinishPages(t.Summary.Slots)
	if err != nil || table.Root() != t.Summary.Roster {
		return nil, ErrWrongState
	}
	return t.with(table), nil
}

// A Pin is a head that a new machine must reach before it passes traffic. It
// names the opening of that head's epoch, so signers removed before then
// cannot lead the machine down a history of their own.
type Pin struct {
	Height  uint64
	Epoch   uint32
	Opening Hash
}

// Code implements codec.Value.
func (p *Pin) Code(c *codec.Coder) {
	codec.Uint(c, &p.Height)
	codec.Uint(c, &p.Epoch)
	p.Opening.Code(c)
}

// Pin pins the head.
func (t *Trail) Pin() Pin {
	epoch := t.Authority().Epoch
	return Pin{t.Height(), epoch, t.Epochs[epoch].Header.Hash()}
}

// Reaches reports whether the head is at or past a pin. Every head reaches the
// zero Pin.
func (t *Trail) Reaches(p Pin) bool {
	return p == Pin{} || t.Height() >= p.Height && int(p.Epoch) < len(t.Epochs) && t.Epochs[p.Epoch].Header.Hash() == p.Opening
}
