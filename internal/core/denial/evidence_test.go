package denial_test

import (
	"slices"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// learn adds a checkpoint, with the pages of some slots.
func (b *board) learn(s *trust.Sight, from *trust.State, slots ...uint32) *trust.Sight {
	return trusttest.Must(s.Learn(b.Verifier, &trust.Evidence{Checkpoints: from.Proof(), Proof: from.Known.Prove(roster.Wants(slots))}))
}

// newPagedBoard has one of its machines on each page. Signer 5 vouched for the last two, above height 1.
func newPagedBoard(t testing.TB, seed uint64) *board {
	b := newBoard(t, seed, 0)
	verifier := b.Verifier
	b.Verifier = nil
	for _, batch := range []struct {
		voucher trust.SignerID
		pages   int
	}{{0, 8}, {5, 2}} {
		for page := range slices.Chunk(b.Enrol(batch.voucher, "oslo", batch.pages*roster.PageSlots), roster.PageSlots) {
			b.machines, b.kept = append(b.machines, b.Credential(page[0])), page[0]
		}
	}
	b.Verifier = verifier
	return b
}

func TestV6ARemovalKeepsItsMachinesAndShutsOutTheRestUntilAWholeHeadHasIt(t *testing.T) {
	for _, early := range []bool{true, false} {
		b := newPagedBoard(t, 1)
		const lost, kept = 8, 9
		whole, removal := &b.State.Sight, b.Remove(5, 0, b.machines[0].Vouched, true, b.Revouch(0, b.kept))
		b.Commit(removal)
		set, sight := denial.NewSet(whole), b.learn(whole, b.State)
		if early {
			b.offer(set, []*trust.OldDenial{removalOf(removal)})
		}
		set.Follow(sight, nil)
		if b.offer(set, []*trust.OldDenial{removalOf(removal)}); sight.At(b.machines[lost].Slot) == sight || len(set.Forgotten()) > 0 {
			t.Fatal("the page is proved, or the removal is forgotten")
		}
		if b.want("by the authority alone", set, lost); sight.Gate(b.Verifier, b.machines[kept]) != nil {
			t.Fatal("the kept machine is shut out")
		}
		sight = b.learn(sight, b.State, b.machines[lost].Slot)
		set.Follow(sight, nil)
		if expect(t, "by its page", sight.Gate(b.Verifier, b.machines[lost]), trust.ErrVouchCutOff); len(set.Open()) != 1 {
			t.Fatal("the removal is no longer passed on")
		}
		if set.Follow(&b.State.Sight, nil); len(set.All()) > 0 {
			t.Fatal("the removal outlives the whole head that has it")
		}
	}
}

func TestV6TheLockIsOffOnlyForASecretOfTheNewestAuthority(t *testing.T) {
	b := newPagedBoard(t, 1)
	whole, older, newer := &b.State.Sight, &trust.OldDenial{Kind: trust.DenyDisable, Secret: b.Secret}, &trust.OldDenial{Kind: trust.DenyDisable, Secret: trust.Secret{1}}
	b.seal(4, 0)
	b.Commit(b.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{newer.Secret.Hash()} }))
	set := denial.NewSet(whole)
	if b.offer(set, []*trust.OldDenial{older, newer}); !set.LockOff() || set.Len() != 1 {
		t.Fatalf("it holds %d", set.Len())
	}
	set.Follow(b.learn(whole, b.State), nil)
	if b.offer(set, []*trust.OldDenial{older}); set.LockOff() {
		t.Fatal("a secret that was replaced keeps the lock off")
	}
	if b.offer(set, []*trust.OldDenial{newer}); !set.LockOff() || !set.Clone().LockOff() {
		t.Fatal("the new secret waits for a whole head")
	}
}

func TestV6AMachineThatARemovalShutsOutGainsNothingByHavingRotated(t *testing.T) {
	b := newPagedBoard(t, 1)
	whole, intruder := &b.State.Sight, b.machines[len(b.machines)-1]
	b.Commit(b.Rotate(b.kept))
	removal := b.Remove(5, 0, b.machines[0].Vouched, true)
	b.Commit(removal)
	set, sight := denial.NewSet(whole), b.learn(whole, b.State, intruder.Slot)
	b.offer(set, []*trust.OldDenial{removalOf(removal)})
	expect(t, "before its page", set.Refuses(intruder), trust.ErrSignerSuspended)
	if set.Follow(sight, nil); sight.Gate(b.Verifier, intruder) == nil && set.Refuses(intruder) == nil {
		t.Error("its own page lets it back in, on the key from before its rotation")
	}
}

func TestG3ACheckpointWithoutItsPagesLiftsNothing(t *testing.T) {
	b := newPagedBoard(t, 1)
	whole := &b.State.Sight
	set := denial.NewSet(whole)
	b.offer(set, []*trust.OldDenial{b.singleSigner(1, 0, 1), b.singleSigner(1, 1, 1), b.approved([]int{2}, 2, 3, 4)})
	for _, u := range set.Sealable() {
		b.Commit(u)
	}
	b.seal(1, 3)
	b.Commit(b.Remove(2, 0, 0, true))
	set.Follow(b.learn(whole, b.State), nil)
	for _, target := range b.targets(0, 1, 2) {
		if !set.Blocks(target) || len(set.Forgotten()) > 0 {
			t.Fatalf("the spent budget has let in slot %d, which the node has yet to see revoked", target.Slot)
		}
	}
}
