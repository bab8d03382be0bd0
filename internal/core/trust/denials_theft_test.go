package trust_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

const (
	thief = trust.SignerID(1)
	// A node holds three overrun accounts at most.
	mostHeld = 10*denialBudget + 3
)

func (b *board) epoch() uint32 { return b.State.Authority().Epoch }

func (b *board) newEpoch() { b.commit(b.Change(func(*trust.Change) {})) }

func (b *board) stolenDenial(epoch uint32, target trust.Target) *trust.Denial {
	return trust.NewDenialIn(epoch, b.ID, thief, b.Signers[thief].Signing, target, b.Uint64())
}

// trick returns one way for a thief to sign denials without end, or a mix of all.
func (b *board) trick() func() *trust.Denial {
	twin, issued := b.machines[b.IntN(len(b.machines))].Target(), uint64(math.MaxInt64)
	epochs := []func() uint32{
		b.epoch,
		func() uint32 { return b.Uint32N(b.epoch() + 1) },
		func() uint32 { return b.epoch() + 1 + b.Uint32N(3) },
		b.Uint32,
		func() uint32 { return b.Uint32N(b.epoch() + 4) },
	}
	targets := []func() trust.Target{
		func() trust.Target { return twin },
		func() trust.Target { return b.machines[b.IntN(len(b.machines))].Target() },
		func() trust.Target { return trust.Target{Slot: b.Uint32N(99), Admitted: 1 << 40} },
		func() trust.Target { return trust.Target{Slot: b.Uint32N(99), Admitted: b.State.Height() + 1} },
		func() trust.Target {
			return trust.Target{Slot: b.Uint32N(99), Admitted: 1 + b.Uint64N(b.State.Height())}
		},
		func() trust.Target { return trust.StandIn(99, roster.Entry{}, b.State.Height()+1).Target() },
	}
	epoch, aim := epochs[b.IntN(len(epochs))], b.IntN(len(targets)+1)
	return func() *trust.Denial {
		target := targets[b.IntN(len(targets))]()
		if issued--; aim < len(targets) {
			target = targets[aim]()
		}
		if b.IntN(10) == 0 {
			return undated(b.Network, thief, target, issued)
		}
		return trust.NewDenialIn(epoch(), b.ID, thief, b.Signers[thief].Signing, target, issued)
	}
}

// A victim is a node that stores what a feed would.
type victim struct {
	set  *trust.Denials
	disk map[trust.Hash]*trust.Denial
	news int
}

func (b *board) victim() *victim { return &victim{set: b.set(), disk: map[trust.Hash]*trust.Denial{}} }

func (v *victim) take(b *board, d *trust.Denial) {
	if news, _ := v.set.Add(b.Verifier, d); news {
		v.disk[d.ID()] = d
		v.news++
	}
	for _, id := range v.set.Forgotten() {
		delete(v.disk, id)
	}
}

func (v *victim) restart(b *board) {
	v.set = b.set()
	v.set.Restore(slices.Collect(maps.Values(v.disk)))
}

func TestW4WhateverASignerSignsLittleOfItIsNewsInOneEpochAcrossRestarts(t *testing.T) {
	eachSeed(t, func(b *board) {
		for range b.IntN(12) {
			b.newEpoch()
		}
		v := b.victim()
		for range 3 {
			v.news = 0
			for range 5 {
				for sign, i := b.trick(), 0; i < 30; i++ {
					if v.take(b, sign()); b.IntN(15) == 0 {
						v.restart(b)
					} else if b.IntN(15) == 0 {
						b.enrol(0, 1)
					}
					if v.news > mostHeld || len(v.disk) > 2*mostHeld || len(b.refused(v.set)) > denialBudget {
						b.t.Fatalf("%d were news, it stores %d, and it refuses %v", v.news, len(v.disk), b.refused(v.set))
					}
				}
			}
			b.newEpoch()
		}
	})
}

func TestW4AThiefGainsLittleByDenyingMachinesThatAreAboutToGo(t *testing.T) {
	eachSeed(t, func(b *board) {
		b.newEpoch()
		v, each := b.victim(), 4+b.IntN(mostHeld)
		for machine := range b.machines {
			for range each {
				v.take(b, b.stolenDenial(0, b.machines[machine].Target()))
				v.take(b, b.stolenDenial(9, b.machines[machine].Target()))
			}
			b.commit(b.Sign(0, trust.Update{Kind: trust.KindRevoke, Targets: b.targets(machine), Approvals: b.approved([]int{machine}, 2, 3, 4).Approvals}))
		}
		if v.news > 10*denialBudget+2 || len(v.set.Trouble().Overspent) != 1 || v.set.Clone().Digest() != v.set.Digest() {
			b.t.Fatalf("%d were news, and it reports %+v", v.news, v.set.Trouble())
		}
	})
}

