package signer

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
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
		if r.world.Run(2 * time.Second); r.signers[0].setBack() {
			t.Error("the word outlasts the recovery")
		}
	}
}

func TestWordOfAHigherHeadHoldsSignersUpOnlyIfItIsSignedForThisStart(t *testing.T) {
	for _, fresh := range []bool{false, true} {
		r := newRack(t, "oslo")
		r.run(0, r.old)
		r.restore(r.snapshot)
		r.world.Run(100 * time.Millisecond)
		s, m, nonce := r.signers[0], &wire.HasHeld{Has: r.old.Height(), Held: 99}, trust.Hash{1}
		if fresh {
			nonce = trust.Hash(s.voting.rollCall.Nonce)
		}
		m.Signature = r.net.Signers[1].Sealing.Sign(m.Statement(r.net.ID, nonce))
		if s.receiveHeld(1, m); s.setBack() != fresh {
			t.Errorf("signed for this start: %t; it waits: %t", fresh, s.setBack())
		}
		r.resumesWithin(20*time.Second, 4) // once most others vote
	}
}
