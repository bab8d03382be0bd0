package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestAnApprovalIsSparedAsUndatedOnlyUntilTheSignerHasCaughtUp(t *testing.T) {
	c := newCluster(t, 4)
	c.propose(0, Draft{Revoke: []trust.Target{c.enrol(0, 1)[0]}}).must()
	c.signers[0].keepDate(c.signers[0].proposals[0], approvalDate{height: 1, behind: true})
	c.enrol(0, 1)
	c.world.Run(time.Second)
	c.signers[0].node.Crash()
	c.signers[0].node.Restart()
	c.world.Run(time.Minute)
	if date := c.signers[0].proposals[0].date; date != (approvalDate{height: 1}) {
		t.Errorf("the date is %+v", date)
	}
}
