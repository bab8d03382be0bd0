package denial_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

// forked returns two boards with the same first blocks. The servers of live were then restored.
func forked(t *testing.T, shared func(*board)) (live, lost *board) {
	live, lost = newBoard(t, 1, 8), newBoard(t, 1, 8)
	for _, b := range []*board{live, lost} {
		b.BeginRun("founding")
		shared(b)
	}
	live.BeginRun("restored")
	return live, lost
}

// takeOver supersedes the lost branch. It returns a set of that branch after its jump, and the same after a restart.
func (b *board) takeOver(lost *board, set *denial.Set) []*denial.Set {
	b.Supersede(lost.State)
	set.Follow(&b.State.Sight, nil)
	restarted := denial.NewSet(&b.State.Sight)
	restarted.Restore(set.All())
	b.sets = append(b.sets, set, restarted)
	return b.sets
}

func (b *board) refill(id trust.SignerID) {
	b.commit(b.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{id} }))
}

func TestADenialThatFollowedALostRefillStaysInForce(t *testing.T) {
	for _, refills := range []uint32{1, 2} {
		live, lost := forked(t, func(b *board) { b.seal(1, 0, 1, 2) })
		for range refills {
			lost.refill(1)
		}
		set := lost.set(trust.NewDenialIn(refills, lost.ID, 1, lost.Signers[1].Signing, lost.machines[3].Target(), 1))
		live.refill(2)
		sets := live.takeOver(lost, set)
		for range 2 {
			for _, each := range sets {
				live.want("on the live branch", each, 3)
				if !slices.Equal(each.Trouble().Unsealed, live.targets(3)) || len(each.Sealable())+len(each.Overspent()) > 0 {
					t.Fatalf("after %d lost refills it reports %+v, would seal %d, and accuses %v", refills, each.Trouble(), len(each.Sealable()), each.Overspent())
				}
			}
			live.refill(2)
		}
		live.refill(1)
		if live.commit(set.Sealable()[0]); !live.State.Gone(live.machines[3].Target()) {
			t.Error("it is not sealed once the refill is repeated")
		}
	}
}

func TestTheDenialsOfALostSignerAreLeftoversAndTakeNoRoomFromItsReplacement(t *testing.T) {
	const added = 7
	live, lost := forked(t, func(*board) {})
	live.NewMachine("oslo") // so that the two draw different keys
	for _, b := range []*board{live, lost} {
		b.commit(b.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, b.NewSigner()) }))
	}
	set := lost.set(lost.singleSigner(added, 0, 1), lost.singleSigner(added, 1, 1), lost.singleSigner(added, 2, 1), lost.approved([]int{3}, 1, 2, added), lost.singleSigner(1, 4, 1))
	for _, each := range live.takeOver(lost, set) {
		if !slices.Equal(each.Trouble().Unsealed, live.targets(0, 1, 2, 3)) || len(each.Open()) != 1 {
			t.Fatalf("it reports %+v, and passes on %d", each.Trouble(), len(each.Open()))
		}
		live.offer(each, []*trust.OldDenial{live.singleSigner(added, 5, 1)})
		live.want("with a denial by the replacement", each, 0, 1, 2, 3, 4, 5)
	}
}

func TestADenialThatAnEpochEndedComesBackOnceItsBranchIsSuperseded(t *testing.T) {
	live, lost := forked(t, func(b *board) { b.seal(1, 0, 1, 2) })
	lost.refill(1)
	set := live.set(trust.NewDenialIn(1, lost.ID, 1, lost.Signers[1].Signing, lost.machines[3].Target(), 1))
	live.refill(2)
	live.Supersede(lost.State)
	set.Follow(&live.State.Sight, []trust.Applied{{}})
	if live.want("after the supersession", set, 3); len(set.Promoted()) != 1 {
		t.Error("the node is not told to enforce it")
	}
}
