package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/protocol/feed"
)

// A node that is ahead is offered only the names of many denials, as a contact is.
func TestG3ADenialThatFoundNoRoomIsAskedForAtTheNextOffer(t *testing.T) {
	w := newWorld(t, 40)
	full, holder := w.source(), w.source()
	w.fill(full, 0)
	w.fill(holder, 16)
	meet := func() {
		holder.Link(full, feed.Upstream)
		w.Run(500 * time.Millisecond)
		holder.Restart()
		w.Run(100 * time.Millisecond)
	}
	w.rotate(1)
	w.offer(full)
	meet()
	w.Commit(w.Revoke(0, w.machines[0]))
	w.offer(full)
	meet()
	if got := full.Feed.Denials().InForce(); got != 16 {
		t.Fatalf("the node enforces %d denials, and has room for 16", got)
	}
}
