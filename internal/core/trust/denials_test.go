package trust_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const (
	denialSeeds  = 40
	denialBudget = 3
)

// A board is a network, and sets of denials that follow its head.
type board struct {
	*trusttest.Network
	*rand.Rand
	t        testing.TB
	machines []*trust.Credential
	sets     []*trust.Denials
	// kept has the keys of the last machine of a paged board.
	kept *trusttest.Machine
}

func newBoard(t testing.TB, seed uint64, machines int) *board {
	n := trusttest.New(1, 7, func(a *trust.Authority) { a.Policy.Budget, a.Policy.Rest = denialBudget, 0 })
	b := &board{Network: n, Rand: rand.New(rand.NewPCG(seed, 1)), t: t}
	b.enrol(0, machines)
	return b
}

func eachSeed(t *testing.T, property func(*board)) {
	for seed := range uint64(denialSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { property(newBoard(t, seed, 16)) })
	}
}

func (b *board) enrol(signer trust.SignerID, count int) {
	first := len(b.Blocks)
	last := b.State
	for _, m := range b.Enrol(signer, "oslo", count) {
		b.machines = append(b.machines, b.Credential(m))
	}
	_, applied, err := last.Replay(b.Verifier, b.Blocks[first:])
	if err != nil {
		b.t.Fatal(err)
	}
	for _, set := range b.sets {
		set.Follow(&b.State.Sight, applied)
	}
}

func (b *board) commit(u trust.Update) {
	applied := []trust.Applied{b.Commit(u)}
	for _, set := range b.sets {
		set.Follow(&b.State.Sight, applied)
	}
}

func (b *board) set(denials ...*trust.Denial) *trust.Denials {
	set := trust.NewDenials(&b.State.Sight)
	b.sets = append(b.sets, set)
	b.offer(set, denials)
	return set
}

func (b *board) offer(set *trust.Denials, denials []*trust.Denial) (news bool) {
	for _, i := range b.Perm(len(denials)) {
		added, _ := set.Add(b.Verifier, denials[i])
		news = news || added
	}
	return news
}

// compare has the sets tell each other what is open, until none has news.
func (b *board) compare() {
	for news := true; news; {
		news = false
		for _, from := range b.sets {
			for _, to := range b.sets {
				news = b.offer(to, from.Open()) || news
			}
		}
	}
}

func (b *board) targets(machines ...int) (targets []trust.Target) {
	for _, m := range machines {
		targets = append(targets, b.machines[m].Target())
	}
	return targets
}

func (b *board) singleSigner(signer trust.SignerID, machine int, issued uint64) *trust.Denial {
	return trust.NewDenial(b.ID, signer, b.Signers[signer].Signing, b.machines[machine].Target(), issued)
}

func (b *board) approved(machines []int, by ...trust.SignerID) *trust.Denial {
	d := &trust.Denial{Kind: trust.DenyApproved, Targets: b.targets(machines...)}
	for _, id := range by {
		d.Approvals = append(d.Approvals, trust.Vote{Signer: id, Signature: b.Signers[id].Signing.Sign(d.Statement(b.ID))})
	}
	return d
}

// undated is a single-signer denial of 0.6.0.
func undated(n *trusttest.Network, signer trust.SignerID, target trust.Target, issued uint64) *trust.Denial {
	d := &trust.Denial{Kind: trust.DenyUndated, Signer: signer, Targets: []trust.Target{target}, Issued: issued}
	d.Signature = n.Signers[signer].Signing.Sign(d.Statement(n.ID))
	return d
}

func removalOf(u trust.Update) *trust.Denial {
	return &trust.Denial{Kind: trust.DenyRemoval, Change: u.Change, Approvals: u.Approvals}
}

func (b *board) seal(signer trust.SignerID, machines ...int) {
	b.commit(b.Sign(signer, trust.Update{Kind: trust.KindRevoke, Targets: b.targets(machines...)}))
}

// refused lists the machines that are in, and that a set refuses.
func (b *board) refused(set *trust.Denials) (machines []int) {
	for i, k := range b.machines {
		if !b.State.Gone(k.Target()) && set.Refuses(k) != nil {
			machines = append(machines, i)
		}
	}
	return machines
}

