package signer

import (
	"fmt"
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// The thief mails its recovery first. The operators never choose it: they run `recover`, and approve what that proposes.
func TestA5AThiefsRecoveryNeitherFreesNorReservesANameInAnHonestOne(t *testing.T) {
	const former, newcomer = "ledger", "till-7"
	keeping := func(names ...string) []trust.NamesOfTag {
		var kept trust.NamesOfTag
		for _, name := range names {
			kept.Names = append(kept.Names, trust.NameHashOf(name))
		}
		return []trust.NamesOfTag{kept}
	}
	padding := make([]string, trust.MaxCarriedNames)
	for i := range padding {
		padding[i] = fmt.Sprint(i)
	}
	for name, kept := range map[string][]trust.NamesOfTag{
		"it says that they are too many": keeping(),
		"it fills the list":              keeping(padding...),
		"it adds a newcomer's name":      keeping(former, newcomer),
		"it has only a newcomer's name":  keeping(newcomer),
	} {
		t.Run(name, func(t *testing.T) {
			net := trusttest.New(1, 4)
			net.Commit(net.Set(func(s *trust.Settings) { s.Tags = []trust.Tag{{Name: "payroll", Granters: []trust.SignerID{0}}} }))
			net.Commit(net.Change(func(c *trust.Change) {
				*c = *trust.NewRecovery(&net.State.Trail)
				c.Recovery.Kept = keeping(former)
			}))
			r := rackOn(t, net, "oslo")
			r.restore(r.snapshot)

			thiefs := &proposal.Proposal{Kind: proposal.KindChange, Proof: r.old.Proof(), Change: trust.NewRecovery(&r.old.Trail)}
			thiefs.Change.Recovery.Kept = kept
			r.check(thiefs.Approve(net.Signers[3].Signing))
			r.signers[0].approver.ReceiveProposal(thiefs)
			if r.signers[0].findHeld(thiefs.Digest()) == nil {
				t.Fatal("the thief's proposal was not taken")
			}

			r.approveRecovery()
			r.await("the recovery", func() bool { return r.signers[0].state().Summary.Recovered() > r.old.Height() })
			directory := r.signers[0].ledger.Directory()
			if directory.KeptTags(trust.NameHashOf(former)) == "" {
				t.Error("any signer can give out the former machine's name")
			}
			if directory.KeptTags(trust.NameHashOf(newcomer)) != "" {
				t.Error("the newcomer's name needs a granter")
			}
		})
	}
}
