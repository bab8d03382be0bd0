package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

// A rotation is public once it is sealed. If its generation came round again, the coordinator could bring its key back.
func TestASecondReclaimFromTheSameDiskRevivesNoRotation(t *testing.T) {
	f := newFleet(t, 1, 2)
	m := f.machines[0]
	f.tamper = func(k *trust.Credential) *trust.Credential {
		if k.StandsIn() { // a replica hands out none
			return nil
		}
		return k
	}
	backup := m.disk.Clone()
	var rotated *trust.Credential
	for range 2 {
		f.rotate(m)
		rotated = m.Status().Credential
		m.node.PowerOff()
		f.churn(300)
		f.commit(f.net.Recover())
		m.restore(backup.Clone())
		f.await(10*time.Second, "a new key", func() bool { return m.atHead() && m.Status().Credential.Generation >= trust.ReclaimLeap })
	}
	replayed := &trust.Update{Kind: trust.KindRotate, Machine: rotated.Target(), Claim: rotated.Claim}
	if _, err := trust.NewBuilder(f.net.State, f.net.Directory, f.net.Verifier).Add(replayed); err == nil {
		t.Errorf("the rotation to generation %d can be sealed again", rotated.Generation)
	}
	f.talk(m, f.machines[1])
}
