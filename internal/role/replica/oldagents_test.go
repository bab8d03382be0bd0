package replica_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
)

func TestAnOldAgentHearsThatItsRotationIsSavedInABlockThatItCannotRead(t *testing.T) {
	c := newCluster(t, shape{seed: 1, replicas: 3, machines: 40, unbound: true})
	update := c.save(5*time.Second, c.rotation()).update // this block has the signers' starts
	p := c.probe("prober", c.leader())
	c.Run(time.Second)
	p.Send(wire.Encode(&wire.Submit{Tag: 1 | wire.Brief, Update: update}))
	c.Run(time.Second)
	if saved := received[*wire.Saved](p); len(saved) != 1 || saved[0].Tag != 1|wire.Brief || len(received[*wire.Receipt](p)) != 1 {
		t.Fatalf("it was sent %v", p.received)
	}
}