func TestW4NodesThatAThiefShowedDifferentDenialsAgreeAndObeyOthers(t *testing.T) {
	eachSeed(t, func(b *board) {
		for range b.IntN(4) {
			b.newEpoch()
		}
		honest := b.singleSigner(3, 0, 1)
		for range 4 {
			set := b.set(honest)
			for sign, left := b.trick(), b.IntN(1+b.IntN(30)); left > 0; left-- {
				b.offer(set, []*trust.Denial{sign()})
			}
		}
		for range 3 {
			b.compare()
			first, refused := b.sets[0], b.refused(b.sets[0])
			for _, set := range append(b.sets, b.set(first.Open()...)) {
				if b.want("after comparing", set, refused...); set.Digest() != first.Digest() || set.Stolen(thief) != first.Stolen(thief) {
					b.t.Fatalf("one reports %+v, and another %+v", first.Trouble(), set.Trouble())
				}
			}
			if len(refused) > denialBudget+1 || !slices.Contains(refused, 0) {
				b.t.Fatalf("they refuse %v", refused)
			}
			if b.seal(4, 1+b.IntN(15)); b.IntN(2) == 0 {
				b.newEpoch()
			}
		}
	})
}

func TestW4AProofOfTheftEndsItsSignersDenialsWhereverItGoes(t *testing.T) {
	eachSeed(t, func(b *board) {
		b.newEpoch()
		genuine := b.stolenDenial(b.Uint32N(2), b.machines[1].Target())
		finder, other := b.set(genuine, b.singleSigner(3, 0, 1)), b.set(genuine)
		for i := range 4*denialBudget + 1 - int(genuine.Epoch) {
			if finder.Stolen(thief) || finder.Trouble().Any() {
				b.t.Fatalf("after %d settled ones it reports %+v", i, finder.Trouble())
			}
			b.offer(finder, []*trust.Denial{b.stolenDenial(1, trust.Target{Slot: 99, Admitted: 1})})
		}
		if b.offer(other, finder.Open()); finder.Digest() == b.set(b.singleSigner(3, 0, 1)).Digest() {
			b.t.Fatal("the proof is not in the digest, so no peer would be told")
		}
		for _, set := range []*trust.Denials{finder, other} {
			trouble := set.Trouble()
			if b.want("with the proof", set, 0); !slices.Equal(trouble.Stolen, []trust.SignerID{thief}) || !slices.Equal(trouble.Lapsed, b.targets(1)) {
				b.t.Fatalf("it reports %+v", trouble)
			}
			if news, err := set.Add(nil, b.stolenDenial(b.Uint32N(3), b.machines[2].Target())); news || err != nil {
				b.t.Fatalf("it takes more: %v", err)
			}
		}
		if b.commit(b.Remove(thief, 0, 0, true)); len(other.Open()) != 1 || len(other.All()) != 2 || other.Stolen(thief) {
			b.t.Fatalf("after the removal it holds %d, and reports %+v", len(other.All()), other.Trouble())
		}
	})
}

// signAll signs all that an honest signer may, by what it knows.
func (b *board) signAll(set *trust.Denials, head *trust.State, now int64) (signed []*trust.Denial) {
	for _, machine := range b.Perm(len(b.machines)) {
		blocked, beyond := set.SingleSigner(thief)
		if target := b.machines[machine].Target(); set.MaySign(thief) > 0 && len(blocked)+len(beyond) < head.Budget(thief) && !head.Gone(target) && !set.Blocks(target) {
			signed = append(signed, set.Issue(thief, b.Signers[thief].Signing, target, now))
			b.offer(set, signed[len(signed)-1:])
		}
	}
	return signed
}

