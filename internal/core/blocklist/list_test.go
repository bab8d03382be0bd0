package blocklist_test

import (
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func encode(d trust.Denial) []byte {
	return codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeDenial(c, &d) }))
}

func decode(data []byte) (d trust.Denial, err error) {
	err = codec.Decode(data, codec.Func(func(c *codec.Coder) { trust.CodeDenial(c, &d) }))
	return d, err
}

func (f *fixture) oneOfEach() []trust.Denial {
	return []trust.Denial{
		f.Hold(1, 0, f.machines[0]), f.Denial(f.OrderSuspension(f.machines...)), f.Denial(f.Remove(2, 0, 0, true)), &trust.Disablement{Secret: f.Secret},
	}
}

func TestEveryByteOfADenialIsSigned(t *testing.T) {
	f := newFixture(t, 2)
	for _, d := range f.oneOfEach() {
		for i := range encode(d) {
			data := encode(d)
			data[i] ^= 1
			if changed, err := decode(data); err == nil && f.offer(changed).News {
				t.Fatalf("a %T with another byte %d was taken", d, i)
			}
		}
		f.take(d)
	}
}

func FuzzAdd(f *testing.F) {
	n, signed := newFixture(f, 2), map[trust.Hash]bool{}
	for _, d := range n.oneOfEach() {
		signed[d.ID()] = true
		f.Add(encode(d))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d, err := decode(data)
		if err != nil {
			return
		}
		list := blocklist.New(&n.State.Sight)
		if list.Add(new(trust.Verifier), d)[0].News && !signed[d.ID()] {
			t.Fatalf("it takes %+v, which nobody signed", d)
		}
		list.Restore([]trust.Denial{d})
		list.Trouble()
	})
}

func TestABatchHasTheOutcomesOfItsDenialsOneByOne(t *testing.T) {
	f := newFixture(t, 4)
	good, forged := f.Hold(1, 0, f.machines[0]), f.Hold(1, 0, f.machines[0])
	forged.Signature[0]++
	rival, removal := f.Hold(1, 0, f.machines[1]), f.Denial(f.Remove(2, 0, 0, true))
	for _, batch := range [][]trust.Denial{
		{good, forged, rival, f.Hold(2, 0, f.machines[2]), removal, f.Hold(2, 1, f.machines[3])},
		{forged, good, good, rival},
		{rival, forged, f.Denial(f.Order(f.machines[3]))},
	} {
		singly := blocklist.New(&f.State.Sight)
		for i, together := range blocklist.New(&f.State.Sight).Add(f.Verifier, batch...) {
			if alone := singly.Add(f.Verifier, batch[i])[0]; alone != together {
				t.Errorf("denial %d of %d: %+v in the batch, and %+v alone", i, len(batch), together, alone)
			}
		}
	}
}

func TestAHoldIsRefusedForEachOfItsReasons(t *testing.T) {
	f := newFixture(t, 3)
	f.take(f.Hold(1, 0, f.machines[0]))
	f.refuse("a second hold on one ticket", f.Hold(1, 0, f.machines[1]), blocklist.ErrNoRoom)
	f.refuse("a ticket yet to be given out", f.SignHold(trust.Hold{Signer: 1, Ticket: budget, Machine: f.target(1).Ref()}), blocklist.ErrAhead)
	f.refuse("a signer yet to be added", &trust.Hold{Signer: 7, Machine: f.target(1).Ref()}, blocklist.ErrAhead)
	f.take(f.Denial(f.Burn(2)))
	f.refuse("a key whose release is out", f.Hold(2, 0, f.machines[1]), trust.ErrSignerSuspended)
	late := f.Hold(3, 0, f.machines[1])
	f.commit(f.Remove(3, 0, 0, false))
	f.refuse("a retired key", late, trust.ErrNotSigner)
	f.want("after all that", 0, 0)
}

func TestARemovedSignersHoldsStayUntilItsTicketsAreBurnt(t *testing.T) {
	f := newFixture(t, 3)
	f.take(f.Hold(1, 0, f.machines[0]), f.Suspension(1, 1, f.machines[1]))
	f.commit(f.Remove(1, 0, 0, true))
	f.want("after the removal", 2, 0, 1)
	if f.dismiss(); len(f.list.Open()) > 0 {
		t.Error("it passes on holds that no node takes")
	}
	f.commit(f.Revoke(2, f.machines[0]))
	f.want("after a dismissal and one revocation", 1, 1)
	f.commit(f.Burn(1))
	f.want("after the burn", 0)
}

