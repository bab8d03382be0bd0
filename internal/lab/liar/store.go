package liar

import (
	"slices"

	"meshlock/internal/core/trust"
)

// remembered is how many heads a liar can lie from.
const remembered = 256

// A store is the true log's recent past, in memory.
type store struct {
	// states ends with the head, and blocks are those that led to it.
	states []*trust.State
	blocks []trust.SealedBlock
	// genesis is the directory that false blocks are built on.
	genesis *trust.Directory
}

func newStore(first *trust.State) *store {
	return &store{states: []*trust.State{first}, genesis: trust.NewDirectory(first, func(trust.Head) bool { return true })}
}

func (s *store) State() *trust.State { return s.states[len(s.states)-1] }

// at returns the state at a height if it is remembered, and otherwise the head.
func (s *store) at(height uint64) *trust.State {
	if i := slices.IndexFunc(s.states, func(state *trust.State) bool { return state.Height() == height }); i >= 0 {
		return s.states[i]
	}
	return s.State()
}

func (s *store) Blocks(after uint64, _ int) ([]trust.SealedBlock, error) {
	if i := slices.IndexFunc(s.blocks, func(b trust.SealedBlock) bool { return b.Header.Height == after+1 }); i >= 0 {
		return s.blocks[i:], nil
	}
	return nil, nil
}

func (s *store) Append(next *trust.State, applied []trust.Applied) error {
	s.states = append(s.states[max(len(s.states)-remembered, 0):], next)
	s.blocks = append(s.blocks[max(len(s.blocks)-remembered, 0):], trust.SealedBlocks(applied)...)
	return nil
}

func (s *store) Jump(next *trust.State) error {
	s.blocks = nil
	return s.Append(next, nil)
}

func (*store) Denials() []trust.Denial { return nil }

func (*store) KeepDenials(trust.Denial, []trust.Hash) error { return nil }
