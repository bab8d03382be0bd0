package signer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

func TestRestoredSignersHearOneThatHasHeldMore(t *testing.T) {
	for inPlace := 1; inPlace <= 2; inPlace++ {
		r := newRack(t, "oslo")
		r.keepPasts()
		latest := r.grow()
		r.world.Run(time.Second)
		r.run(0, r.old)
		for _, s := range r.signers[:4-inPlace] {
			s.past = Past{Height: 1, Restored: true}
		}
		r.restore(r.snapshot)
		r.staysStopped(fmt.Sprint("signer signer-", 4-inPlace, " has held height ", latest.Height()))
		if found := r.survey(0); found.Sealed != latest.Height() || found.From != r.old.Height() {
			t.Errorf("the survey found %+v", found)
		}
		p := r.propose(0, resumption).must()
		if !p.Recovers() {
			t.Fatal("tokens are to be kept, though their withdrawals may be lost")
		}
		r.approve(p, 1)
		r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
		r.settle()
		r.world.Run(time.Second)
		r.restore(r.signers[0].db)
		if r.world.Run(2 * time.Second); r.signers[0].startup.SetBack() {
			t.Error("the word outlasts the recovery")
		}
	}
}

func TestWordOfAHigherHeadHoldsSignersUpOnlyIfItIsSignedForThisStart(t *testing.T) {
	for _, fresh := range []bool{false, true} {
		r := newRack(t, "oslo")
		latest := r.grow()
		r.run(0, r.old)
		r.restore(r.snapshot)
		r.world.Run(100 * time.Millisecond)
		s, m, nonce := r.signers[0], &wire.HasHeld{Has: r.old.Height(), Seals: latest.Seals()}, trust.Hash{1}
		if fresh {
			nonce = trust.Hash(s.sealer.RollNonce())
		}
		m.Signature = r.net.Signers[1].Sealing.Sign(m.Statement(r.net.ID, nonce))
		if s.startup.ReceiveHeld(1, m); s.startup.SetBack() != fresh {
			t.Errorf("signed for this start: %t; it waits: %t", fresh, s.startup.SetBack())
		}
		r.resumesWithin(20*time.Second, 4) // once most others vote
	}
}

func TestAStolenSignersClaimOfLostBlocksHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(r *rack, h *trust.SealedHeader){
		"another block's seal": func(_ *rack, h *trust.SealedHeader) { h.Header.Height = 99 },
		"its own vote alone": func(r *rack, h *trust.SealedHeader) {
			h.Header.Height = 99
			h.Seal.Votes = []trust.Vote{{Signer: 3, Signature: r.net.Signers[3].Sealing.Sign(trust.CommitStatement(r.net.ID, h.Header.Head(), h.Seal.Round))}}
		},
		"no seal": func(_ *rack, h *trust.SealedHeader) { *h = trust.SealedHeader{Header: trust.Header{Height: 99}} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo")
			claim := r.old.SealedHeader
			forge(r, &claim)
			r.signers[3].past = Past{Height: 99, Replicas: r.old.Authority().Coordinators, Seals: codec.Encode(&trust.Seals{claim})}
			r.run(0, r.old)
			r.restore(r.snapshot)
			r.resumesWithin(9*time.Second, 4)
			r.enrol(0, 1)
		})
	}
}

func TestLostBlocksAreProvedThoughTheyChangedTheSigners(t *testing.T) {
	r := newRack(t, "oslo")
	r.keepPasts()
	r.grow()
	r.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-1"}}}}, 0, 2, 3)
	r.signers[1].node.Crash()
	r.grow()
	r.world.Run(time.Second)
	r.run(0, r.old)
	for _, s := range r.signers[:3] {
		s.past = Past{Height: 1, Restored: true}
	}
	r.restore(r.snapshot)
	r.staysStopped("signer signer-3 has held height")
}

// withLastVote returns an older store, as a signer finds it after a restore in place.
func (r *rack) withLastVote(signer int, old *kvtest.Memory) *kvtest.Memory {
	var batch kv.Batch
	batch.Set([]byte(LastVoteKey), trusttest.Must(r.signers[signer].db.Get([]byte(LastVoteKey))))
	db := old.Clone()
	r.want(db.Write(&batch), nil)
	return db
}

// restoreInPlace restores some signers where they ran, and the rest on new hosts.
func (r *rack) restoreInPlace(signers ...int) {
	stores := map[int]*kvtest.Memory{}
	for i, s := range r.signers {
		if slices.Contains(signers, i) {
			stores[i], s.past.Restored = r.withLastVote(i, r.snapshot), true
		} else {
			s.past = Past{Height: 1, Restored: true}
		}
	}
	r.restore(r.snapshot)
	for _, i := range signers {
		r.signers[i].restartWith(stores[i])
	}
}

