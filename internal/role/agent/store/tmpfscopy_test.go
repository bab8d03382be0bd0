package store_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim"
)

// startWithCopy is start for a machine that also keeps a tmpfs copy.
func (l *log) startWithCopy(d, tmpfs disk.Disk) *chained {
	c := &chained{log: l, world: sim.NewWorld(1)}
	l.Cleanup(c.world.Close)
	c.world.AddStopped("machine", netip.AddrPort{}, trust.PublicKey{}, func(env node.Env) (err error) {
		heads, _ := c.open(d)
		c.writer = store.NewWriter(env, d, func() {})
		copied := store.OpenTmpfsCopy(env, tmpfs, trust.Hash{1}, l.net.Verifier, l.net.Begin(), nil)
		c.journal, c.damage, err = store.OpenJournal(c.writer, c.net.ID, 0, copied)
		c.must(err)
		c.chain = store.NewChain(c.writer, store.ChainConfig{
			Heads: heads, Journal: c.journal, Verifier: l.net.Verifier, First: func() []*store.File { return nil },
			Stored: func(*trust.Sight, []trust.Applied) {},
		})
		c.found = c.journal.Denials()
		return nil
	}).Restart()
	c.world.Run(2 * time.Second)
	return c
}

func TestADenialIsAppendedToACopyThatHasEvidence(t *testing.T) {
	l, tmpfs := newLog(t, 4, 300), disktest.NewMemory()
	c := l.startWithCopy(l.disk, tmpfs)
	backup := l.disk.Clone()
	for round, slot := range []uint32{0, 200} {
		c.learn(slot)
		before, d := trusttest.Must(tmpfs.Read("shadow")), c.denial(round)
		c.deny(d)
		c.world.Run(time.Second)
		if after := trusttest.Must(tmpfs.Read("shadow")); len(after) == len(before) || !bytes.HasPrefix(after, before) {
			t.Fatalf("the copy of %d bytes was not added to, and has %d", len(before), len(after))
		}
		again := l.startWithCopy(backup.Clone(), tmpfs.Clone())
		if height := again.chain.Sight().At(slot).Height(); !again.has(d) || height != l.net.State.Height() {
			t.Fatalf("a start on an old disk knows the slot at height %d of %d; it has the denial: %v", height, l.net.State.Height(), again.has(d))
		}
	}
}
