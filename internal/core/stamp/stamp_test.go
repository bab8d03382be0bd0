package stamp_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func signed(n *trusttest.Network, id trust.SignerID, head trust.Head, seconds int) stamp.Stamp {
	s := stamp.Stamp{Signer: id, Head: head, Time: uint64(seconds) * 1000}
	s.Signature = n.Signers[id].Sealing.Sign(s.Statement(n.ID))
	return s
}

func evidence(n *trusttest.Network, stamps ...stamp.Stamp) *stamp.Evidence {
	return stamp.NewEvidence(&n.State.Trail, func(h trust.Head) bool { return h.Height <= n.State.Height() && n.HeadAt(h.Height) == h }, stamps)
}

// Block h is sealed at 100h seconds. The coordinator starves some signers of blocks, so their true stamps show old
// heads. Liars sign anything. The coordinator then passes on whichever stamps it likes.
func TestG9TheTrueHeightLiesInEverySpan(t *testing.T) {
	const blocks = 6
	exact := 0
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := trusttest.New(1, []int{3, 4, 7, 12}[seed%4])
		for range blocks {
			n.Enrol(0, "hq", 1)
		}
		authority, withheld := n.State.Authority(), random.Float64()*random.Float64()
		var stamps []stamp.Stamp
		for rank, i := range random.Perm(len(n.Signers)) {
			for now := 5; now < 100*blocks+100; now += 45 {
				height := now / 100
				if rank < authority.Tolerance() {
					height = random.IntN(2) * blocks
				} else if rank >= authority.Quorum() { // it takes no part in sealing
					height = max(0, height-2)
				}
				if random.Float64() > withheld {
					stamps = append(stamps, signed(n, trust.SignerID(i), n.HeadAt(uint64(height)), now))
				}
			}
		}
		e := evidence(n, stamps...)
		for now := 0; now < 100*blocks+100; now += 37 {
			span, height := e.At(time.Unix(int64(now), 0)), uint64(now/100)
			if span.Low > height || span.Bounded && span.High < height {
				t.Fatalf("seed %d: at %d s the height was %d, but %v", seed, now, height, span)
			} else if span.Exact() {
				exact++
			}
		}
	}
	if exact < 100 {
		t.Errorf("only %d times had an answer", exact)
	}
}

func TestOnlyGenuineStampsOfTwoUnsuspectedSignersCount(t *testing.T) {
	n := trusttest.New(1, 3) // none may lie
	n.Enrol(0, "hq", 1)
	head, at := n.State.Head(), time.Unix(10, 0)
	first, forged := signed(n, 0, head, 5), signed(n, 1, head, 50)
	forged.Time = 5000
	for name, second := range map[string]stamp.Stamp{
		"the same signer": signed(n, 0, head, 6), "a forgery": forged, "no signer": {Signer: 99, Head: head},
		"another branch": signed(n, 1, trust.Head{Height: 1}, 5), "the accused": signed(n, 2, head, 5),
	} {
		if span := evidence(n, first, second).At(at, 2); span.Low != 0 {
			t.Errorf("%s counted: %v", name, span)
		}
	}
	both := []stamp.Stamp{first, signed(n, 2, head, 7)}
	if by, known := evidence(n, both...).TimeOf(1); evidence(n, both...).At(at).Low != 1 || !known || by.Unix() != 7 {
		t.Errorf("two signers gave %v, %v", by, known)
	}
	n.Commit(n.Remove(2, 0, 1, true))
	if _, known := evidence(n, both...).TimeOf(1); known {
		t.Error("a key that was later stolen counted")
	}
}

// Block h is sealed at 100h seconds. More clocks than may lie slip in turn, each for one stamp. Some of those
// signers were away until then, so that no stamp of their own contradicts the slip.
func TestClocksThatSlipInTurnMoveNoBound(t *testing.T) {
	const blocks = 14
	for seed := range uint64(24) {
		n := trusttest.New(1, []int{4, 7, 12}[seed%3])
		for range blocks {
			n.Commit()
		}
		authority, fast, away := n.State.Authority(), seed/3%2 == 0, seed/6%2 == 0
		var stamps []stamp.Stamp
		for rank, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(n.Signers)) {
			id, slipsAt := trust.SignerID(i), blocks-1-rank
			for height := range blocks + 1 {
				if head := n.HeadAt(uint64(height)); !away || rank >= len(n.Signers)-authority.Quorum() || height >= slipsAt {
					stamps = append(stamps, signed(n, id, head, 100*height+1), signed(n, id, head, 100*height+99))
				}
			}
			if fast {
				stamps = append(stamps, signed(n, id, n.HeadAt(uint64(slipsAt)), 9000))
			} else if rank <= authority.Tolerance() {
				stamps = append(stamps, signed(n, id, n.HeadAt(uint64(slipsAt)), 0))
			}
		}
		e := evidence(n, stamps...)
		for height := uint64(1); height <= blocks; height++ {
			if span := e.At(time.Unix(int64(100*height+50), 0)); span.Low > height || span.Bounded && span.High < height {
				t.Fatalf("seed %d: the height was %d, but %v", seed, height, span)
			}
		}
		if by, known := e.TimeOf(2); known && by.Unix() < 200 {
			t.Fatalf("seed %d: block 2 is dated %d s", seed, by.Unix())
		}
	}
}

func FuzzList(f *testing.F) {
	f.Add(codec.Encode(&stamp.List{{Signer: 1, Time: 7}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list stamp.List
		if codec.Decode(data, &list) == nil && !bytes.Equal(codec.Encode(&list), data) {
			t.Fatalf("%x has another encoding", data)
		}
	})
}
