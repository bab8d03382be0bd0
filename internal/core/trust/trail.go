package trust

import (
	"meshlock/internal/core/roster"
)

// A Trail is a verified checkpoint with the way to it from the genesis.
type Trail struct {
	Network Hash
	Checkpoint
	// Epochs holds the checkpoints that opened epochs, from the genesis to the current one. Each was sealed by the
	// signers of the one before. A machine keeps only some, so find one by OpeningOf, and never by its index.
	Epochs []Checkpoint
	// lasting has the indexes of the Epochs that every trail keeps.
	lasting []int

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

// CheckSeal verifies a header's seal against the signers of its epoch.
func (t *Trail) CheckSeal(v *Verifier, h *SealedHeader) error {
	if h.Header.Epoch > t.EpochAfter() {
		return ErrWrongEpoch
	}
	signers := &t.OpeningOf(h.Header.Epoch).Summary.Authority
	return signers.CheckQuorum(v, CommitStatement(t.Network, h.Header.Head(), h.Seal.Round), h.Seal.Votes)
}

// Follow skips ahead through checkpoints of rising height. They must be those of a Proof, or more.
func (t Trail) Follow(v *Verifier, checkpoints []Checkpoint) (Trail, error) {
	for i := range checkpoints {
		next := &checkpoints[i]
		opens := next.EpochAfter() > next.Header.Epoch
		if next.Header.Epoch > t.EpochAfter() && (!opens || !t.skipsTo(next)) {
			return Trail{}, ErrWrongEpoch
		}
		if err := next.checkAfter(v, t.Network, &t.Checkpoint); err != nil {
			return Trail{}, err
		}
		if opens {
			t.addEpoch(next)
		}
		t.Checkpoint, t.hash, t.authority = *next, next.Header.Hash(), next.Summary.Authority.Hash()
	}
	return t, nil
}

// checkAfter verifies a checkpoint by the signers of an earlier one.
func (k *Checkpoint) checkAfter(v *Verifier, network Hash, known *Checkpoint) error {
	signers, authority := known.Summary.Authority, k.Summary.Authority.Hash()
	switch {
	case k.Header.Height <= known.Header.Height || Conflict(&known.Header, &k.Header):
		return ErrBrokenChain
	case k.Header.Epoch < signers.Epoch:
		return ErrWrongEpoch
	case k.Summary.hash(authority) != k.Header.State || !k.Summary.wellFormed():
		return ErrWrongState
	}
	if err := signers.CheckQuorum(v, CommitStatement(network, k.Header.Head(), k.Seal.Round), k.Seal.Votes); err != nil {
		return err
	}
	switch {
	case k.Header.Epoch > signers.Epoch:
		return signers.checkLater(&k.Summary.Authority, k.Header.Epoch)
	case authority != signers.Hash():
		return signers.CheckSuccessor(&k.Summary.Authority)
	}
	return nil
}

// Complete joins the trail to its roster: an older one, with the pages that
// differ set in a draft.
func (t Trail) Complete(pages *roster.Draft) (*State, error) {
	table, err := pages.FinishPages(t.Summary.Slots)
	if err != nil || table.Root() != t.Summary.Roster {
		return nil, ErrWrongState
	}
	if err := t.requireAccess(); err != nil {
		return nil, err
	}
	return t.with(table), nil
}
