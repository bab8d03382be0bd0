package denial_test

import (
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

func TestALeftoverBlocksAndIsReportedUntilItIsRevokedOrReleased(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		b := newBoard(t, 1, 5)
		set := b.set(b.singleSigner(1, 0, 1), b.singleSigner(1, 1, 1), b.approved([]int{2}, 1, 2, 3))
		set.Restore([]*trust.OldDenial{{Kind: trust.DenyCarried, Signer: 1, Targets: b.targets(3)}})
		b.commit(b.Remove(1, 0, 0, stolen))
		b.offer(set, []*trust.OldDenial{b.singleSigner(1, 4, 1)})
		b.want("after the removal", set, 0, 1, 2, 3)
		if !slices.Equal(set.Trouble().Unsealed, b.targets(0, 1, 2, 3)) || set.Digest() != [8]byte{} || len(set.Open()) > 0 {
			t.Fatalf("it reports %+v, and passes on %d", set.Trouble(), len(set.Open()))
		}
		b.seal(0, 0)
		b.offer(set, []*trust.OldDenial{b.release(1, trust.AllEpochs)})
		b.want("after the release, which is not that of the other approvers", set, 2)
		for _, id := range []trust.SignerID{2, 3} {
			b.commit(b.Remove(id, 0, 0, true))
			b.offer(set, []*trust.OldDenial{b.release(id, trust.AllEpochs)})
		}
		if b.want("with every approver released", set); set.Trouble().Any() {
			t.Fatalf("it reports %+v", set.Trouble())
		}
	}
}

func TestAReleaseNeedsCurrentApprovalsAndIsSealedLater(t *testing.T) {
	b := newBoard(t, 1, 2)
	set, release := b.set(b.singleSigner(1, 0, 1)), b.release(1, 1)
	few, forged := *release, *release
	few.Approvals, forged.Epoch = release.Approvals[1:], trust.AllEpochs
	b.offer(set, []*trust.OldDenial{&few, &forged, b.release(99, 1)})
	b.want("after bad releases", set, 0)

	sealing := set.Sealable()[0]
	b.offer(set, []*trust.OldDenial{release})
	b.offer(set, []*trust.OldDenial{b.singleSigner(1, 1, 1)})
	b.want("after the release", set)
	expect(t, "sealing the released denial", b.allows(set, sealing), trust.ErrDenialEnded)
	b.commit(set.Sealable()[0])
	if b.offer(set, []*trust.OldDenial{release, b.singleSigner(1, 1, 1)}) || set.Len() > 0 || set.Trouble().Any() || len(set.Overspent()) > 0 {
		t.Fatalf("once it is sealed, the set holds %d and reports %+v", set.Len(), set.Trouble())
	}
}

func TestADenialThatASpentBudgetHasEndedIsReportedForADay(t *testing.T) {
	b := newBoard(t, 1, denialBudget+1)
	set := b.set(b.singleSigner(1, denialBudget, 1))
	b.seal(1, 0, 1, 2)
	b.want("after the budget is spent", set)
	restarted := denial.NewSet(&b.State.Sight)
	restarted.Restore(set.All())
	later := b.State.Sight
	for _, reported := range []int{1, 0} {
		next := later
		next.Header.Time += uint64(denial.ReportFor.Milliseconds()) * 2 / 3
		for _, each := range []*denial.Set{set, restarted} {
			if each.Follow(&next, []trust.Applied{{}}); len(each.Trouble().Overtaken) != reported || len(each.All()) != reported {
				t.Fatalf("it reports %+v", each.Trouble())
			}
		}
		later = next
	}
}

func TestALoweredBudgetLiftsNothing(t *testing.T) {
	b := newBoard(t, 1, 2)
	set, lowering := b.set(b.singleSigner(1, 0, 1), b.singleSigner(1, 1, 1)), b.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 0 })
	if atStake := set.AtStake(lowering.Change, nil); !slices.Equal(atStake, b.targets(0, 1)) {
		t.Errorf("its proposer would revoke %v first", atStake)
	}
	b.commit(lowering)
	if b.want("without a budget", set, 0, 1); !slices.Equal(set.Trouble().Unsealed, b.targets(0, 1)) || len(set.Overspent()) > 0 {
		t.Errorf("it reports %+v", set.Trouble())
	}
}