func (b *board) want(what string, set *trust.Denials, machines ...int) {
	b.t.Helper()
	if got := b.refused(set); !slices.Equal(got, machines) {
		b.t.Fatalf("%s: machines %v are refused, want %v", what, got, machines)
	}
}

// randomDenials has more than fit in a node from signers 1 and 2, with few dates, and some that are approved.
func (b *board) randomDenials() (denials []*trust.Denial) {
	for range b.IntN(40) {
		denials = append(denials, b.singleSigner(trust.SignerID(1+b.IntN(2)), b.IntN(len(b.machines)), b.Uint64N(8)))
	}
	for range b.IntN(3) {
		machines := b.Perm(len(b.machines))[:2]
		denials = append(denials, b.approved(machines, 1, 3, 4), b.approved(machines, 4, 5, 6))
	}
	if b.IntN(5) == 0 && b.State.Authority().Active(2) != nil {
		denials = append(denials, removalOf(b.Remove(2, 0, 0, true)))
	}
	return denials
}

func (b *board) randomBlock() {
	signer := trust.SignerID(1 + b.IntN(2))
	switch roll := b.IntN(10); {
	case b.State.Authority().Active(signer) == nil || roll == 0:
		b.enrol(0, 1) // in a freed slot, if there is one
	case roll == 1:
		b.commit(b.Remove(signer, 0, 0, b.IntN(2) == 0))
	case roll == 2:
		b.commit(b.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{signer} }))
	default:
		b.seal(signer, b.IntN(len(b.machines)))
	}
}

func TestD1ADenialHasOneEncodingAndEveryByteOfItIsSigned(t *testing.T) {
	b := newBoard(t, 1, 2)
	for _, d := range []*trust.Denial{b.singleSigner(1, 0, 1.8e12), b.approved([]int{0, 1}, 1, 2, 3)} {
		encoding := codec.Encode(d)
		if d.Kind == trust.DenySingleSigner && len(encoding) > 150 {
			t.Errorf("a lone denial has %d bytes", len(encoding))
		}
		for at := range encoding {
			spoilt, forged := slices.Clone(encoding), new(trust.Denial)
			if spoilt[at] ^= 1 << b.IntN(8); codec.Decode(spoilt, forged) == nil && b.set(forged).Len() > 0 {
				t.Fatalf("kind %d is taken with byte %d changed", d.Kind, at)
			}
		}
	}
	padded := b.approved([]int{0}, 1, 2, 3)
	padded.Approvals = append(padded.Approvals, trust.Vote{Signer: 99})
	unproved := &trust.Denial{Kind: trust.DenyCarried, Targets: b.targets(0), Epoch: 9}
	b.want("by bad proofs", b.set(padded, unproved, b.approved([]int{0}, 1, 2), b.approved([]int{0}, 1, 2, 2), b.approved([]int{0}, 2, 1, 3)))
}

func TestD2NoDenialLiftsAnothersAndTheMachineCanJoinAgain(t *testing.T) {
	eachSeed(t, func(b *board) {
		set := b.set(b.singleSigner(3, 0, 5))
		if b.offer(set, b.randomDenials()); !slices.Contains(b.refused(set), 0) {
			b.t.Fatal("the machine is back in")
		}
		b.seal(3, 0)
		b.enrol(0, 1)
		if again := b.machines[len(b.machines)-1]; again.Slot != 0 || set.Refuses(again) != nil {
			b.t.Fatalf("joining again in slot %d: %v", again.Slot, set.Refuses(again))
		}
	})
}

func TestD3WhomANodeRefusesDependsOnlyOnItsHeadAndWhatItKnows(t *testing.T) {
	eachSeed(t, func(b *board) {
		var known []*trust.Denial
		early, late := b.set(), b.set()
		for range 6 {
			news := b.randomDenials()
			b.offer(early, news)
			b.randomBlock()
			known = append(known, news...)
			b.offer(early, known)
			b.offer(late, known)
			restarted := b.set()
			restarted.Restore(early.All())
			fresh := b.set(known...)
			for _, other := range []*trust.Denials{early, late, restarted, late.Clone()} {
				b.want("in another order", other, b.refused(fresh)...)
				if other.Digest() != fresh.Digest() || other.InForce() != fresh.InForce() {
					b.t.Fatal("the order of arrival shows in the digest or the count")
				}
			}
			b.sets = b.sets[:2]
		}
	})
}

