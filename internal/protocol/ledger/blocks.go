package ledger

import (
	"bytes"
	"fmt"

	"meshlock/internal/core/trust"
)

// Block returns the block at a height from 1 to the head's. Its seal is empty
// if it arrived in a run of blocks under a later one's seal.
func (l *Ledger) Block(height uint64) (*trust.SealedBlock, error) {
	if height == 0 || height > l.State().Height() {
		return nil, fmt.Errorf("block %d is %w", height, ErrNotFound)
	}
	if l.GapAt(height) != nil {
		return nil, fmt.Errorf("block %d is %w", height, ErrLost)
	}
	block := new(trust.SealedBlock)
	if found, err := l.get(blockRows.at(height), block); err != nil {
		return nil, err
	} else if !found {
		return nil, damaged("block %d is missing", height)
	}
	return block, nil
}

// HeadAt returns the head at a height, the genesis included.
func (l *Ledger) HeadAt(height uint64) (trust.Head, error) {
	if height == 0 {
		return trust.Head{Hash: l.State().Network}, nil
	}
	if head := l.State(); height == head.Height() {
		return head.Head(), nil
	}
	if g := l.GapAt(height); g != nil && g.End() == height {
		return g.Landing.Header.Head(), nil
	}
	block, err := l.Block(height)
	if err != nil {
		return trust.Head{}, err
	}
	return block.Head(), nil
}

// Blocks returns consecutive blocks after a height, of which the last has a
// seal. They exceed maxBytes only if no seal comes sooner. There are none at or
// above the head, and they stop at a gap.
func (l *Ledger) Blocks(after uint64, maxBytes int) ([]trust.SealedBlock, error) {
	head := l.State().Height()
	if g := l.NextGap(after); g != nil {
		head = min(head, g.After)
	}
	if after >= head {
		return nil, nil
	}
	var blocks []trust.SealedBlock
	size, sealed := 0, 0
	reached := after
	err := l.scan(blockRows.at(after+1), func(key, row []byte) error {
		var block trust.SealedBlock
		if err := decode(key, bytes.Clone(row), &block); err != nil {
			return err
		}
		if block.Header.Height != reached+1 {
			return damaged("block %d is missing", reached+1)
		}
		if size += len(row); size > maxBytes && sealed > 0 {
			return errStop
		}
		blocks, reached = append(blocks, block), reached+1
		if !block.Seal.Empty() {
			sealed = len(blocks)
		}
		if reached == head {
			return errStop
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if sealed == 0 {
		return nil, damaged("block %d is missing", reached+1)
	}
	return blocks[:sealed], nil
}

// A Receipt says where an update is in the log and what became of its items.
type Receipt struct {
	Update   trust.Hash
	Head     trust.Head
	Outcomes []trust.Outcome
}

// HeightOf returns the height of the block that holds an update, or 0.
func (l *Ledger) HeightOf(update trust.Hash) (height uint64, err error) {
	_, err = l.get(updateRows.key(update[:]...), number(&height))
	return height, err
}

// Receipt finds an update by its hash, or returns ErrNotFound.
func (l *Ledger) Receipt(update trust.Hash) (Receipt, error) {
	height, err := l.HeightOf(update)
	if err != nil {
		return Receipt{}, err
	}
	if height == 0 {
		return Receipt{}, fmt.Errorf("update %s is %w", update, ErrNotFound)
	}
	return l.Find(height, func(e *trust.Entry) bool { return e.Update.Hash() == update })
}

// Find returns the receipt of a block's first entry that matches, or ErrNotFound.
func (l *Ledger) Find(height uint64, matches func(*trust.Entry) bool) (Receipt, error) {
	block, err := l.Decoded(height)
	if err != nil {
		return Receipt{}, err
	}
	for i := range block.Entries {
		if e := &block.Entries[i]; matches(e) {
			return Receipt{e.Update.Hash(), trust.Head{Height: height, Hash: block.Hash}, e.Outcomes}, nil
		}
	}
	return Receipt{}, fmt.Errorf("the update is %w at height %d", ErrNotFound, height)
}

// Decoded returns a block with its hash and entries. It is shared, and must not be changed.
func (l *Ledger) Decoded(height uint64) (*trust.Applied, error) {
	if block := l.decoded.Load(); block != nil && block.Header.Height == height {
		return block, nil
	}
	stored, err := l.Block(height)
	if err != nil {
		return nil, err
	}
	block := &trust.Applied{SealedBlock: *stored, Hash: stored.Header.Hash()}
	if block.Entries, err = stored.Entries(); err != nil {
		return nil, damaged("%v", err)
	}
	l.decoded.Store(block)
	return block, nil
}
