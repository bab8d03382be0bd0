package denial_test

import (
	"fmt"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

func TestD1ADenialHasOneEncodingAndEveryByteOfItIsSigned(t *testing.T) {
	b := newBoard(t, 1, 2)
	for _, d := range []*trust.OldDenial{b.singleSigner(1, 0, 1.8e12), b.approved([]int{0, 1}, 1, 2, 3)} {
		encoding := codec.Encode(d)
		if d.Kind == trust.DenySingleSigner && len(encoding) > 150 {
			t.Errorf("a lone denial has %d bytes", len(encoding))
		}
		for at := range encoding {
			spoilt, forged := slices.Clone(encoding), new(trust.OldDenial)
			if spoilt[at] ^= 1 << b.IntN(8); codec.Decode(spoilt, forged) == nil && b.set(forged).Len() > 0 {
				t.Fatalf("kind %d is taken with byte %d changed", d.Kind, at)
			}
		}
	}
	padded := b.approved([]int{0}, 1, 2, 3)
	padded.Approvals = append(padded.Approvals, trust.Vote{Signer: 99})
	unproved := &trust.OldDenial{Kind: trust.DenyCarried, Targets: b.targets(0), Epoch: 9}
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

// costedDenials is how often the work of costOfOne can be done.
const costedDenials = 100

// costOfOne returns the work of taking, digesting, judging by and settling one denial, with many others open.
func costOfOne(t testing.TB, open int) func() {
	b := newBoard(t, 1, costedDenials)
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Policy.Budget = costedDenials + 1 }))
	set := b.set()
	var others, denials []*trust.OldDenial
	for i := range open {
		others = append(others, &trust.OldDenial{Kind: trust.DenyApproved, Targets: []trust.Target{{Slot: uint32(999 + i), Admitted: 999}}, Approvals: []trust.Vote{{Signer: 1}, {Signer: 2}, {Signer: 3}}})
	}
	set.Restore(others)
	var blocks []trust.Applied
	var heads []*trust.Sight
	for _, k := range b.machines {
		denials = append(denials, set.Issue(1, b.Signers[1].Signing, k.Target(), 1, 1))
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
	behind, last := denial.NewSet(&b.State.Sight), b.State
	b.enrol(0, 1)
	phantom := trust.NewDenial(b.ID, 1, b.Signers[1].Signing, trust.Target{Slot: 7, Admitted: b.State.Height()}, 1)
	b.offer(behind, []*trust.OldDenial{b.singleSigner(1, 1, 2), phantom})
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

func TestADenialThatIsPutBackBeforeItsSignerIsKnownStaysInForce(t *testing.T) {
	b := newBoard(t, 1, 2)
	old, added := b.State.Sight, trust.SignerID(len(b.Signers))
	old.Header.Time += 2 * uint64(denial.ReportFor.Milliseconds())
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, b.NewSigner()) }))
	set := denial.NewSet(&old)
	set.Restore([]*trust.OldDenial{b.singleSigner(added, 0, 1)})
	if b.want("at the old head", set, 0); set.Trouble().Any() {
		t.Fatalf("it reports %+v", set.Trouble())
	}
	if set.Follow(&b.State.Sight, nil); set.Refuses(b.machines[0]) == nil || len(set.Open()) != 1 {
		t.Fatal("it was forgotten")
	}
}

func TestOnlyACurrentSecretSwitchesTheLockOff(t *testing.T) {
	b := newBoard(t, 1, 1)
	set, valid := b.set(), &trust.OldDenial{Kind: trust.DenyDisable, Secret: b.Secret}
	add := func(d *trust.OldDenial, want error, off bool) {
		t.Helper()
		_, err := set.Add(b.Verifier, d)
		if expect(t, "presenting a secret", err, want); set.LockOff() != off {
			t.Fatalf("the lock is off: %t", set.LockOff())
		}
	}
	add(&trust.OldDenial{Kind: trust.DenyDisable, Secret: trust.Secret(b.Secret.Hash())}, trust.ErrWrongSecret, false)
	if add(valid, nil, true); set.InForce() != 0 {
		t.Error("the secret counts as a denial that awaits a seal")
	}
	b.commit(b.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{{1}} }))
	add(valid, trust.ErrWrongSecret, false)
}
