package replica_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
)

var withOldAgents = shape{seed: 1, replicas: 3, machines: 40, unbound: true}

func TestAnOldAgentHearsThatItsRotationIsSavedInABlockThatItCannotRead(t *testing.T) {
	c := newCluster(t, withOldAgents)
	update := c.save(5*time.Second, c.rotation()).update // this block has the signers' starts
	p := c.probe("prober", c.leader())
	c.Run(time.Second)
	p.Send(wire.Encode(&wire.Submit{Tag: 1 | wire.Brief, Update: update}))
	c.Run(time.Second)
	if saved := received[*wire.Saved](p); len(saved) != 1 || saved[0].Tag != 1|wire.Brief || len(received[*wire.Receipt](p)) != 1 {
		t.Fatalf("it was sent %v", p.received)
	}
}

func TestADepartureIsSealedInABlockThatAnOldAgentCanRead(t *testing.T) {
	closure := func(c *cluster) trust.Update { return c.numbered(c.network.Record(1, &trust.Closure{Depot: "other"})) }
	tokens := func(c *cluster) trust.Update {
		terms := trust.TokenTerms{Key: trust.GenerateKey(c.network.Entropy).Public(), Uses: 1}
		return c.numbered(c.network.Record(1, &trust.TokenBatch{Tokens: []trust.TokenTerms{terms}}))
	}
	for name, company := range map[string]func(*cluster) trust.Update{"starts": nil, "an urgent record": closure, "a routine record": tokens} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withOldAgents)
			for range 3 { // each block starts at another lane
				if company != nil {
					c.save(5*time.Second, c.rotation())
				}
				leave := c.submit(c.network.Leave(c.nextMachine()))
				if company != nil {
					c.save(5*time.Second, company(c))
				}
				if c.await(5*time.Second, "a receipt", leave.answered); leave.err != nil {
					t.Fatal(leave.err)
				}
				block := leave.receipt.Blocks[0]
				annex, entries := trusttest.Must(block.Annex()), trusttest.Must(block.Entries())
				if !annex.Empty() || slices.ContainsFunc(entries, func(e trust.Entry) bool { return e.Update.Kind > trust.KindRestore }) {
					t.Fatalf("its block has %d starts and %d entries", len(annex.Starts), len(entries))
				}
				c.save(5*time.Second, c.rotation())
			}
		})
	}
}

func TestAStreamOfRecordsDoesNotHoldUpADeparture(t *testing.T) {
	c := newCluster(t, withOldAgents)
	c.save(5*time.Second, c.rotation())
	leave := c.submit(c.network.Leave(c.nextMachine()))
	for sent := 0; !leave.answered(); sent++ {
		if sent == 2000 {
			t.Fatal("it still waits")
		}
		c.submit(c.numbered(c.network.Record(1, &trust.Closure{Depot: "other"})))
		c.Run(500 * time.Microsecond)
	}
}
