package ledger

import (
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

// eachWay checks a log as it is stored block by block, in one write, and after a restart.
func eachWay(t *testing.T, n *trusttest.Network, check func(*testing.T, *Ledger)) {
	for _, run := range []int{1, 1000} {
		l, db := filled(t, n, run)
		check(t, l)
		check(t, open(t, db, n))
	}
}

func TestAReinstatedMachineIsListedOnceAndKeepsItsPast(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Commit(n.Record(0, trusttest.Batch(tokenKey, 1)))
	m := n.NewMachine("hull")
	admit := n.Admit(0, m)
	admit.Admissions[0].Token, admit.Admissions[0].TokenUses = tokenKey, 1
	n.Commit(n.Sign(0, admit))
	var ended []uint64
	for range 2 {
		k := n.Credential(m)
		ended = append(ended, n.Commit(n.Order(m)).Header.Height)
		n.Commit(n.Reinstate(1, k))
	}
	k := n.Credential(m)
	eachWay(t, n, func(t *testing.T, l *Ledger) {
		all := trusttest.Must(l.Search(Filter{Former: true})())
		if len(all) != 1 || all[0].End != nil || all[0].Target() != k.Target() {
			t.Fatalf("listed %v", all)
		}
		past := trusttest.Must(l.PastOf(k.Identity))
		if len(past) != 2 || past[0].End.Height != ended[0] || past[1].Returned != ended[1]+1 {
			t.Errorf("its past is %v", past)
		}
		if got := trusttest.Must(l.Search(Filter{Former: true, Past: true})()); len(got) != 3 {
			t.Errorf("%d admissions are on record", len(got))
		}
		if e, err := l.Ending(past[0].Machine); err != nil || e.Update.Kind != trust.KindOrder {
			t.Errorf("its first ending is %v, %v", e, err)
		}
		if _, err := l.Cause(k.Admitted, trust.KindAdmit, k.Identity); err != nil {
			t.Error(err)
		}
		if got := trusttest.Must(l.AdmittedBy(func(key trust.PublicKey) bool { return key == tokenKey }, all, nil)); len(got) != 1 {
			t.Error("it is no longer its token's")
		}
	})
}

func TestASearchAnswersForItsOwnHeadThoughAMachineReturns(t *testing.T) {
	n := trusttest.New(2, 4)
	m := n.Enrol(0, "hull", 1)[0]
	k := n.Credential(m)
	revoked := n.Commit(n.Order(m)).Header.Height
	l, _ := filled(t, n, 1)
	find := l.Search(Filter{Former: true})
	n.Commit(n.Reinstate(1, k))
	n.Commit(n.Order(m))
	if err := extend(l, n, 2); err != nil {
		t.Fatal(err)
	}
	if got := trusttest.Must(find()); len(got) != 1 || got[0].End.Height != revoked {
		t.Errorf("found %v", got)
	}
}

func TestAMachineThatReturnedInLostBlocksIsNotCalledRevoked(t *testing.T) {
	for _, kept := range []int{1, 2} {
		for _, staleRow := range []bool{false, true} {
			n := trusttest.New(3, 4)
			m := n.Enrol(0, "hull", 1)[0]
			k := n.Credential(m)
			ended := n.Commit(n.Order(m)).Header.Height
			n.Commit(n.Reinstate(1, k))
			n.Commit(n.Amend(0, n.Relabel(m, "renamed", "")))
			db := kvtest.NewMemory()
			l := open(t, db, n)
			if err := extend(l, n, kept); err != nil {
				t.Fatal(err)
			}
			if err := l.Cross(n.State, new(n.Recover())); err != nil {
				t.Fatal(err)
			}
			if staleRow { // as 0.10.0 left it
				var w writer
				w.putFormer(&Machine{k, &End{Kind: trust.KindRevoke, Height: ended}})
				if err := db.Write(&w.batch); err != nil {
					t.Fatal(err)
				}
			}
			l = open(t, db, n)
			if all := trusttest.Must(l.Search(Filter{Former: true})()); len(all) != 1 || all[0].End != nil {
				t.Errorf("with %d blocks, it lists %v", kept, all)
			}
			if got := trusttest.Must(l.Identified(k.Identity)); got.End != nil {
				t.Errorf("with %d blocks, its identity leads to %v", kept, got)
			}
			if reached, err := l.Walk(uint64(kept), nil); !errors.Is(err, ErrLost) || reached != n.State.Height() {
				t.Errorf("a walk into the gap reaches %d, with %v", reached, err)
			}
		}
	}
}

func TestASuspensionKeepsAStandInsName(t *testing.T) {
	n := trusttest.New(4, 4)
	k := n.Credential(n.Enrol(0, "hull", 1)[0])
	n.Commit(n.Recover())
	standIn := []trust.Target{n.Directory.Slot(k.Slot).Target()}
	suspended := n.Commit(n.Approved(n.State.NewSuspension(standIn))).Header.Height
	eachWay(t, n, func(t *testing.T, l *Ledger) {
		e, height, err := l.Suspension(k.Slot, l.State().Height())
		if err != nil || height != suspended {
			t.Fatalf("suspended at %d, %v", height, err)
		}
		if l.InSlot(k.Slot).Name != k.Name || trusttest.Must(l.Concerned(height, e, 0)).Name != k.Name {
			t.Error("it has lost its name")
		}
	})
	n.Commit(n.Approved(trust.NewRevocation(standIn)))
	eachWay(t, n, func(t *testing.T, l *Ledger) {
		if _, err := l.Ending(trusttest.Must(l.Identified(k.Identity))); err != nil {
			t.Error(err)
		}
	})
}

func TestAReasonIsFoundByItsDigestAndAPermitByItsMachines(t *testing.T) {
	n := trusttest.New(5, 4)
	machines, permit := n.Enrol(0, "hull", 2), trust.PublicKey{9}
	reason := &trust.Reason{Salt: [16]byte{1}, Text: "INC-42"}
	hold := func(m *trusttest.Machine) *trust.Hold {
		h := *n.Hold(1, 0, m)
		h.Motive = trust.Motive{Permit: permit, Reason: reason.Digest()}
		return n.SignHold(h)
	}
	bare := n.Commit(hold(machines[0]).Update(nil)).Header.Height
	n.Commit(n.Record(1, reason))
	last := n.Commit(hold(machines[1]).Update(reason)).Header.Height
	eachWay(t, n, func(t *testing.T, l *Ledger) {
		if got, height, err := l.Reason(reason.Digest()); err != nil || *got != *reason || height != bare+1 {
			t.Errorf("the reason is %v at %d, %v", got, height, err)
		}
		if got := trusttest.Must(l.Unexplained(reason.Digest())); !slices.Equal(got, []uint64{bare}) {
			t.Errorf("sealed without it: %v", got)
		}
		for from, want := range map[uint64]int{0: 2, last: 1, last + 1: 0} {
			if got := trusttest.Must(l.AskedBy(1, permit, from)); len(got) != want {
				t.Errorf("from height %d the permit asked for %d machines", from, len(got))
			}
		}
		if got := trusttest.Must(l.AskedBy(2, permit, 0)); len(got) != 0 {
			t.Error("it counts for another signer")
		}
	})
}
