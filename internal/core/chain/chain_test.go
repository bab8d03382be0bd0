package chain_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"meshlock/internal/core/chain"
	"meshlock/internal/core/codec"
)

const first = 5

var errMissing = errors.New("no such node")

// A server has the history before each height, and the nodes that it has stored.
type server struct {
	before map[uint64]chain.History
	last   chain.History
	nodes  map[uint64]chain.Hash
}

func block(branch string, height uint64) chain.Hash {
	return sha256.Sum256(fmt.Append(nil, branch, height))
}

func serverAt(h chain.History) *server {
	s := &server{map[uint64]chain.History{}, h, map[uint64]chain.Hash{}}
	s.store(h.Edge())
	return s
}

func (s *server) store(nodes []chain.Node) {
	for _, n := range nodes {
		s.nodes[n.Index] = n.Hash
	}
}

func (s *server) grow(branch string, from, until uint64) *server {
	for height := from; height < until; height++ {
		next, nodes := s.last.Grow(height, block(branch, height))
		s.last, s.before[height+1] = next, next
		s.store(nodes)
	}
	return s
}

func (s *server) prove(height, before uint64) (chain.Proof, error) {
	return s.last.Prove(height, before, func(index uint64) (chain.Hash, error) {
		if hash, found := s.nodes[index]; found {
			return hash, nil
		}
		return chain.Hash{}, errMissing
	})
}

func TestEveryLaterHeadProvesEveryBlockAndNoRival(t *testing.T) {
	live := serverAt(chain.History{}).grow("live", first, 80)
	for before, history := range live.before {
		for height := uint64(first); height < before; height++ {
			proof, err := live.prove(height, before)
			if err != nil || !history.Has(height, block("live", height), proof) {
				t.Fatalf("block %d is not proved before %d: %v", height, before, err)
			}
			if history.Has(height, block("lost", height), proof) || history.Has(height+1, block("live", height), proof) {
				t.Fatalf("the proof of block %d before %d fits another block", height, before)
			}
		}
	}
}

func TestAProofFromOneBranchFailsOnAnother(t *testing.T) {
	live := serverAt(chain.History{}).grow("live", first, 60)
	lost := serverAt(live.before[40]).grow("lost", 40, 60)
	proof, err := lost.prove(45, 60)
	if err != nil || !lost.last.Has(45, block("lost", 45), proof) {
		t.Fatal("the lost branch does not prove its own block:", err)
	}
	if live.last.Has(45, block("lost", 45), proof) {
		t.Error("the live branch takes a lost block for its own")
	}
}

func TestAServerThatSkippedBlocksProvesThoseAfterTheGap(t *testing.T) {
	whole := serverAt(chain.History{}).grow("live", first, 70)
	for landing := uint64(first + 2); landing < 69; landing++ {
		s := serverAt(whole.before[landing]).grow("live", landing, 70)
		for height := landing; height < 70; height++ {
			if proof, err := s.prove(height, 70); err != nil || !whole.last.Has(height, block("live", height), proof) {
				t.Fatalf("block %d is not proved after landing at %d: %v", height, landing, err)
			}
		}
		if _, err := s.prove(first, 70); !errors.Is(err, errMissing) {
			t.Fatalf("a block in the gap before %d gives %v", landing, err)
		}
	}
}

func TestNothingIsProvedOutsideTheHistory(t *testing.T) {
	s := serverAt(chain.History{}).grow("live", first, 20)
	for _, c := range [][2]uint64{{first - 1, 20}, {20, 21}, {10, 10}, {10, 21}, {10, 0}} {
		if _, err := s.prove(c[0], c[1]); !errors.Is(err, chain.ErrOutside) {
			t.Errorf("block %d before %d gives %v", c[0], c[1], err)
		}
	}
	if (chain.History{}).Has(0, chain.Hash{}, nil) {
		t.Error("an empty history has a block")
	}
}

func TestAppendLeavesTheOldHistoryAsItWas(t *testing.T) {
	for _, history := range serverAt(chain.History{}).grow("live", first, 40).before {
		peaks := slices.Clone(history.Peaks)
		if history.Append(0, block("lost", 0)); !slices.Equal(peaks, history.Peaks) {
			t.Fatalf("the peaks of %d blocks changed", history.Count)
		}
	}
}

func FuzzHistory(f *testing.F) {
	s := serverAt(chain.History{}).grow("live", first, 20)
	proof, _ := s.prove(7, 20)
	f.Add(codec.Encode(&s.last), codec.Encode(&proof), uint64(7))
	f.Fuzz(func(t *testing.T, data, path []byte, height uint64) {
		var history chain.History
		var proof chain.Proof
		if codec.Decode(data, &history) != nil || codec.Decode(path, &proof) != nil {
			return
		}
		if !bytes.Equal(codec.Encode(&history), data) {
			t.Error("the history has two encodings")
		}
		if history.Has(height, block("lost", height), proof) {
			t.Error("a block that no history has is proved")
		}
		if next := history.Append(height, chain.Hash{}); len(next.Edge()) != len(next.Peaks) {
			t.Error("the edge lacks a peak")
		}
	})
}