func TestAKeyBlocksNoMachineThatJoinedAfterItsRemoval(t *testing.T) {
	for _, rules := range []func(*trust.Authority){trusttest.ThirdRules, func(*trust.Authority) {}} {
		f := newFixture(t, 1, rules)
		ticket := f.State.Summary.Tickets(1).Next - 1
		f.Commit(f.Remove(1, 0, 0, true))
		f.machines = f.Enrol(0, "oslo", 1)
		if f.State.Authority().HasTickets() {
			f.take(f.SignHold(trust.Hold{Signer: 1, Ticket: ticket, Machine: f.target(0).Ref()}))
		} else {
			f.take(f.oldHold(1, 0))
		}
		f.advance(&f.State.Sight)
		f.want("once the node has caught up", 0)
	}
}

func TestAHoldOutlastsARotationAndHitsNoLaterOccupant(t *testing.T) {
	f := newFixture(t, 1)
	slot := f.target(0).Slot
	f.take(f.SignHold(trust.Hold{Signer: 1, Machine: trust.RefAt(slot, f.State.Roster.Entry(slot), f.State.Height())}))
	f.commit(f.Rotate(f.machines[0]))
	f.want("after a rotation", 0, 0)
	f.commit(f.Leave(f.machines[0]))
	if f.machines = f.Enrol(0, "oslo", 1); f.target(0).Slot != slot {
		t.Fatal("the newcomer has another slot")
	}
	f.want("the slot's next machine", 0)
}

func TestOneHoldCostsTheSameHoweverManyAreOpen(t *testing.T) {
	const runs = 20
	allocations := func(open int) float64 {
		n := trusttest.New(1, 7, func(a *trust.Authority) { a.Policy.Budget = trust.MaxBudget })
		machines, list := n.Enrol(0, "oslo", open+runs+1), blocklist.New(&n.State.Sight)
		var holds []trust.Denial
		for i, m := range machines {
			holds = append(holds, n.Hold(trust.SignerID(i%7), i/7, m))
		}
		list.Add(n.Verifier, holds[:open]...)
		return testing.AllocsPerRun(runs, func() {
			if !list.Add(n.Verifier, holds[open])[0].News || list.Refuses(n.Credential(machines[open])) == nil {
				t.Fatal("the hold is not in force")
			}
			open++
		})
	}
	if few, many := allocations(1), allocations(500); many > few+2 {
		t.Errorf("%v allocations beside one hold, and %v beside 500", few, many)
	}
}

func TestARevocationThatLosesItsTicketStaysAndASuspensionIsReportedForADay(t *testing.T) {
	f := newFixture(t, 5)
	lost, late := f.Hold(1, 0, f.machines[0]), f.Hold(1, 0, f.machines[3])
	f.take(lost, f.Suspension(1, 1, f.machines[1]), f.Hold(1, 2, f.machines[4]))
	f.commit(f.Hold(1, 0, f.machines[2]).Update(nil), f.Hold(1, 1, f.machines[2]).Update(nil), f.Hold(1, 2, f.machines[2]).Update(nil))
	f.refuse("another hold on a spent ticket", late, nil)
	if f.want("after the rivals' seal", 2, 0, 4); len(f.list.Trouble().Lapsed) != 1 || len(f.list.Open()) > 0 {
		t.Fatalf("it reports %+v, and passes on %v", f.list.Trouble(), f.list.Open())
	}
	tomorrow := f.State.Sight
	tomorrow.Header.Time += uint64(blocklist.ReportFor.Milliseconds())
	if f.advance(&tomorrow); len(f.list.Trouble().Lapsed) > 0 || len(f.list.All()) != 2 {
		t.Errorf("a day later it reports %+v", f.list.Trouble())
	}
	f.commit(f.Revoke(2, f.machines[4]))
	f.want("once one is revoked again", 1, 0)
	f.commit(f.Burn(1))
	f.want("after a release", 0)
}

func TestAnOrderThatOutlivesItsEpochStaysUntilItIsDismissed(t *testing.T) {
	f := newFixture(t, 40)
	order := f.Denial(f.Order(f.machines[2], f.machines[17], f.machines[39]))
	f.take(order)
	f.dismiss()
	f.want("a dismissal in the order's own epoch", 3, 2, 17, 39)
	f.commit(f.Revoke(1, f.machines[17]))
	f.want("one machine is revoked again", 2, 2, 39)
	f.dismiss()
	f.refuse("the order again", order, nil)
	f.want("the next dismissal", 0)
}

