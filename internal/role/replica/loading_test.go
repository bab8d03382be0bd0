package replica_test

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func TestJumpsThatWaitForTheDirectoryHoldUpNoBlocks(t *testing.T) {
	c := newCluster(t, shape{replicas: 1, machines: 20})
	c.load(2 * time.Second)
	c.settle(time.Second)
	c.save(time.Second, c.network.Remove(1, 0, 0, false))
	only := c.replicas[0]
	c.early = true
	only.Restart()
	directory := trusttest.Must(only.Ledger().ReadDirectory())
	pull := func(name string, mode wire.PullMode) *probe {
		p := c.probe(name, only)
		node.Send(p, &wire.Have{})
		node.Send(p, &wire.Pull{After: 1, Mode: mode})
		return p
	}
	var jumpers []*probe
	for i := range 100 {
		jumpers = append(jumpers, pull(fmt.Sprint("jumper-", i), wire.PullCheckpoints))
	}
	c.Run(time.Second)
	reader := pull("reader", wire.PullBlocks)
	c.await(time.Second, "the blocks", func() bool { return len(received[*wire.Blocks](reader)) > 0 })
	if len(received[*wire.Checkpoints](jumpers[0])) > 0 {
		t.Fatal("a jump came without its re-vouches")
	}
	only.Loaded(directory)
	for _, p := range jumpers {
		c.await(10*time.Second, "each jump", func() bool { return len(received[*wire.Checkpoints](p)) == 1 })
	}
}
