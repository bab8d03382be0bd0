package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/draft"
)

// recoverLog seals a recovery that loses no block.
func (c *cluster) recoverLog() {
	c.net.State = c.head()
	c.send(c.net.Recover()).must()
	c.rest()
}

// recoveredWithout returns a cluster whose servers lack the blocks in which one machine rotated and another joined. Both are off.
func recoveredWithout(t *testing.T) (c *cluster, rotated, joined *trusttest.Machine) {
	return recoveredAfter(t, 0)
}

func recoveredAfter(t *testing.T, outage time.Duration) (c *cluster, rotated, joined *trusttest.Machine) {
	r := newRack(t, "oslo", "rome")
	rotated, joined = r.members[1], r.net.NewMachine("bath")
	r.send(r.net.Rotate(rotated)).must()
	r.admit(0, joined).must()
	r.settle()
	latest := r.head()
	r.world.Run(outage)
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.rest()
	return r.cluster, rotated, joined
}

func TestNobodyVouchesForAMachineThatHasAStandIn(t *testing.T) {
	c, _, _ := recoveredWithout(t)
	s, standIn := c.signers[1], []trust.Target{c.signers[1].ledger.Directory().Slot(1).Target()}
	_, err := s.Draft(Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: s.state().Authority().Signers[0].Name, Stolen: true, CutOff: new(uint64), Keep: standIn}}}})
	c.want(err, draft.ErrCredentialUnknown)
	again := expect[ledger.Receipt](c)
	s.Revouch(standIn, again.done)
	if c.want(again.wait(), draft.ErrCredentialUnknown); s.view.IsCutOff(standIn[0]) {
		t.Error("it is called cut off")
	}
}

func TestAnUnknownMachineKeepsItsNameAndIdentity(t *testing.T) {
	c, rotated, _ := recoveredWithout(t)
	namesake := c.net.NewMachine("rome")
	namesake.Application = trust.NewApplication(c.net.ID, namesake.Identity, rotated.Application.Name, "rome", namesake.Application.NodeKey, namesake.Application.Address)
	c.want(c.admit(1, namesake).wait(), trust.ErrNameTaken)
	c.want(c.admit(1, rotated).wait(), trust.ErrIdentityUsed)
	c.revoke(1, c.signers[1].ledger.Directory().Slot(1).Target()).must()
	c.settle()
	c.want(c.admit(2, rotated).wait(), trust.ErrIdentityUsed)
	c.admit(2, namesake).must()
}

func TestADepotWhoseNameIsLostIsClosedAllTheSame(t *testing.T) {
	c, _, _ := recoveredWithout(t)
	token := c.depotToken(3, "bath")
	c.closeDepot(1, c.signers[1].ledger.Directory().Slot(2).Depot).must()
	c.want(c.joinNew(token, "bath").wait(), trust.ErrTokenWithdrawn)
	c.joinNew(c.depotToken(3, "bath"), "bath").must()
}

func TestOnlyTokensFromSinceTheLastRecoveryOutliveTheirRecords(t *testing.T) {
	c := newCluster(t, 4)
	var tokens []*trust.Token
	for range 2 {
		tokens = append(tokens, c.depotToken(1, "york"))
		c.recoverLog()
	}
	latest := c.depotToken(1, "york")
	c.signers[1].restartWith(kvtest.NewMemory())
	c.settle()
	for range 2 { // the second time by the record that the first made
		c.joinNew(latest, "york").must()
		for _, token := range tokens {
			c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
		}
	}
}

func TestUsesFromBeforeARecoveryStillCount(t *testing.T) {
	c := newCluster(t, 4)
	used, unused := c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour}), c.token(1, TokenSpec{Uses: 1, Lifetime: time.Hour})
	c.joinNew(used, "york").must()
	c.settle()
	c.recoverLog()
	for signer := range c.signers {
		if a, b := c.judge(signer, used), c.judge(signer, unused); a.Used != 1 || b.Used != 0 || b.Refusal != trust.ErrTokenWithdrawn {
			t.Errorf("signer %d says %+v and %+v", signer, a, b)
		}
	}
}

func TestAnUpdateThatWaitsAcrossARecoveryIsNotToldThatItsMachineHasGone(t *testing.T) {
	t.Parallel()
	for name, update := range map[string]func(*trusttest.Network, *trusttest.Machine) trust.Update{
		"leave": (*trusttest.Network).Leave, "rotate": (*trusttest.Network).Rotate,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo", "rome")
			r.admit(0, r.net.NewMachine("bath")).must()
			r.settle()
			latest := r.head()
			r.restore(r.snapshot)
			r.run(0, latest)
			waiting := r.send(update(r.net, r.members[1]))
			r.survey(0)
			r.approveRecovery()
			r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
			if err := waiting.wait(); err != nil {
				r.want(err, trust.ErrCredentialUnknown)
			}
		})
	}
}

func TestARevocationThatWaitsAcrossARecoveryGetsItsReceipt(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	thief := r.net.Credential(r.members[1]).Target()
	r.send(r.net.Rotate(r.members[1])).must() // so that no signer has its credential
	latest := r.grow()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	revoked := r.revoke(2, thief)
	r.approveRecovery()
	if receipt := revoked.must(); receipt.Head.Height == 0 || receipt.Outcomes[0].Refusal != 0 {
		t.Errorf("the receipt is %+v", receipt)
	}
}

func TestALabelsWithdrawalThatWaitsAcrossARecoveryGetsItsReceipt(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	latest := r.grow()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	withdrawn := r.end(2, admit.Withdrawal{Labels: []string{"tills"}, Through: r.signers[2].state().Height()})
	r.approveRecovery()
	if receipt := withdrawn.must(); receipt.Head.Height <= latest.Height() {
		t.Errorf("the receipt is %+v", receipt)
	}
}

func TestADeadSignersDenialOfAnUnknownMachineIsSealed(t *testing.T) {
	t.Parallel()
	t.Run("in a new network", func(t *testing.T) { sealsDeadSignersDenial(newRack(t, "oslo", "rome")) })
	t.Run("while agents of 0.8.0 are supported", func(t *testing.T) {
		net := trusttest.New(1, 4, trusttest.FirstRules)
		net.Commit(net.Switch())
		sealsDeadSignersDenial(rackOn(t, net, "oslo", "rome"))
	})
}

func sealsDeadSignersDenial(r *rack) {
	stolen := r.net.Credential(r.members[1]).Target()
	r.send(r.net.Rotate(r.members[1])).must() // so that no signer has its credential
	latest := r.grow()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.revoke(3, stolen)
	r.await("the denial", func() bool { return r.signers[0].Denials().Blocks(stolen) })
	r.signers[3].node.PowerOff()
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.await("the end of the denial", func() bool { return !r.head().Holds(stolen) && r.signers[1].Denials().Len() == 0 })
}