func TestARemovalShutsOutAStolenKeysMachinesUntilTheLogHasOneAsStrict(t *testing.T) {
	f := newFixture(t, 1)
	early, cutOff := f.Enrol(1, "oslo", 1), f.State.Height()
	f.machines = slices.Concat(f.machines, early, f.Enrol(1, "oslo", 2))
	f.advance(&f.State.Sight)
	f.take(f.Denial(f.Remove(1, 0, cutOff, true, f.Revouch(0, f.machines[3]))))
	if f.want("one is vouched for after the cut-off, and not kept", 0, 2); !f.list.Stolen(1) || f.list.Stolen(0) {
		t.Error("only the stolen signer should count as stolen")
	}
	f.commit(f.Remove(1, 0, f.State.Height(), false))
	if f.want("after a retirement", 0, 2); !slices.Equal(f.list.Trouble().Unremoved, []trust.SignerID{1}) {
		t.Errorf("it reports %+v", f.list.Trouble())
	}
	f.commit(f.Remove(1, 0, cutOff, true))
	f.commit(f.Remove(1, 0, cutOff+1, true))
	if f.want("after it is sealed, and corrected", 0); f.list.Len() > 0 {
		t.Errorf("it keeps %+v", f.list.All())
	}
}

func TestAnotherSignersRemovalDoesNotHoldOnToACorrectedCutOff(t *testing.T) {
	f := newFixture(t, 0)
	f.machines = f.Enrol(1, "oslo", 1)
	f.commit(f.Remove(1, 0, 0, true))
	f.take(f.Denial(f.Remove(2, 0, 0, true)))
	f.commit(f.Remove(1, 0, 1, true))
	f.want("after the correction", 0)
}

func TestACheckpointWithoutItsPagesLiftsNothing(t *testing.T) {
	for _, early := range []bool{true, false} {
		f := newFixture(t, 2)
		f.Enrol(0, "oslo", roster.PageSlots)
		cutOff := f.State.Height()
		f.machines = append(f.machines, f.Enrol(5, "oslo", 2)...)
		whole, was := &f.State.Sight, []*trust.Credential{f.Credential(f.machines[0]), f.Credential(f.machines[1]), f.Credential(f.machines[2])}
		kept := f.Credential(f.machines[3])
		f.advance(whole)
		hold, order, removal := f.Hold(1, 0, f.machines[0]), f.Order(f.machines[1]), f.Remove(5, 0, cutOff, true, f.Revouch(0, f.machines[3]))
		denials := []trust.Denial{hold, f.Denial(order), f.Denial(removal)}
		f.Commit(hold.Update(nil), order, removal)
		if early {
			f.take(denials...)
		}
		if f.advance(f.evidence(whole)); !early {
			f.take(denials...)
		}
		if slices.ContainsFunc(was, func(k *trust.Credential) bool { return f.list.Refuses(k) == nil }) || f.list.Refuses(kept) != nil || f.list.Trouble().Any() {
			t.Fatalf("taken early: %v: it holds %+v", early, f.list.Cases())
		}
		if f.advance(&f.State.Sight); len(f.list.All()) > 0 {
			t.Fatal("a denial outlives the whole head that has it")
		}
	}
}

func TestTheLockIsOffOnlyForASecretOfTheNewestAuthority(t *testing.T) {
	f := newFixture(t, 2)
	whole, older, newer := &f.State.Sight, &trust.Disablement{Secret: f.Secret}, &trust.Disablement{Secret: trust.Secret{1}}
	f.Commit(f.Revoke(1, f.machines[0]))
	f.Commit(f.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{newer.Secret.Hash()} }))
	f.refuse("the next secret", newer, trust.ErrWrongSecret)
	if f.take(older); !f.list.LockOff() || f.list.InForce() > 0 {
		t.Fatal("the lock is on")
	}
	f.advance(f.evidence(whole))
	if !errors.Is(f.offer(older).Err, trust.ErrWrongSecret) || f.list.LockOff() {
		t.Fatal("a secret that was replaced keeps the lock off")
	}
	if f.take(newer); !f.list.Clone().LockOff() {
		t.Fatal("the new secret waits for a whole head")
	}
}

