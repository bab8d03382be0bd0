package trust_test

import (
	"fmt"
	"slices"
	"testing"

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

// A story is a log, and denials that were good at some height of it, each signer's earliest first.
type story struct {
	*board
	heads   []*trust.State
	denials []*trust.Denial
}

func (b *board) story() *story {
	s := &story{board: b, heads: []*trust.State{b.State}}
	issued := map[trust.SignerID][]int{}
	for now := range uint64(25) {
		active := b.State.Authority().ActiveIDs()
		signer, machine := []trust.SignerID{1, 2, active[len(active)-1]}[b.IntN(3)], b.IntN(len(b.machines))
		if b.State.Authority().Active(signer) == nil {
			signer = 0
		}
		if len(issued[signer]) < 2*denialBudget && !slices.Contains(issued[signer], machine) && !b.State.Gone(b.machines[machine].Target()) {
			issued[signer] = append(issued[signer], machine)
			s.denials = append(s.denials, trust.NewDenialIn(b.epoch(), b.ID, signer, b.Signers[signer].Signing, b.machines[machine].Target(), now))
		}
		switch roll := b.IntN(14); {
		case roll == 0:
			d := &trust.Denial{Kind: trust.DenyApproved, Targets: b.targets(b.Perm(len(b.machines))[:2]...)}
			d.Approvals = b.Approve(d.Statement(b.ID))
			s.denials = append(s.denials, d)
		case roll < 3 && signer != 0 && signer != 5 && len(active) > 5:
			b.Commit(b.Remove(signer, 0, 0, roll == 1))
		case roll == 3:
			b.Commit(b.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{signer} }))
		case roll == 4:
			b.Commit(b.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, b.NewSigner()) }))
		case roll < 9 && len(issued[signer]) > 0:
			b.seal(signer, issued[signer][b.IntN(len(issued[signer]))])
		default:
			b.seal(4, machine)
		}
		s.heads = append(s.heads, b.State)
	}
	return s
}

func (s *story) at(height uint64) *trust.State {
	return s.heads[slices.IndexFunc(s.heads, func(h *trust.State) bool { return h.Height() == height })]
}

// blocks is the plain model: whether one denial blocks a machine at a whole head.
func (s *story) blocks(head *trust.State, d *trust.Denial, t trust.Target) bool {
	if d.CheckSigners(head.Authority()) != nil || !slices.Contains(d.Targets, t) {
		return false
	}
	before := 0
	for _, other := range s.denials[:slices.Index(s.denials, d)] {
		if other.Kind == trust.DenySingleSigner && other.Signer == d.Signer && !head.Gone(other.Targets[0]) {
			before++
		}
	}
	return d.Kind != trust.DenySingleSigner || before < head.Budget(d.Signer)
}

func removedAsStolen(sight *trust.Sight, d *trust.Denial) bool {
	signers := sight.Authority().Signers
	return d.Kind == trust.DenySingleSigner && int(d.Signer) < len(signers) && signers[d.Signer].HandOver != nil && signers[d.Signer].HandOver.Stolen
}

// bounds returns whether a sight must block a machine, and whether it may.
func (s *story) bounds(sight *trust.Sight, t trust.Target) (must, may bool) {
	whole, proved, newest := s.at(sight.Whole().Height()), s.at(sight.At(t.Slot).Height()), s.at(sight.Height())
	complete := !slices.ContainsFunc(s.machines, func(k *trust.Credential) bool { return sight.At(k.Slot) != sight })
	for _, d := range s.denials {
		if removedAsStolen(sight, d) {
			continue
		} else if complete {
			must = must || s.blocks(newest, d, t)
			may = must
			continue
		}
		var fitted, counts bool
		for _, head := range s.heads {
			if head.Height() >= whole.Height() && head.Height() <= newest.Height() {
				fitted = fitted || s.blocks(head, d, t)
				counts = counts || head.Height() >= proved.Height() && d.CheckSigners(head.Authority()) == nil
			}
		}
		first := !slices.ContainsFunc(s.denials[:slices.Index(s.denials, d)], func(o *trust.Denial) bool { return o.Kind == d.Kind && o.Signer == d.Signer })
		must = must || s.blocks(whole, d, t) && s.blocks(proved, d, t) || first && s.blocks(newest, d, t)
		may = may || fitted && counts
	}
	return must, may
}

func TestV6ADenialHoldsUntilItsSlotIsProvedAtTheChangeThatEndedIt(t *testing.T) {
	for seed := range uint64(denialSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newPagedBoard(t, seed).story()
			for range 4 {
				s.showEvidence()
			}
		})
	}
}

