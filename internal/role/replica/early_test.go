package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

func TestRevocationsAreSealedWhileTheDirectoryLoadsAndTheRestWaits(t *testing.T) {
	c := newCluster(t, shape{seed: 1, replicas: 3, machines: 10})
	c.early = true
	var directories []*ledger.Loaded
	for _, r := range c.replicas {
		r.Restart()
	}
	c.Run(time.Millisecond)
	for _, r := range c.replicas {
		directories = append(directories, trusttest.Must(r.Ledger().ReadDirectory()))
	}
	routine := []*request{c.submit(c.rotation()), c.submit(c.admission(0))}
	revoked := c.machines[0]
	c.save(time.Second, c.revocation(1))
	asker := c.probe("asker", c.leader())
	c.Run(100 * time.Millisecond)
	asker.Send(wire.Encode(&wire.Lookup{Slot: 3}))
	asker.Send(wire.Encode(&wire.Join{Request: trust.JoinRequest{Application: revoked.Application, Grant: trust.Grant{Issuer: 9}}}))
	c.Run(2 * time.Second)
	if routine[0].answered() || routine[1].answered() || len(received[*wire.Pushback](asker)) != 2 || c.leader().Status().Ready {
		t.Fatalf("with no directory: updates %+v, answers %+v, status %+v", routine, asker.received, c.leader().Status())
	}
	for i, r := range c.replicas {
		r.Loaded(directories[i])
		if r.Ledger().Directory().ByIdentity(revoked.Identity.Public()) != nil {
			t.Errorf("%s missed the revocation", r.Name)
		}
	}
	c.settle(100 * time.Millisecond)
}
