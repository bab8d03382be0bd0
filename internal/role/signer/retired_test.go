package signer

import (
	"testing"
	"time"

	"meshlock/internal/protocol/wire"
)

func TestAHeadThatOnlyARetiredSignerWasShownStopsNoRestoredServer(t *testing.T) {
	for _, backupHasRemoval := range []bool{true, false} {
		c := newCluster(t, 5)
		retired, backup := c.signers[4], c.signers[0].db.Clone()
		c.enact(retire("signer-4"), 0, 1)
		if c.signers = c.signers[:4]; backupHasRemoval {
			c.stored(c.signers[0])
			backup = c.signers[0].db.Clone()
		}
		for range 5 {
			c.enrol(0, 1)
		}
		c.settle()
		c.await("a link", func() bool { return len(retired.client.Links()) > 0 })
		retired.feed.Handle(retired.client.Links()[0], wire.CheckpointsAfter(&c.head().Trail, 0)) // as an empty replica does
		if retired.feed.Shown() == nil {
			t.Fatal("the retired signer did not take the head")
		}
		(&rack{cluster: c}).restore(backup)
		c.world.Run(time.Minute)
		if shown := c.signers[0].feed.Shown(); shown != nil {
			t.Fatalf("with the removal in the backup (%t), the signers wait for height %d", backupHasRemoval, shown.Height())
		}
		c.enrol(0, 1)
	}
}
