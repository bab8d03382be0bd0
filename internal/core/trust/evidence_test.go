package trust_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// history returns the states of a roster of over 64 pages, in two epochs.
func history(random *rand.Rand) (*trusttest.Network, []*trust.State) {
	n := trusttest.New(1, 5)
	verifier := n.Verifier
	n.Verifier = nil
	machines, states := n.Enrol(0, "oslo", 70*roster.PageSlots), []*trust.State{n.Begin()}
	for i := range 30 {
		switch states = append(states, n.State); {
		case i == 15:
			n.Commit(n.Remove(3, 1, n.State.Height(), false))
		case i%5 == 0:
			machines = append(machines, n.Enrol(0, "oslo", 50)...)
		default:
			n.Commit(n.Rotate(machines[random.IntN(len(machines))]))
		}
	}
	n.Verifier = verifier
	return n, states
}

func learnAll(t *testing.T, v *trust.Verifier, s *trust.Sight, news []trust.Evidence) *trust.Sight {
	t.Helper()
	for i := range news {
		var read trust.Evidence
		err := codec.Decode(codec.Encode(&news[i]), &read)
		if err == nil {
			s, err = s.Learn(v, &read)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func someSlots(random *rand.Rand, of *trust.State) (slots []uint32) {
	for range []int{0, 1, 3, 64}[random.IntN(4)] {
		slots = append(slots, random.Uint32N(of.Roster.Slots()))
	}
	return slots
}

// raise brings the heights of some slots' pages up to one.
func raise(heights []uint64, slots []uint32, to uint64) {
	for _, slot := range slots {
		heights[slot/roster.PageSlots] = max(heights[slot/roster.PageSlots], to)
	}
}

func TestEachSlotIsJudgedByItsNewestProvedEntryAndACopyKeepsUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	n, states := history(random)
	byHeight := map[uint64]*trust.State{}
	for _, s := range states {
		byHeight[s.Height()] = s
	}
	slots := n.State.Roster.Slots()
	for range 40 {
		first := states[random.IntN(10)]
		sight, copied, top := &first.Sight, &first.Sight, first.Height()
		proved := make([]uint64, roster.PagesFor(slots)) // the least height of each page
		for range 25 {
			from := states[1+random.IntN(len(states)-1)]
			asked := someSlots(random, from)
			if random.IntN(12) == 0 && from.Height() > sight.Whole().Height() {
				sight, copied = sight.Over(from), copied.Over(from)
			} else {
				sight = learnAll(t, n.Verifier, sight, []trust.Evidence{{Checkpoints: from.Proof(), Proof: from.Known.Prove(roster.Wants(asked))}})
				raise(proved, asked, from.Height())
			}
			if top = max(top, from.Height()); sight.Height() != top {
				t.Fatalf("the newest checkpoint is %d, not %d", sight.Height(), top)
			}
			if random.IntN(5) > 0 {
				continue
			}
			copied = learnAll(t, n.Verifier, copied, sight.EvidenceBeyond(copied))
			if again := sight.EvidenceBeyond(copied); len(again) > 0 || copied.Height() != top {
				t.Fatalf("the copy is at %d of %d, and still lacks %d pieces", copied.Height(), top, len(again))
			}
			for slot := uint32(0); slot < slots; slot += 16 {
				at, least := sight.At(slot).Height(), max(proved[slot/roster.PageSlots], sight.Whole().Height())
				if entry := byHeight[at].Roster.Entry(slot); at < least || sight.Entry(slot) != entry || copied.Entry(slot) != entry {
					t.Fatalf("slot %d is judged at %d, and was proved at %d; the copy has it at %d", slot, at, least, copied.At(slot).Height())
				}
			}
		}
	}
}

func TestACutOffCountsOnlyForEntriesProvedAtOrAboveIt(t *testing.T) {
	n := trusttest.New(1, 5)
	n.Enrol(0, "oslo", 1)
	cutOff, machines := n.State.Height(), n.Enrol(3, "oslo", 2)
	kept, intruder, before := *n.Credential(machines[0]), *n.Credential(machines[1]), n.State
	n.Commit(n.Remove(3, 1, cutOff, true, n.Revouch(1, machines[0])))
	bare := trusttest.Must(before.Learn(n.Verifier, &trust.Evidence{Checkpoints: n.State.Proof(), Proof: n.State.Known.Prove(nil)}))
	if err := bare.Gate(n.Verifier, &kept); err != nil || bare.Authority().Epoch != 1 {
		t.Errorf("in epoch %d, a checkpoint without pages says of a kept machine: %v", bare.Authority().Epoch, err)
	}
	paged := trusttest.Must(bare.Learn(n.Verifier, n.State.Prove(intruder.Slot, before.Height())))
	if err := paged.Gate(n.Verifier, &intruder); !errors.Is(err, trust.ErrVouchCutOff) {
		t.Errorf("with its page, the intruder gets %v", err)
	}
	if err := paged.Gate(n.Verifier, n.Credential(machines[0])); err != nil || paged.Showing(&kept).Head() != before.Head() || paged.Current(&kept) != nil {
		t.Errorf("with its page, the kept machine gets %v", err)
	}
}
