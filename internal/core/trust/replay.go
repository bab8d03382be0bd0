package trust

import (
	"fmt"

	"meshlock/internal/core/roster"
)

// Replay verifies consecutive blocks that follow s and returns the state after
// them. It checks the hash chain, each update's signature, and the seal and
// state hash of the last block and of each block that ends an epoch. The seals
// that it did not need are dropped from what it returns.
//
// ErrUnknownRule means that the blocks are beyond this version, not that they
// are false: such a machine follows checkpoints instead.
func (s *State) Replay(v *Verifier, blocks []SealedBlock) (*State, []Applied, error) {
	applied := make([]Applied, 0, len(blocks))
	for len(applied) < len(blocks) {
		var err error
		if s, applied, err = s.replayEpoch(v, blocks[len(applied):], applied, v.all); err != nil {
			return nil, nil, err
		}
	}
	return s, applied, nil
}

// Rehearse is Replay without the signatures, so its result proves nothing. It
// gives an audit the starting points from which to replay a long log in parallel.
func (s *State) Rehearse(blocks []SealedBlock) (*State, []Applied, error) {
	return s.Replay(&Verifier{credulous: true}, blocks)
}

// replayEpoch replays blocks until they or the epoch end. It hands check the signatures of their updates and of the last seal.
func (s *State) replayEpoch(v *Verifier, blocks []SealedBlock, applied []Applied, check func([]signed) bool) (*State, []Applied, error) {
	if err := s.screen(v, blocks); err != nil {
		return nil, nil, err
	}
	r, parent, epoch := s.run(), s.hash, s.Authority().Epoch
	r.pending = make([]signed, 0, len(blocks)+len(blocks[len(blocks)-1].Seal.Votes))
	var last *SealedBlock
	for i := 0; i < len(blocks) && r.summary.Authority.Epoch == epoch; i++ {
		last = &blocks[i]
		if header := &last.Header; header.Height != r.height+1 || header.Parent != parent || header.Epoch != epoch {
			return nil, nil, fmt.Errorf("block %d: %w", header.Height, ErrBrokenChain)
		}
		entries, err := r.replay(&last.Block)
		if err != nil {
			return nil, nil, fmt.Errorf("block %d: %w", last.Header.Height, err)
		}
		parent = last.Header.Hash()
		applied = append(applied, Applied{SealedBlock{Block: last.Block}, parent, entries, r.effects, nil})
	}
	applied[len(applied)-1].Seal = last.Seal
	next, err := s.conclude(check, r, SealedHeader{last.Header, last.Seal}, parent)
	if err != nil {
		return nil, nil, fmt.Errorf("block %d: %w", last.Header.Height, err)
	}
	applied[len(applied)-1].Recovery = next.recovery()
	return next, applied, nil
}

// screenAbove is the bytes of bodies that are dearer to replay than a seal is to check twice.
const screenAbove = 64 << 10

// screen checks the chain and seal of a large run before its bodies are read, so
// that a forgery costs little to refuse.
func (s *State) screen(v *Verifier, blocks []SealedBlock) error {
	size, count := 0, 0
	for ; count < len(blocks) && blocks[count].Header.Epoch == s.Authority().Epoch; count++ {
		size += len(blocks[count].Body)
	}
	if size <= screenAbove {
		return nil
	}
	head := s.Head()
	for i := range count {
		if blocks[i].Header.Parent != head.Hash {
			return fmt.Errorf("block %d: %w", blocks[i].Header.Height, ErrBrokenChain)
		}
		head = blocks[i].Head()
	}
	seal := &blocks[count-1].Seal
	if err := s.Authority().CheckQuorum(v, CommitStatement(s.Network, head, seal.Round), seal.Votes); err != nil {
		return fmt.Errorf("block %d: %w", head.Height, err)
	}
	return nil
}

// conclude checks a run's signatures and its result against a sealed header.
func (s *State) conclude(check func([]signed) bool, r *run, sealed SealedHeader, hash Hash) (*State, error) {
	commit := CommitStatement(s.Network, Head{r.height, hash}, sealed.Seal.Round)
	signatures, err := s.Authority().quorum(r.pending, commit, sealed.Seal.Votes)
	if err != nil {
		return nil, err
	}
	if !check(signatures) {
		return nil, ErrBadSignature
	}
	stateHash, table := r.finish()
	if stateHash != sealed.Header.State {
		return nil, ErrWrongState
	}
	return s.successor(r, sealed, hash, table), nil
}

// replay applies one block's entries as the block says they went.
func (r *run) replay(b *Block) ([]Entry, error) {
	if r.summary.Authority.Policy.Rules > Rules {
		return nil, ErrUnknownRule
	}
	decoded, err := b.open()
	if err != nil {
		return nil, err
	}
	r.begin(b.Header.Parent)
	if err := r.annex(&decoded.annex, b.Header.Parent); err != nil {
		return nil, err
	}
	entries := decoded.entries
	for i := range entries {
		u, outcomes := &entries[i].Update, entries[i].Outcomes
		if len(outcomes) != u.Items() || u.OpensEpoch() && i != len(entries)-1 || u.Recovers() && i > 0 {
			return nil, ErrMalformed
		}
		if err := r.authorize(u); err != nil {
			return nil, err
		}
		r.open(u)
		for item, outcome := range outcomes {
			if outcome.Refusal != 0 {
				continue
			}
			if refusal := r.enact(u, item, outcome); refusal != 0 {
				return nil, refusal
			}
		}
		r.close(u)
	}
	return entries, nil
}

func (s *State) successor(r *run, sealed SealedHeader, hash Hash, table roster.Roster) *State {
	next := Trail{s.Network, Checkpoint{sealed, r.summary}, s.Epochs, s.lasting, hash, r.authority}.with(table)
	if r.authority != s.authority {
		next.addEpoch(&next.Checkpoint)
	}
	return next
}
