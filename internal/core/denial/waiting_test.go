package denial_test

import (
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

// toCome returns some of signer 1's denials of machines that are said to join at a height.
func (b *board) toCome(count int, height uint64) (denials []*trust.Denial) {
	for slot := range uint32(count) {
		denials = append(denials, trust.NewDenial(b.ID, 1, b.Signers[1].Signing, trust.Target{Slot: 100 + slot, Admitted: height}, 1))
	}
	return denials
}

func TestG4DenialsThatWaitAndThoseInForceShareOneBudget(t *testing.T) {
	b := newBoard(t, 1, 2)
	set := b.set(b.singleSigner(1, 0, 1))
	b.offer(set, b.toCome(2*denialBudget, 1<<40))
	_, err := set.Add(b.Verifier, b.singleSigner(1, 1, 1))
	expect(t, "one more", err, denial.ErrNoRoom)
	if set.Len() != denialBudget {
		t.Errorf("the node holds %d denials", set.Len())
	}
}

func TestG3ADenialThatWaitsIsNeverCrowdedOut(t *testing.T) {
	b := newBoard(t, 1, denialBudget)
	behind := denial.NewSet(&b.State.Sight)
	b.enrol(0, 1)
	for _, machine := range []int{denialBudget, 0, 1, 2} {
		b.offer(behind, []*trust.Denial{b.singleSigner(1, machine, 1)})
	}
	behind.Follow(&b.State.Sight, nil)
	b.want("in the order of arrival", behind, 0, 1, denialBudget)
}

// An honest signer has such denials after its branch is lost, and a lying coordinator can seal them as often as it likes.
func TestG3LessThanABudgetOfDenialsOfMachinesToComeCostsNothing(t *testing.T) {
	b := newBoard(t, 1, 1)
	first, sealed, denials := b.State, len(b.Blocks), b.toCome(denialBudget, 1<<40)
	if updates := b.set(denials[1:]...).Sealable(); len(updates) > 0 {
		t.Errorf("an honest leader would seal %d", len(updates))
	}
	for _, d := range denials {
		u := trust.NewSealedDenial(d)
		b.Commit(u, u, u)
	}
	replayed, _, err := first.Replay(b.Verifier, b.Blocks[sealed:])
	if err != nil || replayed.Budget(1) != denialBudget {
		t.Fatalf("the signer has %d left, and the replay says %v", b.State.Budget(1), err)
	}
}

// The thief's real denial is behind a node that is full of others, and it has used up the leader's news first.
func TestG4MutedDenialsThatFillANodeStillReachTheSeal(t *testing.T) {
	b := newBoard(t, 1, 1)
	leader, middle := b.set(), b.set()
	for range 2 {
		b.offer(leader, b.toCome(denialBudget, b.State.Height()+1))
		b.offer(middle, leader.Open())
		b.enrol(0, 1)
	}
	full, far := b.set(b.toCome(denialBudget, 1<<40)...), b.set(b.singleSigner(1, 0, 1))
	if b.offer(middle, full.Open()[1:]) || len(middle.Open()) > 0 || middle.Digest() != [8]byte{} {
		t.Fatal("the thief still makes news")
	}
	b.offer(middle, full.Open())
	b.offer(leader, middle.Open())
	if leader.Digest() != full.Digest() || len(leader.Promoted()) != denialBudget {
		t.Fatal("the leader has not been told")
	}
	block := b.Commit(leader.Sealable()...)
	far.Follow(&b.State.Sight, []trust.Applied{block})
	b.want("after the seal", far)
	if len(block.Effects) > 0 {
		t.Errorf("the block has the effects %+v", block.Effects)
	}
}

func TestG4OneBlockEndsPostdatedDenialsOfMachinesToCome(t *testing.T) {
	b := newBoard(t, 1, 1)
	postdated := trust.NewDenialIn(99, b.ID, 1, b.Signers[1].Signing, trust.Target{Slot: 9, Admitted: 1 << 40}, 1)
	set := b.set(postdated)
	b.offer(set, b.toCome(denialBudget, 1<<40))
	block := b.Commit(set.Sealable()...)
	set.Follow(&b.State.Sight, []trust.Applied{block})
	if set.Len() > 0 {
		t.Errorf("%d denials are left to be sealed again", set.Len())
	}
}
