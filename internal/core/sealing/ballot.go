package sealing

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A ballot is the vote on the block after one head: who may vote, what they
// sign, and what counts as proof.
type ballot struct {
	*trust.Authority
	network  trust.Hash
	parent   trust.Hash
	height   uint64
	verifier *trust.Verifier
	trail    *trust.Trail
}

func ballotAfter(head *trust.State, verifier *trust.Verifier) ballot {
	return ballot{head.Authority(), head.Network, head.Head().Hash, head.Height() + 1, verifier, &head.Trail}
}

func (b *ballot) voters() []trust.SignerID {
	return slices.DeleteFunc(b.ActiveIDs(), func(id trust.SignerID) bool { return b.Weight(id) == 0 })
}

func (b *ballot) weightOfKey(sealingKey trust.PublicKey) int {
	if id, ok := b.Find(sealingKey); ok && b.Signers[id].SealingKey == sealingKey {
		return b.Weight(id)
	}
	return 0
}

func (b *ballot) checkQuorum(s trust.Statement, votes []trust.Vote) error {
	return b.CheckQuorum(b.verifier, s, votes)
}

// StatusStatement says that a signer has reached a round.
func StatusStatement(network trust.Hash, height, round uint64) trust.Statement {
	return trust.NewStatement("status", network, codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &height)
		codec.Uint(c, &round)
	}))
}

// statement is what a signer signs at a step. A status ignores the block.
func (b *ballot) statement(step Step, round uint64, block trust.Hash) trust.Statement {
	switch step {
	case StepPrepare:
		return trust.PrepareStatement(b.network, trust.Head{Height: b.height, Hash: block}, round)
	case StepCommit:
		return trust.CommitStatement(b.network, trust.Head{Height: b.height, Hash: block}, round)
	default:
		return StatusStatement(b.network, b.height, round)
	}
}

func (b *ballot) checkPrepares(prepares *trust.Certificate, block trust.Hash) error {
	return b.checkQuorum(b.statement(StepPrepare, prepares.Round, block), prepares.Votes)
}

func (b *ballot) checkOpening(o *Opening) error {
	switch {
	case o.Prepared != nil:
		return b.checkPrepares(&o.Certificate, *o.Prepared)
	case o.Round == 0:
		return nil
	default:
		return b.checkQuorum(b.statement(StepStatus, o.Round-1, trust.Hash{}), o.Votes)
	}
}

// checkWhole makes sure that a block's hash stands for all of it, and that it
// belongs here. For a block with a quorum of prepares nothing more is needed:
// an honest signer has already checked its updates.
func (b *ballot) checkWhole(block *trust.Block) error {
	if block.Header.Height != b.height || block.Header.Parent != b.parent {
		return errors.New("the block does not follow the sealed head")
	}
	if !block.Intact() {
		return errors.New("the block's body does not match its header")
	}
	return nil
}

// merge returns the higher round and the higher lock of a proved standing and
// a claimed one. It checks only the proofs that it takes.
func (b *ballot) merge(known Standing, claim *Standing) (merged Standing, news bool, err error) {
	merged = known
	if claim.Opening.Round > known.Opening.Round {
		if err := b.checkOpening(&claim.Opening); err != nil {
			return known, false, fmt.Errorf("opening of round %d: %w", claim.Opening.Round, err)
		}
		merged.Opening, news = claim.Opening, true
	}
	lock := claim.Lock
	if lock == nil || known.Lock != nil && !Prefer(lock.rival(), known.Lock.rival()) {
		return merged, news, nil
	}
	if lock.Prepares.Round > merged.Opening.Round {
		return known, false, errors.New("the lock is from a later round than its holder")
	}
	if err := errors.Join(b.checkWhole(&lock.Block), b.checkPrepares(&lock.Prepares, lock.Block.Header.Hash())); err != nil {
		return known, false, fmt.Errorf("lock of round %d: %w", lock.Prepares.Round, err)
	}
	merged.Lock = lock
	return merged, true, nil
}
