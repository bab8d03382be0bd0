package denial_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/denial"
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
	sets     []*denial.Set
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

func (b *board) set(denials ...*trust.OldDenial) *denial.Set {
	set := denial.NewSet(&b.State.Sight)
	b.sets = append(b.sets, set)
	b.offer(set, denials)
	return set
}

func (b *board) offer(set *denial.Set, denials []*trust.OldDenial) (news bool) {
	for _, i := range b.Perm(len(denials)) {
		added, _ := set.Add(b.Verifier, denials[i])
		news = news || added
	}
	return news
}

func (b *board) targets(machines ...int) (targets []trust.Target) {
	for _, m := range machines {
		targets = append(targets, b.machines[m].Target())
	}
	return targets
}

func (b *board) singleSigner(signer trust.SignerID, machine int, issued uint64) *trust.OldDenial {
	return trust.NewDenial(b.ID, signer, b.Signers[signer].Signing, b.machines[machine].Target(), issued)
}

func (b *board) approved(machines []int, by ...trust.SignerID) *trust.OldDenial {
	d := &trust.OldDenial{Kind: trust.DenyApproved, Targets: b.targets(machines...)}
	for _, id := range by {
		d.Approvals = append(d.Approvals, trust.Vote{Signer: id, Signature: b.Signers[id].Signing.Sign(d.Statement(b.ID))})
	}
	return d
}

func removalOf(u trust.Update) *trust.OldDenial {
	return &trust.OldDenial{Kind: trust.DenyRemoval, Change: u.Change, Approvals: u.Approvals}
}

func (b *board) seal(signer trust.SignerID, machines ...int) {
	b.commit(b.Sign(signer, trust.Update{Kind: trust.KindRevoke, Targets: b.targets(machines...)}))
}

// refused lists the machines that are in, and that a set refuses.
func (b *board) refused(set *denial.Set) (machines []int) {
	for i, k := range b.machines {
		if !b.State.Gone(k.Target()) && set.Refuses(k) != nil {
			machines = append(machines, i)
		}
	}
	return machines
}

func (b *board) want(what string, set *denial.Set, machines ...int) {
	b.t.Helper()
	if got := b.refused(set); !slices.Equal(got, machines) {
		b.t.Fatalf("%s: machines %v are refused, want %v", what, got, machines)
	}
}

// randomDenials has more than fit in a node from signers 1 and 2, with few dates, and some that are approved.
func (b *board) randomDenials() (denials []*trust.OldDenial) {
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

func expect(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
