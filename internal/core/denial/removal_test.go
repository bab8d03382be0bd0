package denial_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

func TestD7ARemovalThatLapsesIsReportedUntilItIsMadeAgain(t *testing.T) {
	b := newBoard(t, 1, 1)
	removal := b.Remove(6, 5, 0, true)
	set := b.set(removalOf(removal))
	b.commit(b.Change(func(*trust.Change) {}))
	if !set.Suspends(6) || set.Trouble().Any() {
		t.Fatalf("while its approvals count, it reports %+v", set.Trouble())
	}
	b.commit(b.Remove(removal.Approvals[0].Signer, 5, b.State.Height(), false))
	if trouble := set.Trouble(); set.Suspends(6) || !trouble.Any() || !slices.Equal(trouble.Unremoved, []trust.SignerID{6}) {
		t.Fatalf("it reports %+v", trouble)
	}
	if b.offer(set, []*trust.OldDenial{removalOf(b.Remove(6, 5, 0, true))}); set.Trouble().Any() {
		t.Fatalf("once it is made again, it reports %+v", set.Trouble())
	}
}

func TestARemovalSuspendsAStolenKeyBeforeItIsSealed(t *testing.T) {
	b := newBoard(t, 1, 2)
	kept := b.Enrol(0, "oslo", 2)
	b.machines = append(b.machines, b.Credential(kept[0]), b.Credential(kept[1]))
	removal := b.Remove(0, 1, 1, true, b.Revouch(1, kept[1]))
	set := b.set(removalOf(removal))
	b.offer(set, []*trust.OldDenial{b.singleSigner(0, 1, 1)})
	b.want("only one is vouched for after the cut-off, and not kept", set, 2)
	if expect(t, "its reason", set.Refuses(b.machines[2]), trust.ErrSignerSuspended); !set.Suspends(0) || set.Suspends(1) {
		t.Error("only the stolen signer should be suspended")
	}
	if b.commit(removal); len(set.Open()) > 0 {
		t.Errorf("%d denials outlived the removal", len(set.Open()))
	}
}

func (b *board) allows(set *denial.Set, u trust.Update) error {
	return set.CheckUpdate(&u, b.Directory.Meant)
}

// out lists the machines that a set or the log keeps out.
func (b *board) out(set *denial.Set) (machines []int) {
	for i, first := range b.machines {
		if k := b.Directory.Target(first.Target()); k == nil || set.Refuses(k) != nil || b.State.Authority().Honours(k) != nil {
			machines = append(machines, i)
		}
	}
	return machines
}

// randomChange leaves signer 0 in, and takes only signer 6 for stolen.
func (b *board) randomChange() trust.Update {
	a, signer := b.State.Authority(), trust.SignerID(1+b.IntN(6))
	switch roll := b.IntN(6); {
	case roll == 0 && a.Active(signer) != nil && len(a.ActiveIDs()) > 5:
		return b.Remove(signer, 0, b.State.Height(), false)
	case roll <= 2:
		return b.Remove(6, 0, b.Uint64N(4), true)
	case roll == 3:
		return b.Change(func(c *trust.Change) { c.Authority.Policy.Approvals = uint16(2 + b.IntN(3)) })
	}
	return b.Change(func(c *trust.Change) { c.Authority.Policy.Budget = b.Uint32N(denialBudget + 1) })
}

func TestD6AChangeThatTheGuardAllowsLetsNobodyBackIn(t *testing.T) {
	allowed, held := 0, 0
	for seed := range uint64(denialSeeds) {
		b := newBoard(t, seed, 10)
		b.enrol(6, 1)
		b.enrol(6, 1)
		set := b.set()
		for range 8 {
			b.offer(set, []*trust.OldDenial{b.singleSigner(trust.SignerID(1+b.IntN(2)), b.IntN(3), 1), b.approved([]int{3 + b.IntN(7)}, 3, 4, 5)}[b.IntN(2):][:1])
			if u := b.randomChange(); b.IntN(2) == 0 && u.Change.Authority.Active(6) == nil {
				b.offer(set, []*trust.OldDenial{removalOf(u)})
			}
			u, before := b.randomChange(), b.out(set)
			if old, next := b.State.Authority().Signers[6].HandOver, u.Change.Authority.Signers[6].HandOver; old != nil && !next.Covers(old) {
				continue // a correction by a height is meant to let machines in
			}
			if b.allows(set, u) != nil {
				held++
				continue
			}
			b.commit(u)
			if allowed++; slices.ContainsFunc(before, func(m int) bool { return !slices.Contains(b.out(set), m) }) {
				t.Fatalf("seed %d: %v were out, and now %v", seed, before, b.out(set))
			}
		}
	}
	if allowed == 0 || held == 0 {
		t.Errorf("%d changes were allowed, and %d held back", allowed, held)
	}
}

func TestARemovalIsSettledOnlyByOneAsStrictAndStaysSettledWhenThatIsCorrected(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		b := newBoard(t, 1, 1)
		b.enrol(0, 1)
		b.enrol(0, 1)
		strict := removalOf(b.Remove(0, 1, 1, true))
		set := b.set(strict)
		b.commit(b.Remove(0, 1, 3, stolen))
		b.want("after a weaker removal", set, 1, 2)
		b.want("on a node that hears of it only then", b.set(strict), 1, 2)

		correction := b.Remove(0, 1, 2, true)
		b.want("by a correction that is not sealed", b.set(removalOf(correction)), 2)
		if b.commit(b.Remove(0, 1, 1, true)); set.Len() > 0 {
			t.Error("it outlives its sealed form")
		}
		b.commit(b.Remove(0, 1, 3, true))
		b.want("when it is replayed after a correction", b.set(strict, removalOf(correction)))
	}
}

func TestAnotherSignersRemovalDoesNotHoldOnToACorrectedCutOff(t *testing.T) {
	b := newBoard(t, 1, 2)
	b.commit(b.Remove(0, 1, 0, true))
	set := b.set(removalOf(b.Remove(2, 1, 0, true)))
	b.commit(b.Remove(0, 1, 1, true))
	b.want("after the correction", set)
}

func TestTwoRemovalsThatEndEachOtherDoNotBothWait(t *testing.T) {
	b := newBoard(t, 1, 1)
	x, y := b.Remove(5, 0, 0, true), b.Remove(6, 0, 0, true) // the last three signers approve both
	expect(t, "one of them", b.allows(b.set(removalOf(y)), x), trust.ErrEndsDenial)
	expect(t, "with both out", b.allows(b.set(removalOf(x), removalOf(y)), x), nil)
	expect(t, "a theft before a retirement", b.allows(b.set(removalOf(b.Remove(6, 0, 0, false))), x), nil)
}

func TestARemovalWaitsRatherThanKeepAMachineThatAnotherShutsOut(t *testing.T) {
	b := newBoard(t, 1, 0)
	m := b.Enrol(0, "oslo", 1)[0]
	keeping := b.Remove(0, 1, 0, true, b.Revouch(1, m))
	set := b.set(removalOf(keeping))
	expect(t, "alone", b.allows(set, keeping), nil)
	b.offer(set, []*trust.OldDenial{removalOf(b.Remove(0, 1, 0, true))})
	if expect(t, "beside the other", b.allows(set, keeping), trust.ErrEndsDenial); len(set.StillKept(removalOf(keeping), 0, b.Directory.Meant)) > 0 {
		t.Error("it would be renewed with that machine")
	}
}
