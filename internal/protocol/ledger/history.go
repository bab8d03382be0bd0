package ledger

import (
	"fmt"

	"meshlock/internal/core/chain"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// The ledger stores every node of the head's chain.History that its own blocks complete. Where it
// went on without some blocks, it has only the nodes that it needs for the blocks after those.

func hashBytes(hash *chain.Hash) codec.Func { return func(c *codec.Coder) { c.Fixed(hash[:]) } }

func (w *writer) putNodes(nodes []chain.Node) {
	for i := range nodes {
		w.put(historyRows.at(nodes[i].Index), hashBytes(&nodes[i].Hash))
	}
}

// putHistory takes the blocks that lead from one head to the next. Each adds its parent's hash to the history.
func (w *writer) putHistory(head, next *trust.State, applied []trust.Applied) {
	history := head.Summary.Extension.History
	for i := range applied {
		if header := &applied[i].Header; next.Summary.Extension.History.Spans(header.Height - 1) {
			var nodes []chain.Node
			history, nodes = history.Grow(header.Height-1, header.Parent)
			w.putNodes(nodes)
		}
	}
}

// ProveBlock returns the proof of the log's block at a height, against its head at a later height.
// It fails with chain.ErrOutside or ErrLost if the ledger cannot make one.
func (l *Ledger) ProveBlock(height, at uint64) (chain.Proof, error) {
	return l.State().Summary.Extension.History.Prove(height, at, func(index uint64) (hash chain.Hash, err error) {
		found, err := l.get(historyRows.at(index), hashBytes(&hash))
		if err == nil && !found {
			err = fmt.Errorf("a hash that proves block %d is %w", height, ErrLost)
		}
		return hash, err
	})
}
