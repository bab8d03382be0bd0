package signer

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
)

func TestAnAdditionWaitsUntilAQuorumWouldBeRunning(t *testing.T) {
	c := newCluster(t, 4)
	cards := []trust.Signer{c.net.NewSigner(), c.net.NewSigner(), c.net.NewSigner()}
	added := c.submit(1, c.approve(c.propose(0, Draft{Edit: proposal.Edit{AddSigners: cards}}).must(), 1))
	c.world.Run(3 * health.Round)
	if open := c.signers[2].Proposals(); len(open) != 1 || open[0].Problem == nil {
		t.Fatalf("in epoch %d the open proposals are %+v", c.head().Authority().Epoch, open)
	}
	c.enrol(0, 1)
	c.addSigner(4, kvtest.NewMemory())
	added.must()
	c.enrol(0, 1)
}

// wantHeld checks that the one open proposal waits for some signer, and that the log goes on meanwhile.
func (c *cluster) wantHeld(absent string) {
	c.t.Helper()
	c.world.Run(3 * health.Round)
	if open := c.signers[0].Proposals(); len(open) != 1 || open[0].Problem == nil || !strings.Contains(open[0].Problem.Error(), absent) {
		c.t.Fatalf("in epoch %d the open proposals are %+v", c.head().Authority().Epoch, open)
	}
	c.enrol(0, 1)
}

func (c *cluster) orderRemoval(id trust.SignerID, how proposal.Removal) *result[ledger.Receipt] {
	c.t.Helper()
	how.Signer = c.head().Authority().Signers[id].Name
	return c.submit(1, c.approve(c.propose(0, Draft{Edit: proposal.Edit{Remove: []proposal.Removal{how}}}).must(), 1))
}

func sixSignersWithTwoLost(t *testing.T) *cluster {
	c := newCluster(t, 6)
	c.signers[4].node.Crash()
	c.signers[5].node.Crash()
	c.world.Run(health.Round)
	return c
}

func TestARetirementThatWouldEndTheQuorumWaitsForALostSignersRemoval(t *testing.T) {
	c := sixSignersWithTwoLost(t)
	first := c.orderRemoval(3, proposal.Removal{})
	c.wantHeld(c.head().Authority().Signers[5].Name)
	c.orderRemoval(5, proposal.Removal{}).must()
	c.want(first.wait(), trust.ErrWrongEpoch)
	c.settle()
	c.orderRemoval(3, proposal.Removal{}).must()
	c.enrol(0, 1)
}

func TestAStolenSignersRemovalIsEnforcedAtOnceAndSealedWhenAQuorumWouldBeLeft(t *testing.T) {
	c := sixSignersWithTwoLost(t)
	thiefs := c.enrol(3, 1)[0]
	c.orderRemoval(3, proposal.Removal{Stolen: true, CutOff: new(uint64)})
	c.world.Run(time.Second)
	shutOut := func() {
		if c.gate(thiefs) == nil {
			t.Fatal("the thief's machine is in")
		}
	}
	shutOut()
	c.wantHeld(c.head().Authority().Signers[5].Name)
	if !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
		return strings.Contains(c.signers[i].Status().Problem, "if signer-3 still runs, keep it running")
	}) {
		t.Error("no status says what the removal waits for")
	}
	c.orderRemoval(5, proposal.Removal{}).must()
	c.rest()
	shutOut()
	c.orderRemoval(3, proposal.Removal{Stolen: true, CutOff: new(uint64)})
	c.await("the removal", func() bool {
		shutOut()
		return c.head().Authority().Active(3) == nil
	})
	c.enrol(0, 1)
}

func TestAnAdditionDoesNotCountSignersOfAnotherNetwork(t *testing.T) {
	c := newCluster(t, 4)
	cards := []trust.Signer{c.net.NewSigner(), c.net.NewSigner(), c.net.NewSigner()}
	keys, trial := c.net.Signers[4], trusttest.New(2, 4).Genesis
	c.world.Add("of-a-trial", netip.AddrPort{}, keys.Sealing.Public(), func(env node.Env) error {
		_, err := Start(env, Config{Signing: keys.Signing, Sealing: keys.Sealing, DB: kvtest.NewMemory(), Genesis: trial, Coordinators: c.head().Authority().Coordinators})
		c.check(err)
		return nil
	})
	c.submit(1, c.approve(c.propose(0, Draft{Edit: proposal.Edit{AddSigners: cards}}).must(), 1))
	c.wantHeld(cards[0].Name)
}

func TestOnlyAReplicasWordForASignerCountsThatSigner(t *testing.T) {
	c := newCluster(t, 4)
	c.world.Run(health.Round)
	s := c.signers[0]
	larger, smaller := s.state().Authority().Next(), s.state().Authority().Next()
	larger.Signers = append(larger.Signers, c.net.NewSigner(), c.net.NewSigner(), c.net.NewSigner())
	smaller.Signers[3].HandOver = &trust.HandOver{}
	larger.FitPolicy()
	smaller.FitPolicy()
	for _, link := range s.client.Links() {
		s.health.NoteStandby(link, nil)
	}
	c.check(s.health.CheckQuorum(&smaller))
	if s.health.CheckQuorum(&larger) == nil {
		t.Error("signers count of which no replica has said anything")
	}
	for _, link := range s.client.Links() {
		s.health.NoteHealth(link, &wire.Health{Voters: []trust.SignerID{0, 3}, Idlers: []trust.SignerID{1, 2}})
	}
	if s.health.CheckQuorum(&smaller) == nil {
		t.Error("signers count that run and cannot vote")
	}
}

// Only the command that proposes calls the new replicas.
func TestReplicasThatHaveStoppedByTheLastApprovalDoNotEndTheSealing(t *testing.T) {
	c := newCluster(t, 4)
	var present []string
	for _, replica := range c.head().Authority().Coordinators {
		present = append(present, replica.Address)
	}
	absent := []trust.Coordinator{{Address: "127.0.9.1:7400", Key: trust.GenerateKey(c.net.Entropy).Public()}}
	c.submit(1, c.approve(c.propose(0, Draft{Edit: proposal.Edit{SetReplicas: absent, DropReplicas: present}}).must(), 1))
	c.world.Run(time.Minute)
	before := c.head().Height()
	c.admit(0, c.net.NewMachine("york"))
	c.world.Run(time.Minute)
	if c.head().Height() == before {
		t.Error("nothing is sealed")
	}
}
