package sealing

import (
	"io"
	"slices"

	"meshlock/internal/core/trust"
)

// briefMark begins a nonce whose reports leave out the body of a locked block. Every signer may ask every
// other through each replica, and a block is too large for that. A signer that ignores the mark does no harm.
const briefMark = "brief..."

func (n Nonce) brief() bool { return string(n[:len(briefMark)]) == briefMark }

// NewBriefRollCall is NewRollCall for a caller that needs no locked block, or that asks one of its Holders for it.
func NewBriefRollCall(entropy io.Reader, verifier *trust.Verifier) *RollCall {
	c := NewRollCall(entropy, verifier)
	copy(c.Nonce[:], briefMark)
	return c
}

func (s Standing) withoutBody() Standing {
	if s.Lock != nil {
		s.Lock = &Lock{Block: trust.Block{Header: s.Lock.Block.Header}, Prepares: s.Lock.Prepares}
	}
	return s
}

// supply keeps the block of a lock after the head, if that is whole and proved. It may come from anywhere.
func (c *RollCall) supply(b *ballot, lock *Lock) {
	if lock != nil && c.whole(lock) == nil && b.checkWhole(&lock.Block) == nil && b.checkPrepares(&lock.Prepares, lock.Block.Header.Hash()) == nil {
		c.blocks = append(slices.DeleteFunc(c.blocks, func(old trust.Block) bool { return old.Header.Height != b.height }), lock.Block)
	}
}

// whole returns a lock with the block that was supplied for it, or nil.
func (c *RollCall) whole(lock *Lock) *Lock {
	if i := slices.IndexFunc(c.blocks, func(block trust.Block) bool { return block.Header == lock.Block.Header }); i >= 0 {
		return &Lock{Block: c.blocks[i], Prepares: lock.Prepares}
	}
	return nil
}

// lacks reports whether an answer names a block after the head that is not at hand. It does not count until that is.
func (c *RollCall) lacks(b *ballot, a answer) bool {
	lock := a.Standing.Lock
	return a.Height == b.height && lock != nil && len(lock.Block.Body) == 0 && !lock.Block.Intact() && c.whole(lock) == nil
}

// Holders returns the sealing keys of the signers whose reports wait for a block.
func (c *RollCall) Holders(head *trust.State) (keys []trust.PublicKey) {
	b := ballotAfter(head, c.verifier)
	for _, a := range c.answers {
		if c.lacks(&b, a) && !slices.Contains(keys, a.Key) {
			keys = append(keys, a.Key)
		}
	}
	return keys
}
