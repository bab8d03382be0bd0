package lineage

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"meshlock/internal/core/codec"
)

// A block is a head that also knows its parent, so the tests can tell descent without the lineage.
type block struct {
	Head
	parent *block
}

func (b *block) next(random *rand.Rand, beginsRun bool) *block {
	child := &block{Head{b.Height + 1, sha256.Sum256(append(b.Hash[:], byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32()))), b.Lineage, false}, b}
	if beginsRun {
		child.Lineage = b.Begin(child.Height, b.Hash, []Nonce{Nonce(child.Hash[:])})
	}
	return child
}

func (b *block) at(height uint64) *block {
	for b.Height > height {
		b = b.parent
	}
	return b
}

func lastShared(a, b *block) *block {
	height := min(a.Height, b.Height)
	for a, b = a.at(height), b.at(height); a != b; {
		a, b = a.parent, b.parent
	}
	return a
}

// history restores the signers to a random block now and then. They go on with a new run.
func history(random *rand.Rand) []*block {
	tip := new(block).next(random, true)
	all := []*block{tip}
	for range 60 {
		restored := random.IntN(8) == 0
		if restored {
			tip = all[random.IntN(len(all))]
		}
		tip = tip.next(random, restored || random.IntN(10) == 0)
		all = append(all, tip)
	}
	return all
}

func TestTwoHeadsAloneShowDescentAndWhereTheyParted(t *testing.T) {
	for seed := range uint64(50) {
		all := history(rand.New(rand.NewPCG(seed, 0)))
		for _, lower := range all {
			for _, higher := range all {
				if lower.Height > higher.Height {
					continue
				}
				want := Rival
				if higher.at(lower.Height) == lower {
					want = Descendant
				}
				if got := Relate(lower.Head, higher.Head); got != want || Parted(higher.Head, lower.Head) != (want == Rival) {
					t.Fatalf("seed %d: height %d to %d is %d, want %d", seed, lower.Height, higher.Height, got, want)
				}
				if got, want := Shared(lower.Head, higher.Head), lastShared(lower, higher).Height; got != want {
					t.Fatalf("seed %d: heights %d and %d share %d blocks, want %d", seed, lower.Height, higher.Height, got, want)
				}
			}
		}
	}
}

func TestSupersedingAHeadCoversItsAncestorsAndNothingElse(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		all := history(random)
		live, rival := all[len(all)-1], all[random.IntN(len(all))]
		if !Parted(live.Head, rival.Head) {
			continue
		}
		tip := live.next(random, false)
		tip.Lineage = tip.Supersede(Unsuperseded(live.Head, rival.Head))
		for tip.Height < max(tip.Overtakes(), 100) {
			tip = tip.next(random, false)
		}
		for _, b := range all {
			want := Rival
			if tip.at(b.Height) == b {
				want = Descendant
			} else if rival.at(b.Height) == b {
				want = Superseding
			}
			if got := Relate(b.Head, tip.Head); got != want {
				t.Fatalf("seed %d: height %d is %d, want %d", seed, b.Height, got, want)
			}
		}
		if left := Unsuperseded(tip.Head, rival.Head); len(left) > 0 {
			t.Fatalf("seed %d: %v is left", seed, left)
		}
	}
}

func TestABlockThatWasSealedFromAnOldLockIsToldFromItsRival(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	common := new(block).next(random, true).next(random, false)
	lost, locked := common.next(random, false), common.next(random, false)
	live := locked.next(random, true).next(random, false)
	if Relate(lost.Head, live.Head) != Rival || Relate(locked.Head, live.Head) != Descendant || Shared(lost.Head, live.Head) != common.Height {
		t.Error("the two blocks of one run and height are not told apart")
	}
}

func TestHeadsOutsideTheList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	old := new(block).next(random, false)
	first := old.next(random, true)
	tip, withoutRuns := first, old.next(random, false).next(random, false)
	if Relate(old.Head, first.Head) != Descendant || Relate(first.Head, withoutRuns.Head) != Rival {
		t.Error("heads from before the first run are misjudged")
	}
	for range MaxRuns {
		tip = tip.next(random, false).next(random, true)
	}
	if len(tip.Runs) != MaxRuns || Relate(first.Head, tip.Head) != Untold || !Parted(first.Head, tip.Head) {
		t.Errorf("with %d runs, the first is %d", len(tip.Runs), Relate(first.Head, tip.Head))
	}
	if size := len(codec.Encode(&tip.Lineage)); size > 1000 {
		t.Errorf("a full list of runs takes %d bytes", size)
	}
}

func TestEarlierCheckpointsExtendTheListOnlyWithTheHeadsOwnRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	tip := new(block).next(random, false)
	stranger := tip.next(random, true)
	for range 3 * MaxRuns {
		tip = tip.next(random, true)
	}
	head := tip.Extend(&stranger.Lineage)
	if Relate(stranger.Head, head) != Untold || len(Unsuperseded(stranger.Head, head)) > 0 {
		t.Fatal("the runs of another branch extend the list, or an old head would supersede what may be its descendant")
	}
	for height := int(tip.Height); height > 0; height -= MaxRuns - 1 {
		head = head.Extend(&tip.at(uint64(height)).Lineage)
	}
	for b := tip; b.parent != nil; b = b.parent {
		if Relate(b.Head, head) != Descendant || Relate(b.parent.next(random, true).Head, head) != Rival {
			t.Fatalf("height %d is misjudged", b.Height)
		}
	}
}

func FuzzLineage(f *testing.F) {
	seed := new(Lineage).Begin(7, [32]byte{1}, []Nonce{{2}})
	f.Add(codec.Encode(new(seed.Supersede([]Stretch{{ID{3}, 9}}))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var l Lineage
		if codec.Decode(data, &l) != nil {
			return
		}
		if !bytes.Equal(codec.Encode(&l), data) {
			t.Error("a lineage has two encodings")
		}
		fuzzed, other := Head{Height: 8, Lineage: l}, Head{Height: 9, Lineage: seed}
		if stretches := Unsuperseded(other, fuzzed); len(stretches) > MaxRuns {
			t.Errorf("%d stretches", len(stretches))
		}
	})
}

func TestWithoutACommonRunTheForkLiesBetweenSharedAndSharedAtMost(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		grow := func(tip *block) *block { // it may begin no run, or more than a head lists
			odds := random.IntN(3)
			for range random.IntN(100) {
				tip = tip.next(random, random.IntN(2) < odds)
			}
			return tip
		}
		fork := grow(new(block))
		a, b := grow(fork.next(random, true)), grow(fork)
		if atLeast, atMost := Shared(a.Head, b.Head), SharedAtMost(a.Head, b.Head); atLeast > fork.Height || atMost < fork.Height {
			t.Fatalf("seed %d: the fork is after height %d, and not between %d and %d", seed, fork.Height, atLeast, atMost)
		}
	}
}
