package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestA5NoSignerApprovesARecoveryThatLeavesOutANameThatItKnows(t *testing.T) {
	net := trusttest.New(1, 4)
	net.Commit(net.Set(func(s *trust.Settings) { s.Tags = []trust.Tag{{Name: "payroll", Granters: []trust.SignerID{0}}} }))
	gone := net.NewMachine("oslo")
	net.Commit(net.AdmitTagged(0, gone, 0))
	net.Commit(net.Leave(gone))
	r := rackOn(t, net, "oslo") // its machine takes the vacant slot
	r.restore(r.snapshot)

	known, unknown := trust.NameHashOf(gone.Application.Name), trust.NameHashOf("known to the proposer alone")
	partial := &proposal.Proposal{Kind: proposal.KindChange, Proof: r.old.Proof(), Change: trust.NewRecovery(&r.old.Trail)}
	partial.Change.Recovery.Carry([]trust.KeptTag{{Name: unknown}})
	r.check(partial.Approve(net.Signers[3].Signing))
	_, err := r.signers[0].Approve(partial)
	r.want(err, ErrNamesLeftOut)
	_, err = r.signers[0].Import(partial)
	r.check(err)

	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.world.Run(time.Second)
	for _, s := range r.signers {
		if d := s.ledger.Directory(); d.KeptTags(known) != trust.TagSet(0) || d.KeptTags(unknown) != trust.TagSet(0) {
			t.Error("the second proposal did not carry the names of both")
		}
	}
}