func TestD4OneSignerBlocksNoMoreThanItsBudgetHasLeftOnceNodesHaveCompared(t *testing.T) {
	eachSeed(t, func(b *board) {
		spent, earliest := b.IntN(denialBudget+1), map[int]uint64{}
		floods := b.IntN(2) == 0
		for range 4 {
			set, signed := b.set(), denialBudget // more in all would prove a theft
			if floods {
				signed = 5 + b.IntN(100)
			}
			for range signed {
				machine, issued := 3+b.IntN(13), b.Uint64()
				if first, named := earliest[machine]; !named || issued < first {
					earliest[machine] = issued
				}
				if b.offer(set, []*trust.Denial{b.singleSigner(1, machine, issued)}); set.Len() > 4*denialBudget+2 || len(b.refused(set)) > denialBudget {
					b.t.Fatalf("it knows %d, and refuses %v", set.Len(), b.refused(set))
				}
			}
		}
		for machine := range spent {
			b.seal(1, machine)
		}
		b.compare()
		want := slices.SortedFunc(maps.Keys(earliest), func(x, y int) int { return cmp.Compare(earliest[x], earliest[y]) })[:denialBudget-spent]
		if slices.Sort(want); floods {
			want = nil
		}
		for _, set := range b.sets {
			trouble := set.Trouble()
			if b.want("after comparing", set, want...); !slices.Equal(append(trouble.Overspent, trouble.Stolen...), []trust.SignerID{1}) || set.Stolen(1) != floods || set.Digest() != b.sets[0].Digest() {
				b.t.Fatalf("its trouble is %+v, or its digest differs", set.Trouble())
			}
		}
	})
}

func TestD5WhateverIsInForceCanBeSealedAsAnOrdinaryRevocation(t *testing.T) {
	eachSeed(t, func(b *board) {
		holder := b.set(b.randomDenials()...)
		issuer, refused := b.set(holder.Open()...), b.refused(holder) // with an empty disk
		for _, id := range b.State.Authority().ActiveIDs() {
			if blocked, _ := issuer.SingleSigner(id); len(blocked) > 0 {
				b.commit(b.Sign(id, trust.Update{Kind: trust.KindRevoke, Targets: blocked}))
			}
		}
		for _, d := range issuer.Open() {
			if d.Kind == trust.DenyApproved {
				b.commit(b.Sign(0, trust.Update{Kind: trust.KindRevoke, Targets: d.Targets, Approvals: d.Approvals}))
			}
		}
		for _, machine := range refused {
			if !b.State.Gone(b.machines[machine].Target()) {
				b.t.Fatalf("machine %d is still in", machine)
			}
		}
	})
}

func TestD6ADenialStaysInForceAndSpreadsUntilItsMachineIsGoneOrItsSignaturesEnd(t *testing.T) {
	eachSeed(t, func(b *board) {
		last := b.set(b.singleSigner(3, 0, 1), b.approved([]int{1, 2}, 4, 5, 6))
		for range 8 {
			b.randomBlock()
			last = b.set(last.Open()...)
			in := slices.DeleteFunc([]int{0, 1, 2}, func(m int) bool { return b.State.Gone(b.machines[m].Target()) })
			b.want("on the first node", b.sets[0], in...)
			b.want("on a new one", last, in...)
		}
		b.commit(b.Remove(3, 0, 0, b.IntN(2) == 0))
		b.commit(b.Remove(4, 0, 0, b.IntN(2) == 0))
		for _, set := range b.sets {
			if b.want("without their signers", set); set.Digest() != [8]byte{} || len(set.Open()) > 0 {
				b.t.Fatal("they still spread")
			}
		}
	})
}

func TestD7NoDenialEndsUnreportedWhileItsMachineIsIn(t *testing.T) {
	eachSeed(t, func(b *board) {
		set := b.set(b.singleSigner(1, 0, 9), b.singleSigner(2, 1, 9), b.approved([]int{2, 3}, 1, 3, 4))
		for range 4 {
			for range b.IntN(3) {
				b.offer(set, []*trust.Denial{b.singleSigner(1, 4+b.IntN(12), b.Uint64N(9))})
			}
			b.randomBlock()
			for _, target := range b.targets(0, 1, 2, 3) {
				if reported := slices.Contains(set.Trouble().Lapsed, target); reported != (!b.State.Gone(target) && !set.Blocks(target)) {
					b.t.Fatalf("slot %d: reported %t, blocked %t", target.Slot, reported, set.Blocks(target))
				}
			}
		}
	})
}

