package signer

import "testing"

func TestADepotMayHaveBeenClosedInLostBlocks(t *testing.T) {
	r := newRack(t, "oslo")
	if _, lost := r.signers[0].Book().FirstClosure("oslo"); lost {
		t.Fatal("a whole log leaves the closing in doubt")
	}
	r.run(0, r.grow())
	r.restore(r.snapshot)
	r.stopReplicas()
	r.survey(0)
	kept := r.signers[0].state().Height()
	r.approveRecovery()
	if height, lost := r.signers[0].Book().FirstClosure("oslo"); height != kept+1 || !lost {
		t.Errorf("blocks above %d are lost, and the first closure is at %d, lost: %v", kept, height, lost)
	}
}
