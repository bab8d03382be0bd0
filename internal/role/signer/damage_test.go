package signer

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func TestDamageToEveryStoreAtOnceStartsNoRivalLog(t *testing.T) {
	for _, salvaged := range []bool{true, false} {
		c := newCluster(t, 4)
		c.enrol(0, 1)
		c.enrol(0, 1)
		c.settle()
		c.stopReplicas()
		c.canvassing = true
		whole := c.replicas[0].db
		for _, r := range c.replicas {
			r.db = kvtest.NewMemory()
		}
		for _, s := range c.signers {
			fresh := kvtest.NewMemory()
			if salvaged { // each guard must do alone
				c.check(Salvage(s.db, fresh))
			} else {
				s.past.Height = 1
			}
			s.restartWith(fresh)
		}
		c.startReplicas()
		c.send(c.net.Admit(1, c.net.NewMachine("york")))
		if c.world.Run(patience); c.head().Height() != 0 {
			t.Fatalf("salvaged %v: a rival log was sealed, up to height %d", salvaged, c.head().Height())
		}
		for _, s := range c.signers {
			s.EndWait() // no machine runs here
		}
		c.replicas[0].db = whole
		c.replicas[0].node.Restart()
		c.await("every signer votes again, once one copy is back", func() bool {
			for _, s := range c.signers {
				if !s.Status().Ready || s.state().Summary.Machines < 2 {
					return false
				}
			}
			return true
		})
	}
}

// witness shows a rival head to whoever it dials.
type witness struct{ trust.SealedHeader }

func (w witness) Opened(link node.Link)          { node.Send(link, &wire.Witness{SealedHeader: w.SealedHeader}) }
func (witness) Received(node.Link, wire.Message) {}
func (witness) Closed(node.Link, error)          {}

func TestSignersAndReplicasKeepAForkAcrossARestart(t *testing.T) {
	net := trusttest.New(1, 4)
	rival := trusttest.Must(net.Propose(net.Admit(1, net.NewMachine("york")))).Block
	seal := net.Seal(&rival)
	net.Enrol(0, "leeds", 1)
	c := startCluster(t, net, 1)
	replica, signer := c.replicas[0], c.signers[0]
	c.replicas[1].node.Env().Dial(replica.node.Address().String(), replica.node.Key, witness{trust.SealedHeader{Header: rival.Header, Seal: seal}})
	c.await("the fork is known", func() bool { return replica.Feed().Fork() != nil && signer.Feed().Fork() != nil })
	c.stored(signer)
	replica.node.Restart()
	signer.node.Restart()
	if replica.Feed().Fork() == nil || signer.Feed().Fork() == nil { // no time has passed, so nobody has told them again
		t.Errorf("after a restart the replica holds %v, and the signer %v", replica.Feed().Fork(), signer.Feed().Fork())
	}
}
