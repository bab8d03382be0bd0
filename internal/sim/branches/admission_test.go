package branches

import (
	"errors"
	"testing"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent"
)

func TestALostAdmissionIsNoticedThoughTheBranchesShareNoRun(t *testing.T) {
	w := worldOf(t, 1, trusttest.New(1, 4), 16)
	c := w.cast()
	var newcomer *machine
	var lost lineage.Head
	w.fork(c, func() {
		newcomer = w.join()
		w.awaitSealing()
		lost = w.head().Lineage()
		newcomer.PowerOff()
	}, func() { w.revoke(c.victims[0]) })
	newcomer.Restart()
	w.awaitSealing()
	if shared := lineage.Shared(lost, w.head().Lineage()); shared != 0 {
		t.Fatalf("the branches share a run, up to height %d", shared)
	}
	w.await(func() error {
		if newcomer.agent.Status().Standing == agent.StandingMember {
			return errors.New("the machine still takes itself for a member")
		}
		return nil
	})
	w.awaitTogether()
}