func TestD7AChangeLetsBackInExactlyWhomItIsSaidTo(t *testing.T) {
	eachSeed(t, func(b *board) {
		set, retirement := b.set(b.randomDenials()...), b.Remove(1, 0, 0, false)
		before, said := b.refused(set), set.EndedBy(retirement.Change, false)
		b.commit(retirement)
		back := slices.DeleteFunc(before, func(m int) bool { return slices.Contains(b.refused(set), m) })
		if !slices.Equal(b.targets(back...), said) {
			b.t.Fatalf("machines %v are back in, and it said %v", back, said)
		}
	})
}

func TestALapsedDenialIsReportedForADay(t *testing.T) {
	b := newBoard(t, 1, 2)
	set := b.set(b.singleSigner(1, 0, 1))
	b.commit(b.Remove(1, 0, 0, true))
	later := b.State.Sight
	for _, reported := range []int{1, 0} {
		next := later
		next.Header.Time += uint64(trust.LapseReport.Milliseconds()) * 2 / 3
		if set.Follow(&next, []trust.Applied{{}}); len(set.Trouble().Lapsed) != reported || set.Len() != reported {
			t.Fatalf("it reports %+v", set.Trouble())
		}
		later = next
	}
}

func TestADenialThatIsPutBackBeforeItsSignerIsKnownWaitsForThatHead(t *testing.T) {
	b := newBoard(t, 1, 2)
	old, added := b.State.Sight, trust.SignerID(len(b.Signers))
	old.Header.Time += 2 * uint64(trust.LapseReport.Milliseconds())
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, b.NewSigner()) }))
	set := trust.NewDenials(&old)
	set.Restore([]*trust.Denial{b.singleSigner(added, 0, 1)})
	if set.Follow(&b.State.Sight, nil); set.Refuses(b.machines[0]) == nil {
		t.Fatal("it was forgotten")
	}
}

// costedDenials is how often the work of costOfOne can be done.
const costedDenials = 100

// costOfOne returns the work of taking, digesting, judging by and settling one denial, with many others open.
func costOfOne(t testing.TB, open int) func() {
	b := newBoard(t, 1, costedDenials)
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Policy.Budget = costedDenials }))
	set := b.set()
	var others, denials []*trust.Denial
	for i := range open {
		others = append(others, &trust.Denial{Kind: trust.DenyApproved, Targets: []trust.Target{{Slot: uint32(999 + i), Admitted: 999}}, Approvals: []trust.Vote{{Signer: 1}, {Signer: 2}, {Signer: 3}}})
	}
	set.Restore(others)
	var blocks []trust.Applied
	var heads []*trust.Sight
	for _, k := range b.machines {
		denials = append(denials, set.Issue(1, b.Signers[1].Signing, k.Target(), 1))
		blocks = append(blocks, b.Commit(b.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{k.Target()}})))
		heads = append(heads, &b.State.Sight)
	}
	i := 0
	return func() {
		news, _ := set.Add(b.Verifier, denials[i])
		again, _ := set.Add(nil, denials[i]) // a verifier would be needed to check its signature
		refusal, digest := set.Refuses(b.machines[i]), set.Digest()
		if set.Follow(heads[i], blocks[i:i+1]); !news || again || refusal == nil || digest == set.Digest() || set.InForce() != open || set.Len() != open {
			t.Fatal("it was not taken once, enforced and settled")
		}
		i++
	}
}

// Any pass over the whole set allocates. BenchmarkOneDenial has the times.
func TestD8OneDenialCostsTheSameHoweverManyAreOpen(t *testing.T) {
	if few, many := testing.AllocsPerRun(50, costOfOne(t, 1)), testing.AllocsPerRun(50, costOfOne(t, 5000)); many > few+2 {
		t.Fatalf("%v allocations beside one open denial, and %v beside 5,000", few, many)
	}
}

