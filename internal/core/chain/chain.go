// Package chain lets a checkpoint commit to the hashes of all the blocks before it.
//
// The hashes are the leaves of a Merkle tree, as in RFC 6962. A [History] is the right edge of that tree, which is
// enough to add a leaf and to check a [Proof]. So every machine keeps the History as it replays, in about 350 bytes.
// A server also stores the [Node] values that each block completes, and makes proofs from those.
//
//	blocks    4   5   6   7   8   9   10
//	           \ /     \ /     \ /
//	            o       o     peak   peak
//	             \     /
//	              peak
//
// The package is pure. The tree's arithmetic is that of golang.org/x/mod/sumdb/tlog.
package chain

import (
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meshlock/internal/core/codec"
)

// maxLevels bounds the tree's depth, so that every index fits an int64.
const maxLevels = 60

// A Hash is that of a block, or of a part of the tree.
type Hash = [32]byte

// A History commits to the hashes of consecutive blocks. The zero History has none. It is never changed in place.
type History struct {
	// First is the height of the first block, and Count the number of blocks.
	First, Count uint64
	// Peaks are the roots of the largest full subtrees, from the left. There is one for each bit that is set in Count.
	Peaks []Hash
}

// Code implements codec.Value.
func (h *History) Code(c *codec.Coder) {
	codec.Uint(c, &h.First)
	codec.Uint(c, &h.Count)
	codeHashes(c, &h.Peaks)
	if h.Count>>maxLevels != 0 || len(h.Peaks) != bits.OnesCount64(h.Count) || h.Count == 0 && h.First != 0 {
		c.Reject("a history of %d blocks with %d peaks", h.Count, len(h.Peaks))
	}
}

func codeHashes(c *codec.Coder, hashes *[]Hash) {
	codec.ListOf(c, hashes, maxLevels, func(c *codec.Coder, hash *Hash) { c.Fixed(hash[:]) })
}

// Spans reports whether the history commits to a block at a height.
func (h History) Spans(height uint64) bool { return height >= h.First && height-h.First < h.Count }

// A Node is the root of a full subtree. Its Index never changes as the tree grows.
type Node struct {
	Index uint64
	Hash  Hash
}

// Append returns the history with the next block. The height counts only for the first.
func (h History) Append(height uint64, block Hash) History {
	next, _ := h.Grow(height, block)
	return next
}

// Grow is Append, and also returns the nodes that the block completes.
func (h History) Grow(height uint64, block Hash) (History, []Node) {
	if h.Count == 0 {
		h.First = height
	}
	hash, peaks := tlog.RecordHash(block[:]), h.Peaks
	nodes := []Node{{indexOf(0, h.Count), hash}}
	for level := 1; level <= bits.TrailingZeros64(h.Count+1); level++ {
		hash, peaks = tlog.NodeHash(peaks[len(peaks)-1], hash), peaks[:len(peaks)-1]
		nodes = append(nodes, Node{indexOf(level, h.Count), hash})
	}
	return History{h.First, h.Count + 1, slices.Concat(peaks, []Hash{hash})}, nodes
}

// indexOf returns the index of the node at a level above a leaf.
func indexOf(level int, leaf uint64) uint64 {
	return uint64(tlog.StoredHashIndex(level, int64(leaf>>level)))
}

// Edge returns the peaks as nodes. A server that goes on from a checkpoint without its blocks needs them for later proofs.
func (h History) Edge() []Node {
	nodes, leaf := make([]Node, len(h.Peaks)), uint64(0)
	for i, peak := range h.Peaks {
		level := bits.Len64(h.Count-leaf) - 1
		nodes[i] = Node{indexOf(level, leaf), peak}
		leaf += 1 << level
	}
	return nodes
}

func (h History) root() tlog.Hash {
	root := tlog.Hash(h.Peaks[len(h.Peaks)-1])
	for _, peak := range slices.Backward(h.Peaks[:len(h.Peaks)-1]) {
		root = tlog.NodeHash(peak, root)
	}
	return root
}

// A Proof shows that a History has a block. That block's hash covers all before it, so this proves descent.
type Proof []Hash

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Coder) { codeHashes(c, (*[]Hash)(p)) }

// ErrOutside means that a history does not reach the height of a block.
var ErrOutside = errors.New("the history does not span that height")

// Prove returns the proof of the block at a height, for this history as it was before the block at a later height.
// It fails with the error of node if that lacks one.
func (h History) Prove(height, before uint64, node func(index uint64) (Hash, error)) (Proof, error) {
	if !h.Spans(height) || before <= height || !h.Spans(before-1) {
		return nil, ErrOutside
	}
	path, err := tlog.ProveRecord(int64(before-h.First), int64(height-h.First), tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, err error) {
		hashes = make([]tlog.Hash, len(indexes))
		for i := 0; i < len(indexes) && err == nil; i++ {
			hashes[i], err = node(uint64(indexes[i]))
		}
		return hashes, err
	}))
	proof := make(Proof, len(path))
	for i := range path {
		proof[i] = path[i]
	}
	return proof, err
}

// Has reports whether a proof shows that the history has a block.
func (h History) Has(height uint64, block Hash, proof Proof) bool {
	path := make(tlog.RecordProof, len(proof))
	for i := range proof {
		path[i] = proof[i]
	}
	return h.Spans(height) && tlog.CheckRecord(path, int64(h.Count), h.root(), int64(height-h.First), tlog.RecordHash(block[:])) == nil
}