func TestW4NoReplayOfAnHonestSignersDenialsProvesATheft(t *testing.T) {
	eachSeed(t, func(b *board) {
		signer, heads, emptied, rolledBack := b.set(), []*trust.State{b.State}, map[uint32]bool{}, map[uint32]bool{}
		var all []*trust.Denial
		for now := range int64(50) {
			all = append(all, b.signAll(signer, b.State, now)...)
			blocked, _ := signer.SingleSigner(thief)
			switch roll, old := b.IntN(11), heads[b.IntN(len(heads))]; {
			case roll == 0:
				b.commit(b.Change(func(c *trust.Change) { c.Refill, c.Authority.Policy.Budget = []trust.SignerID{thief}, 1+b.Uint32N(4) }))
			case roll == 1 && !emptied[b.epoch()]: // it loses its disk, and nobody hands back what it signed
				signer, emptied[b.epoch()] = b.set(), true
			case roll == 2 && !rolledBack[old.Authority().Epoch]: // it runs from a backup, cut off, and loses that too
				all, rolledBack[old.Authority().Epoch] = append(all, b.signAll(trust.NewDenials(&old.Sight), old, now)...), true
			case roll < 5 && len(blocked) > 0:
				b.commit(b.Sign(thief, trust.Update{Kind: trust.KindRevoke, Targets: blocked}))
			case roll < 9 && len(blocked) > 0: // others get there first, which costs it no budget
				b.commit(b.Sign(0, trust.Update{Kind: trust.KindRevoke, Targets: blocked, Approvals: b.Approve(trust.RevokeStatement(b.ID, blocked))}))
			default:
				b.enrol(0, 8)
			}
			heads = append(heads, b.State)
		}
		for i, head := range heads {
			later := heads[i+b.IntN(len(heads)-i)]
			for _, sight := range []*trust.Sight{&head.Sight, b.learn(&head.Sight, later)} {
				set := trust.NewDenials(sight)
				if set.Restore(all); set.Stolen(thief) {
					b.t.Fatalf("%d denials prove a theft at height %d, with evidence of %d", len(all), head.Height(), sight.Height())
				}
			}
		}
	})
}

func TestW4ASignerCanLoseItsDiskThreeTimesInAnEpochAndSpendAWholeBudgetEachTime(t *testing.T) {
	b := newBoard(t, 1, 40)
	node := b.set()
	first := b.signAll(b.set(), b.State, 1)
	b.offer(node, first)
	refused := b.refused(node)
	for life := range int64(3) {
		b.offer(node, b.signAll(b.set(), b.State, 100*(1+life)))
	}
	if b.want("by its first life", node, refused...); node.Stolen(thief) || node.Len() != 4*denialBudget {
		t.Fatalf("it holds %d, and reports %+v", node.Len(), node.Trouble())
	}
}

func TestW4DenialsFromEarlierEpochsLeaveTheCountAsTheyAreSettled(t *testing.T) {
	b := newBoard(t, 1, 40)
	set := b.set()
	for machine := range b.machines {
		if machine%20 == 0 {
			b.newEpoch()
		}
		b.offer(set, []*trust.Denial{b.singleSigner(thief, machine, 1)})
		b.want("in its turn", set, machine)
		b.commit(b.Sign(0, trust.Update{Kind: trust.KindRevoke, Targets: b.targets(machine), Approvals: b.approved([]int{machine}, 2, 3, 4).Approvals}))
	}
	if len(set.All()) > 0 || len(set.Forgotten()) != len(b.machines) {
		t.Fatalf("it still holds %d", len(set.All()))
	}
}

func TestD6ALoneDenialOutlivesItsEpochAndOneOfALaterEpochWaitsForNothing(t *testing.T) {
	b := newBoard(t, 1, 2)
	behind := trust.NewDenials(&b.State.Sight)
	b.newEpoch()
	d := b.set().Issue(1, b.Signers[1].Signing, b.machines[0].Target(), 1)
	b.offer(behind, []*trust.Denial{d})
	b.want("on a node that is behind", behind, 0)
	holder := b.set(d)
	for range 5 {
		b.newEpoch()
	}
	b.want("five epochs on", holder, 0)
	b.want("on a new node then", b.set(holder.Open()...), 0)
}

func TestTheLoneDenialsThatAnOlderProgramStoredKeepTheirEffectAndNoneIsTakenFromALink(t *testing.T) {
	eachSeed(t, func(b *board) {
		var stored []*trust.Denial
		for i := range 1 + b.IntN(100) {
			stored = append(stored, undated(b.Network, thief, b.machines[min(i, 15)].Target(), uint64(i)))
		}
		set, want := b.set(stored...), []int{0, 1, 2}[:min(3, len(stored))]
		b.want("from a link", set)
		set.Restore(stored)
		b.offer(set, []*trust.Denial{b.singleSigner(thief, 0, 0)})
		b.newEpoch()
		if b.want("from the disk", set, want...); set.Stolen(thief) || len(set.Open()) != 1 {
			b.t.Fatalf("it passes on %d, and reports %+v", len(set.Open()), set.Trouble())
		}
		b.seal(thief, 0)
		b.want("once one is sealed", set, want[1:]...)
	})
}