func TestOneLostBlockThatASignerIsLockedOnIsLostToNone(t *testing.T) {
	for _, inPlace := range [][]int{{3}, {2, 3}, {0, 1, 2, 3}} {
		r := newRack(t, "oslo")
		r.keepPasts()
		r.enrol(0, 1)
		r.settle()
		latest := r.head()
		r.world.Run(time.Second)
		r.restoreInPlace(inPlace...)
		r.world.Run(2 * time.Second)
		p := r.propose(0, resumption).must()
		if r.approve(p, 1); p.Recovers() {
			t.Errorf("%v in place: every token is to end, though nothing is lost", inPlace)
		}
		r.await("the end of the wait", func() bool { return r.head().Authority().Epoch == 1 })
		if r.head().Header.Parent != latest.Head().Hash {
			t.Errorf("%v in place: the block was not sealed again", inPlace)
		}
	}
}

func TestARecoveryThatALockedChangeVoidsIsStillOwed(t *testing.T) {
	r := newRack(t, "oslo")
	r.keepPasts()
	leaked := r.tokenInBackup(TokenSpec{Depot: "oslo", Uses: 1, Lifetime: time.Hour})
	r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1)
	r.settle()
	r.world.Run(time.Second)
	r.signers[2].node.Crash()
	r.enrol(0, 1)
	r.enrol(0, 1)
	r.world.Run(time.Second)
	r.restoreInPlace(0, 1, 2, 3)
	r.world.Run(2 * time.Second)
	r.approve(r.propose(0, resumption).must(), 1)
	if r.admitsNobodyUntilRecovered(leaked, "oslo"); r.head().Authority().Epoch != 2 {
		t.Error("the locked change did not come first")
	}
}

func TestALockOnAChangeOfVotersHidesNoLaterBlock(t *testing.T) {
	r := newRack(t, "oslo")
	r.keepPasts()
	r.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: "signer-2"}}}}, 0, 1, 3)
	r.world.Run(time.Second)
	r.signers[2].node.Crash()
	r.signers[1].node.Crash() // so that later seals have two votes
	r.enrol(0, 1)
	r.enrol(0, 1)
	r.world.Run(time.Second)
	r.run(0, r.old)
	r.restoreInPlace(2, 3)
	r.staysStopped("signer signer-3 has held height")
}

// oweRecovery has a recovery voided while signer 0, one of its approvers, is down. It returns a token that the recovery was to end.
func oweRecovery(t *testing.T) (r *rack, leaked *trust.Token) {
	r = newSite(t, 1, 5, 1)
	r.keepPasts()
	leaked = r.tokenInBackup(TokenSpec{Depot: "depot0", Uses: 1, Lifetime: time.Hour})
	r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1)
	r.world.Run(time.Second)
	r.signers[2].node.Crash()
	r.enrol(0, 1)
	r.enrol(0, 1)
	r.world.Run(time.Second)
	r.restoreInPlace(0, 1, 2, 3, 4)
	r.world.Run(2 * time.Second)
	p := r.propose(0, resumption).must()
	r.world.Run(time.Second)
	r.signers[0].node.Crash()
	trusttest.Must(r.signers[3].Import(r.approve(p, 1)))
	r.await("the locked change", func() bool { return r.head().Authority().Epoch == 1 })
	r.world.Run(5 * time.Second)
	return r, leaked
}

func TestASignerThatStartsWhileARecoveryIsOwedOwesItToo(t *testing.T) {
	r, leaked := oweRecovery(t)
	r.signers[0].node.Restart()
	r.admitsNobodyUntilRecovered(leaked, "depot0")
}

func TestARecoveryIsStillOwedAfterAllSignersRestart(t *testing.T) {
	r, leaked := oweRecovery(t)
	for range 3 { // which takes the log beyond the lost blocks
		sealed := expect[ledger.Receipt](r.cluster)
		r.signers[1].Book().Withdraw(admit.Withdrawal{Keys: []trust.PublicKey{trust.GenerateKey(r.net.Entropy).Public()}}, sealed.done)
		sealed.must()
	}
	r.world.Run(time.Second)
	r.run(0, r.head())
	for _, s := range r.signers[1:] {
		s.node.Restart()
	}
	r.await("their votes", func() bool { return r.signers[1].sealer.Ready() && r.signers[4].sealer.Ready() })
	r.signers[0].node.Restart()
	r.admitsNobodyUntilRecovered(leaked, "depot0")
}

func TestALastVoteProvesLostBlocksThatThePastHadYetToNote(t *testing.T) {
	r := newRack(t, "oslo")
	r.grow()
	kept := r.withLastVote(3, r.snapshot)
	r.run(0, r.old)
	r.restore(r.snapshot)
	r.signers[3].restartWith(kept)
	r.staysStopped("signer signer-3 has held height")
}

// admitsNobodyUntilRecovered has approvers repeat a recovery that is owed, after a machine has waited a minute with a token that it ends.
func (r *rack) admitsNobodyUntilRecovered(leaked *trust.Token, depot string) {
	r.t.Helper()
	join := r.joinNew(leaked, depot)
	if r.world.Run(time.Minute); join.calls > 0 || !strings.Contains(r.signers[0].Status().Problem, "meshlock recover") {
		r.t.Fatalf("the join ends with %v, and the issuer says %q", join.err, r.signers[0].Status().Problem)
	}
	r.approve(r.propose(0, Draft{Recover: true}).must(), 1)
	r.want(join.wait(), trust.ErrTokenWithdrawn)
}