func BenchmarkOneDenial(b *testing.B) {
	for _, open := range []int{0, 100, 10000} {
		b.Run(fmt.Sprint(open, " open"), func(b *testing.B) {
			var one func()
			for i := 0; b.Loop(); i++ {
				if i%costedDenials == 0 {
					b.StopTimer()
					one = costOfOne(b, open)
					b.StartTimer()
				}
				one()
			}
		})
	}
}

func TestADenialOfAMachineAboveTheHeadWaitsForIt(t *testing.T) {
	b := newBoard(t, 1, 1)
	behind, last := trust.NewDenials(&b.State.Sight), b.State
	b.enrol(0, 1)
	phantom := trust.NewDenial(b.ID, 1, b.Signers[1].Signing, trust.Target{Slot: 7, Admitted: b.State.Height()}, 1)
	b.offer(behind, []*trust.Denial{b.singleSigner(1, 1, 2), phantom})
	_, applied, _ := last.Replay(b.Verifier, b.Blocks[1:])
	behind.Follow(&b.State.Sight, applied)
	if b.want("once it is admitted", behind, 1); behind.Len() != 1 {
		t.Error("the denial of a machine that never was stays open")
	}
}

func TestADenialByRosterEntryOutlastsARotationAndHitsNoLaterOccupant(t *testing.T) {
	b := newBoard(t, 1, 0)
	thief := b.Enrol(0, "oslo", 1)[0]
	entry := trust.StandIn(0, b.State.Roster.Entry(0), b.State.Height()).Target()
	set := b.set(trust.NewDenial(b.ID, 1, b.Signers[1].Signing, entry, 1))
	b.commit(b.Rotate(thief))
	b.machines = append(b.machines, b.Credential(thief))
	b.want("after a rotation", set, 0)

	// The roster's 16 bits cannot tell this one from the thief.
	later := *b.machines[0]
	for later.Admitted = b.State.Height(); !b.State.Holds(later.Target()); later.Admitted++ {
	}
	if set.Refuses(&later) != nil || entry.Names(later.Target()) {
		t.Error("it names a later occupant")
	}
	// Programs without the rules of a recovery must agree on every block before one.
	if b.commit(b.Sign(1, trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{entry}})); b.State.Gone(entry) {
		t.Error("it was sealed by its entry before any recovery")
	}
	if b.seal(1, 0); set.Len() > 0 {
		t.Error("the denial outlives its machine")
	}
}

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
	if b.offer(set, []*trust.Denial{removalOf(b.Remove(6, 5, 0, true))}); set.Trouble().Any() {
		t.Fatalf("once it is made again, it reports %+v", set.Trouble())
	}
}

func TestARemovalSuspendsAStolenKeyBeforeItIsSealed(t *testing.T) {
	b := newBoard(t, 1, 2)
	kept := b.Enrol(0, "oslo", 2)
	b.machines = append(b.machines, b.Credential(kept[0]), b.Credential(kept[1]))
	removal := b.Remove(0, 1, 1, true, b.Revouch(1, kept[1]))
	set := b.set(b.singleSigner(0, 1, 1), removalOf(removal))
	b.want("only one is vouched for after the cut-off, and not kept", set, 2)
	if expect(t, "its reason", set.Refuses(b.machines[2]), trust.ErrSignerSuspended); !set.Suspends(0) || set.Suspends(1) {
		t.Error("only the stolen signer should be suspended")
	}
	if b.commit(removal); len(set.Open()) > 0 {
		t.Errorf("%d denials outlived the removal", len(set.Open()))
	}
}

func TestOnlyACurrentSecretSwitchesTheLockOff(t *testing.T) {
	b := newBoard(t, 1, 1)
	set, valid := b.set(), &trust.Denial{Kind: trust.DenyDisable, Secret: b.Secret}
	add := func(d *trust.Denial, want error, off bool) {
		t.Helper()
		_, err := set.Add(b.Verifier, d)
		if expect(t, "presenting a secret", err, want); set.LockOff() != off {
			t.Fatalf("the lock is off: %t", set.LockOff())
		}
	}
	add(&trust.Denial{Kind: trust.DenyDisable, Secret: trust.Secret(b.Secret.Hash())}, trust.ErrWrongSecret, false)
	add(valid, nil, true)
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{{1}} }))
	add(valid, trust.ErrWrongSecret, false)
}
