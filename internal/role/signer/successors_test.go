package signer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
)

func TestSignersThatLostBlocksAddedCanRecoverThem(t *testing.T) {
	r := newRack(t, "oslo")
	r.canvassing = false
	for old := range 4 {
		fresh := r.net.NewSigner()
		r.addSigner(trust.SignerID(old+4), kvtest.NewMemory())
		r.enact(Draft{Edit: proposal.Edit{AddSigners: []trust.Signer{fresh}}}, old+1, old+2, old+3)
		r.enact(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: fmt.Sprint("signer-", old)}}}}, old+1, old+2, old+3)
		r.signers[old].node.Crash()
	}
	latest := r.head()
	r.signers, r.canvassing = r.signers[4:], true
	r.restore(kvtest.NewMemory())
	r.dialIn(r.run(0, latest))
	r.await("the gap alarm", func() bool {
		return !slices.ContainsFunc(r.signers, func(s *testSigner) bool { return s.feed.Lost() == nil })
	})
	if found := r.survey(0); found.From != latest.Height() {
		t.Fatalf("the survey found %+v", found)
	}
	id := r.propose(0, resumption).must().ID()
	r.world.Run(time.Second)
	mailed, err := r.signers[1].FindProposal(id)
	r.check(err)
	r.approve(mailed, 1)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() == latest.Height()+1 && r.ready() == 4 })
}

func TestASignerWithAnOldOrEmptyStoreFindsTodaysReplicas(t *testing.T) {
	for _, empty := range []bool{true, false} {
		r := newRack(t, "oslo")
		r.keepPasts()
		for i, old := range r.old.Authority().Coordinators {
			fresh := trust.Coordinator{Address: fmt.Sprintf("127.0.9.%d:7400", i+1), Key: trust.GenerateKey(r.net.Entropy).Public()}
			r.addReplica(fresh, kvtest.NewMemory())
			r.enact(Draft{Edit: proposal.Edit{DropReplicas: []string{old.Address}, SetReplicas: []trust.Coordinator{fresh}}}, 0, 1)
			r.world.Run(2 * time.Second)
			r.replicas[i].node.Crash()
		}
		if r.replicas = r.replicas[3:]; empty {
			r.snapshot = kvtest.NewMemory()
		}
		r.signers[3].restartWith(r.snapshot)
		if r.resumesWithin(5*time.Second, 4); r.signers[3].Status().Coordinators != 3 {
			t.Error("it goes on dialling the first replicas")
		}
	}
}
