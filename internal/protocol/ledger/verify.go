package ledger

import (
	"bytes"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// Verify reads what Open does not: every row, and every block, each of which must be the parent of the next up to a sealed head.
func (l *Ledger) Verify(v *trust.Verifier) error {
	head, gaps := l.State(), l.Gaps()
	// Last is the latest block that was read, and parent the head that the next must follow.
	last, parent := head.Epochs[0].SealedHeader, trust.Head{Hash: head.Network}
	crossGaps := func() error {
		for ; len(gaps) > 0 && gaps[0].After == parent.Height; gaps = gaps[1:] {
			if last.Header.Height > 0 && head.CheckSeal(v, &last) != nil {
				return damaged("block %d, the last before a gap, is not sealed", last.Header.Height)
			}
			if _, err := l.Landing(&gaps[0]); err != nil {
				return err
			}
			last = gaps[0].Landing.SealedHeader
			parent = last.Header.Head()
		}
		return nil
	}
	err := l.scanTo([]byte("L"), kv.PrefixEnd([]byte("L")), func(key, row []byte) error {
		if !bytes.HasPrefix(key, blockRows.key()) {
			_, err := checked(key, row)
			return err
		}
		var block trust.SealedBlock
		if err := crossGaps(); err != nil {
			return err
		} else if err := decode(key, bytes.Clone(row), &block); err != nil {
			return err
		}
		if block.Header.Height != parent.Height+1 || block.Header.Parent != parent.Hash || !block.Intact() {
			return damaged("block %d is missing, or is not the one that was sealed", parent.Height+1)
		}
		last, parent = trust.SealedHeader{Header: block.Header, Seal: block.Seal}, block.Head()
		return nil
	})
	if err == nil {
		err = crossGaps()
	}
	if err == nil && parent != head.Head() {
		return damaged("the blocks end at height %d, and not at the head", parent.Height)
	}
	return err
}
