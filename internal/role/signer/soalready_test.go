package signer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestAnEditIsNotSoAlreadyWhileAnApprovedChangeWouldUndoIt(t *testing.T) {
	c := newCluster(t, 4)
	c.rest()
	policy := c.head().Authority().Policy
	same, other := Draft{Edit: proposal.Edit{Budget: &policy.Budget}}, Draft{Edit: proposal.Edit{Votes: map[string]uint16{c.head().Authority().Signers[1].Name: 1}}}
	c.stopReplicas()
	p := c.propose(0, Draft{Edit: proposal.Edit{Budget: new(policy.Budget + 1)}}).must()
	_, err := c.signers[0].Draft(same)
	c.want(err, ErrNothingToDo)
	c.approve(p, 1)
	if _, err = c.signers[1].Draft(same); err == nil || errors.Is(err, ErrNothingToDo) {
		t.Errorf("asking for the old budget gave %v", err)
	}
	_, err = c.signers[1].Draft(other)
	c.want(err, ErrNothingToDo)
}

func TestOneProposerStopsTheTokensOfOneSignerOnly(t *testing.T) {
	c := newCluster(t, 5)
	token := c.token(1, TokenSpec{Uses: 5, Lifetime: time.Hour})
	c.settle()
	c.signers[1].node.Crash()
	for _, id := range []int{4, 1} {
		c.propose(3, Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: c.head().Authority().Signers[id].Name, Stolen: true, CutOff: new(c.head().Height())}}}}).must()
		c.world.Run(time.Second)
	}
	if !c.signers[0].approver.Suspects(4) {
		t.Error("the first that it named is not suspected")
	}
	c.joinNew(token, "york").must()
}

func TestSigningForASuspendedMachineFails(t *testing.T) {
	c := newCluster(t, 4)
	m := c.net.NewMachine("york")
	c.suspend(0, c.admit(0, m).must().Credential.Target()).must()
	c.settle()
	c.want(c.admit(0, m).wait(), trust.ErrSuspended)
}

func TestAPlanNamesItsMachinesAsTheLogNowDoes(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 2)
	p := c.propose(0, Draft{Revoke: machines}).must()
	c.enact(Draft{Amend: []Wish{{Machine: machines[0], Name: "lobby"}}}, 0, 1)
	c.settle()
	if name := trusttest.Must(c.signers[1].Review(p)).Proposal.Parts[0].Machines[0].Name; name != "lobby" {
		t.Errorf("it shows the machine as %q", name)
	}
}

func TestAProposalThatIsOvertakenInPartSaysWhatIsInForce(t *testing.T) {
	c := newCluster(t, 4)
	machines := c.enrol(0, 3)
	p := c.propose(0, Draft{Revoke: machines}).must()
	c.revoke(2, machines[0]).must()
	c.settle()
	c.enact(Draft{Reinstate: machines[:1]}, 2, 3)
	c.settle()
	if err := c.submit(1, c.approve(p, 1)).wait(); !errors.Is(err, ErrOvertaken) || !strings.Contains(err.Error(), "IN FORCE for 2 of its 3") {
		t.Errorf("got %v", err)
	}
}
