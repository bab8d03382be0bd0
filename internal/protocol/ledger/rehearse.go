package ledger

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// StateBelow returns a state from which Rehearse can reach a height that is not lost: the end of the last gap below it, or the genesis.
func (l *Ledger) StateBelow(height uint64) (*trust.State, error) {
	for _, g := range slices.Backward(l.Gaps()) {
		if g.End() <= height {
			return l.Landing(&g)
		}
	}
	return trust.Begin(l.State().Network, l.State().Epochs[0], nil)
}

// Rehearse takes an earlier state of the log some blocks nearer to a greater height.
func (l *Ledger) Rehearse(from *trust.State, height uint64) (*trust.State, error) {
	blocks, err := l.Blocks(from.Height(), walkBytes)
	if err != nil {
		return nil, err
	} else if len(blocks) == 0 {
		return nil, fmt.Errorf("block %d is %w", from.Height()+1, ErrLost)
	}
	next, err := RehearseFirst(from, blocks, int(min(uint64(len(blocks)), height-from.Height())))
	if err != nil {
		return nil, damaged("%v", err)
	}
	return next, nil
}

// RehearseFirst returns the state after the first few of some blocks, of which the last has a seal.
func RehearseFirst(from *trust.State, blocks []trust.SealedBlock, count int) (*trust.State, error) {
	// A rehearsal ends with a seal, and reads none of its signatures. The next seal is of the same epoch.
	first, later := slices.Clone(blocks[:count]), blocks[count-1:]
	first[count-1].Seal = later[slices.IndexFunc(later, func(b trust.SealedBlock) bool { return !b.Seal.Empty() })].Seal
	next, _, err := from.Rehearse(first)
	return next, err
}
