package store_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// A chained log's heads go through a writer, whose syncs each take syncTime.
type chained struct {
	*log
	world    *sim.World
	writer   *store.Writer
	chain    *store.Chain
	journal  *store.Journal
	syncTime time.Duration
	// These are what the start found.
	damage   error
	found    []trust.Denial
	excluded exclusion.List
	// stored has the number of blocks that came with each durable head.
	stored []int
}

func newChained(t *testing.T, signers int) *chained {
	l := newLog(t, signers, 1)
	return l.start(l.disk)
}

// start runs a machine's store on a disk, until it has nothing left to write.
func (l *log) start(on disk.Disk) *chained {
	c := &chained{log: l, world: sim.NewWorld(1)}
	l.Cleanup(c.world.Close)
	var n *sim.Node
	d := sim.SlowDisk{Disk: on, Wait: func() { n.Block(c.syncTime) }}
	n = c.world.AddStopped("machine", netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) (err error) {
		heads, _ := c.open(d)
		c.writer = store.NewWriter(env, d, func() {})
		c.journal, c.damage, err = store.OpenJournal(c.writer, c.net.ID, 0, nil)
		c.must(err)
		c.chain = store.NewChain(c.writer, store.ChainConfig{
			Heads: heads, Journal: c.journal, Verifier: new(trust.Verifier), First: func() []*store.File { return nil },
			Revouched: func() []trust.Credential { return l.revouched },
			Stored:    func(_ *trust.Sight, applied []trust.Applied) { c.stored = append(c.stored, len(applied)) },
		})
		c.found, c.excluded = c.journal.Denials(), c.chain.Excluded()
		return nil
	})
	n.Restart()
	c.world.Run(2 * time.Second)
	return c
}

func (c *chained) advance(blocks int) {
	for range blocks {
		applied := c.net.Commit(c.net.Rotate(c.machines[0]))
		c.chain.Advance(c.net.State, []trust.Applied{applied})
		c.chain.Save()
		c.world.Run(time.Millisecond)
	}
}

func TestWindowGrowsOnlyForThoseWhoAreAsked(t *testing.T) {
	c := newChained(t, 4)
	behind := func(n uint64) int { return len(trusttest.Must(c.chain.Blocks(c.net.State.Height()-n, 1<<20))) }
	for _, want := range []int{0, 200} {
		c.advance(200)
		if got := behind(200); got != want || behind(10) != 10 || behind(0) != 0 {
			t.Fatalf("%d blocks for one 200 behind, want %d", got, want)
		}
	}
	if blocks := trusttest.Must(c.chain.Blocks(c.net.State.Height()-5, 1)); len(blocks) != 1 || blocks[0].Seal.Empty() {
		t.Fatalf("%d blocks for the smallest request", len(blocks))
	}
}

func TestHeadsThatWaitForAHungDiskShareOneWriteAndTooManyAreNotKept(t *testing.T) {
	for waiting, kept := range map[int]int{20: 20, 2000: 0} {
		c := newChained(t, 1)
		c.syncTime = time.Minute
		c.advance(1)
		c.syncTime = 0
		c.advance(waiting)
		if c.world.Run(10 * time.Second); c.writer.Err() == nil || c.chain.Proves(0, 2) {
			t.Fatalf("the hung write gave %v, and stored %v", c.writer.Err(), c.stored)
		}
		c.world.Run(time.Minute)
		heads, loss := c.open(c.disk.Clone())
		if len(c.stored) != 2 || c.stored[1] != kept || c.writer.Err() != nil || loss != nil || heads.State().Head() != c.net.State.Head() {
			t.Fatalf("%d heads were stored as %v up to height %d: %v, %v", waiting, c.stored, heads.State().Height(), c.writer.Err(), loss)
		}
	}
}

func TestARunOfHeadsKeepsNoOtherFileWaiting(t *testing.T) {
	c, saved := newChained(t, 1), false
	file := c.writer.Add(func() store.Write { return store.Write{Do: store.Replacement("other", new(trust.Hash), 0)} })
	c.syncTime = 10 * time.Millisecond
	c.advance(5)
	file.Save()
	file.Then(func(err error) { saved = err == nil })
	if c.advance(50); !saved {
		t.Fatal("the file is still waiting")
	}
}