// showEvidence takes a node through the story in a random order.
func (s *story) showEvidence() {
	sight := &s.heads[s.IntN(10)].Sight
	set := trust.NewDenials(sight)
	s.offer(set, s.denials)
	for range 10 {
		last, before, from := sight, set.Clone(), s.heads[s.IntN(len(s.heads))]
		var slots []uint32
		for _, machine := range s.Perm(len(s.machines))[:[]int{0, 0, 1, 3, len(s.machines)}[s.IntN(5)]] {
			slots = append(slots, s.machines[machine].Slot)
		}
		if sight = s.learn(sight, from, slots...); s.IntN(8) == 0 && from.Height() > sight.Whole().Height() {
			sight = sight.Over(from)
		}
		set.Forgotten()
		set.Follow(sight, nil)
		bare := sight.Whole().Height() == last.Whole().Height()
		if forgotten := set.Forgotten(); bare && slices.ContainsFunc(forgotten, func(id trust.Hash) bool { return !sight.Gone(before.Get(id).Targets[0]) }) {
			s.t.Fatal("evidence alone took an unsettled denial off the disk")
		}
		for _, k := range s.machines {
			bare = bare && sight.At(k.Slot).Height() == last.At(k.Slot).Height()
		}
		s.offer(set, s.denials)
		late := trust.NewDenials(sight)
		s.offer(late, s.denials)
		for machine, k := range s.machines {
			t := k.Target()
			must, may := s.bounds(sight, t)
			stolen := slices.ContainsFunc(s.denials, func(d *trust.Denial) bool { return d.Targets[0] == t && removedAsStolen(sight, d) })
			switch blocked := set.Blocks(t); {
			case sight.Gone(t):
			case must && !blocked, blocked && !may, bare && !stolen && before.Blocks(t) && !blocked:
				s.t.Fatalf("machine %d, proved at %d between %d and %d: blocked %t, before %t; must %t, may %t",
					machine, sight.At(t.Slot).Height(), sight.Whole().Height(), sight.Height(), blocked, before.Blocks(t), must, may)
			case late.Blocks(t) != blocked || set.Clone().Blocks(t) != blocked || late.Digest() != set.Digest():
				s.t.Fatalf("the verdict on machine %d depends on the order of arrival", machine)
			}
		}
	}
}

func TestV6ARemovalKeepsItsMachinesAndShutsOutTheRestUntilAWholeHeadHasIt(t *testing.T) {
	for _, early := range []bool{true, false} {
		b := newPagedBoard(t, 1)
		const lost, kept = 8, 9
		whole, removal := &b.State.Sight, b.Remove(5, 0, b.machines[0].Vouched, true, b.Revouch(0, b.kept))
		b.Commit(removal)
		set, sight := trust.NewDenials(whole), b.learn(whole, b.State)
		if early {
			b.offer(set, []*trust.Denial{removalOf(removal)})
		}
		set.Follow(sight, nil)
		if b.offer(set, []*trust.Denial{removalOf(removal)}); sight.At(b.machines[lost].Slot) == sight || len(set.Forgotten()) > 0 {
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
	whole, older, newer := &b.State.Sight, &trust.Denial{Kind: trust.DenyDisable, Secret: b.Secret}, &trust.Denial{Kind: trust.DenyDisable, Secret: trust.Secret{1}}
	b.seal(4, 0)
	b.Commit(b.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{newer.Secret.Hash()} }))
	set := trust.NewDenials(whole)
	if b.offer(set, []*trust.Denial{older, newer}); !set.LockOff() || set.Len() != 1 {
		t.Fatalf("it holds %d", set.Len())
	}
	set.Follow(b.learn(whole, b.State), nil)
	if b.offer(set, []*trust.Denial{older}); set.LockOff() {
		t.Fatal("a secret that was replaced keeps the lock off")
	}
	if b.offer(set, []*trust.Denial{newer}); !set.LockOff() || !set.Clone().LockOff() {
		t.Fatal("the new secret waits for a whole head")
	}
}

func TestV6AMachineThatARemovalShutsOutGainsNothingByHavingRotated(t *testing.T) {
	b := newPagedBoard(t, 1)
	whole, intruder := &b.State.Sight, b.machines[len(b.machines)-1]
	b.Commit(b.Rotate(b.kept))
	removal := b.Remove(5, 0, b.machines[0].Vouched, true)
	b.Commit(removal)
	set, sight := trust.NewDenials(whole), b.learn(whole, b.State, intruder.Slot)
	b.offer(set, []*trust.Denial{removalOf(removal)})
	expect(t, "before its page", set.Refuses(intruder), trust.ErrSignerSuspended)
	if set.Follow(sight, nil); sight.Gate(b.Verifier, intruder) == nil && set.Refuses(intruder) == nil {
		t.Error("its own page lets it back in, on the key from before its rotation")
	}
}