func TestANodeThatHasMissedARefillEnforcesAtOnce(t *testing.T) {
	b := newBoard(t, 1, denialBudget+1)
	b.seal(1, 0, 1, 2)
	behind := b.set(trust.NewDenialIn(1, b.ID, 1, b.Signers[1].Signing, b.machines[3].Target(), 1))
	if b.want("beyond the budget that it knows", behind, 3); behind.Trouble().Any() {
		t.Errorf("it reports %+v", behind.Trouble())
	}
	b.commit(b.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	b.want("after the refill", behind, 3)
}

func TestAThiefHoldsBackNoChangeAndItsRemovalRevokesOneBudget(t *testing.T) {
	b := newBoard(t, 1, 3*denialBudget)
	set := b.set()
	for machine := range b.machines {
		b.offer(set, []*trust.OldDenial{b.singleSigner(1, machine, uint64(99-machine))})
	}
	if b.want("the first to arrive", set, 0, 1, 2); !slices.Equal(set.Overspent(), []trust.SignerID{1}) {
		t.Errorf("it calls %v overspent", set.Overspent())
	}
	if _, err := set.Add(nil, b.singleSigner(1, 8, 1)); !errors.Is(err, denial.ErrNoRoom) { // a signature check would need a verifier
		t.Errorf("one more: %v", err)
	}
	for _, stolen := range []bool{false, true} {
		removal := b.Remove(1, 0, 0, stolen)
		expect(t, "its removal", b.allows(set, removal), nil)
		if first, released := set.AtStake(removal.Change, nil), set.AtStake(removal.Change, []trust.SignerID{1}); !slices.Equal(first, b.targets(0, 1, 2)) || len(released) > 0 {
			t.Errorf("the removal revokes %v, and with a release %v", first, released)
		}
	}
}

func TestDenialsOfMachinesThatNeverJoinAreNewsOnlyTwoBudgetsAnEpoch(t *testing.T) {
	b := newBoard(t, 1, 1)
	set, news := b.set(), 0
	for round := range uint32(10) {
		for i := range uint32(denialBudget + 1) {
			phantom := trust.Target{Slot: 100 + 10*round + i, Admitted: b.State.Height() + 1}
			if b.offer(set, []*trust.OldDenial{trust.NewDenial(b.ID, 1, b.Signers[1].Signing, phantom, 1)}) {
				news++
			}
		}
		b.enrol(0, 1)
	}
	if b.offer(set, []*trust.OldDenial{b.singleSigner(1, 0, 1)}); news != 2*denialBudget || set.Len() != 1 {
		t.Errorf("%d were news, and %d denials are held", news, set.Len())
	}
	b.want("beside them", set, 0)
}

func TestG4ADenialThatWaitsIsNotTakenFromAKeyThatTheSameStepShowsRemoved(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		b := newBoard(t, 1, 1)
		behind := denial.NewSet(&b.State.Sight)
		b.enrol(0, 1)
		b.commit(b.Remove(1, 0, 0, stolen))
		b.enrol(0, 1)
		b.offer(behind, []*trust.OldDenial{b.singleSigner(1, 0, 1), b.singleSigner(1, 1, 1), b.singleSigner(1, 2, 1)})
		behind.Follow(&b.State.Sight, nil)
		b.want("it had taken only the first", behind, 0)
	}
}

func TestG4SealingEndsPostdatedDenialsHoweverTheBudgetRanOut(t *testing.T) {
	b := newBoard(t, 1, 2)
	b.seal(1, 0)
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 1 }))
	set := b.set(trust.NewDenialIn(99, b.ID, 1, b.Signers[1].Signing, b.machines[1].Target(), 1))
	b.want("on the chance of a refill", set, 1)
	b.commit(set.Sealable()[0])
	if b.want("once it is sealed", set); b.State.Gone(b.machines[1].Target()) {
		t.Error("it revoked a machine beyond the budget")
	}
}

func TestAReleaseWhoseApprovalsHaveStoppedCountingHoldsBackNoBlock(t *testing.T) {
	b := newBoard(t, 1, 1)
	release := b.release(6, 1)
	set, d := b.set(release), b.singleSigner(6, 0, 1)
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Policy.Approvals = uint16(len(release.Approvals) + 1) }))
	expect(t, "sealing the denial", b.allows(set, trust.NewSealedDenial(d)), nil)
	b.offer(set, []*trust.OldDenial{d})
	b.want("as on the nodes that never had the release", set, 0)
}