func TestADenialThatIsPutBackBeforeItsSignerIsKnownStaysInForce(t *testing.T) {
	f := newFixture(t, 2)
	old := &f.State.Sight
	f.Commit(f.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.NewSigner()) }))
	f.stored = []trust.Denial{f.Hold(7, 0, f.machines[0]), f.Denial(f.Order(f.machines[1]))}
	f.list = blocklist.New(old)
	if f.list.Restore(f.stored); !slices.Equal(f.refused(), []int{0, 1}) {
		t.Fatalf("at the old head it refuses %v", f.refused())
	}
	if f.advance(&f.State.Sight); len(f.list.Open()) != 2 {
		t.Errorf("at the new head it passes on %v", f.list.Open())
	}
}

func TestWhatALostBranchAloneCouldSealStaysInForceByIdentity(t *testing.T) {
	f, live := newFixture(t, 5), newFixture(t, 5)
	revoked := f.Credential(f.machines[2])
	for branch, n := range map[string]*fixture{"lost": f, "live": live} {
		n.BeginRun("shared", n.Revoke(2, n.machines[2]), n.Revoke(1, n.machines[4]))
		n.BeginRun(branch)
	}
	f.Commit(f.Return(1))
	f.Commit(f.Reinstate(0, revoked))
	f.newEpoch()
	f.take(f.Hold(1, budget-1, f.machines[0]), f.Denial(f.Order(f.machines[1])), f.Hold(2, 0, f.machines[2]), f.Hold(3, 0, f.machines[3]))

	// The live branch gives out the first hold's ticket too, and spends it. It reinstates the third machine in another slot.
	live.Commit(live.Return(1))
	live.Commit(live.Hold(1, budget-1, live.Enrol(0, "oslo", 3)[0]).Update(nil))
	live.Commit(live.Reinstate(0, revoked))
	for range 3 {
		live.dismiss()
	}
	live.Supersede(f.State)
	f.Network = live.Network
	f.advance(&f.State.Sight)
	if f.want("on the live branch", 3, 0, 1, 2, 3); len(f.list.Open()) != 1 {
		t.Errorf("it passes on %v", f.list.Open())
	}
	f.dismiss()
	f.want("after a dismissal", 0, 3)
}

func BenchmarkTakeAnOrderOfAThousand(b *testing.B) {
	f := newFixture(b, 1000)
	data := encode(f.Denial(f.Order(f.machines...)))
	b.ReportAllocs()
	for b.Loop() {
		d, _ := decode(data)
		if outcome := blocklist.New(&f.State.Sight).Add(new(trust.Verifier), d)[0]; !outcome.News {
			b.Fatal(outcome.Err)
		}
	}
	b.ReportMetric(float64(len(data)), "bytes")
}

func BenchmarkTakeABurstOf21(b *testing.B) {
	f := newFixture(b, 21)
	var holds []trust.Denial
	for i, m := range f.machines {
		holds = append(holds, f.Hold(trust.SignerID(i/budget), i%budget, m))
	}
	for b.Loop() {
		blocklist.New(&f.State.Sight).Add(new(trust.Verifier), holds...)
	}
}

func TestAnOrderNeedsEnoughApprovalsInOneForm(t *testing.T) {
	f := newFixture(t, 1)
	order := *f.Denial(f.Order(f.machines[0])).(*trust.Order)
	good := order.Approvals
	last := len(good) - 1
	for name, approvals := range map[string][]trust.Vote{
		"too few":      good[:last],
		"repeated":     slices.Concat(good[:last], good[last-1:last]),
		"out of order": slices.Concat(good[last:], good[:last]),
		"padded":       slices.Concat(good, []trust.Vote{{Signer: 99}}),
	} {
		bad := order
		if bad.Approvals = approvals; f.offer(&bad).Err == nil {
			t.Errorf("it takes approvals that are %s", name)
		}
	}
	f.take(&order)
}

func TestTheHoldsOfALostSignerTakeNoTicketFromItsReplacement(t *testing.T) {
	const added = 7
	f, live := newFixture(t, 2), newFixture(t, 2)
	live.NewMachine("oslo") // so that the two draw different keys
	for branch, n := range map[string]*fixture{"lost": f, "live": live} {
		n.BeginRun("shared")
		n.BeginRun(branch)
		n.commit(n.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, n.NewSigner()) }))
	}
	f.take(f.Hold(added, 0, f.machines[0]))
	live.Supersede(f.State)
	f.Network = live.Network
	f.advance(&f.State.Sight)
	f.take(f.Hold(added, 0, f.machines[1]))
	if f.want("with a hold by the replacement", 1, 0, 1); len(f.list.Open()) != 1 {
		t.Errorf("it passes on %v", f.list.Open())
	}
}
