package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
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

func TestG3AWaitingDenialThatWasCrowdedOutIsAskedForAtTheNextOffer(t *testing.T) {
	w := newWorld(t, 40)
	full, holder := w.source(), w.source()
	w.fill(full, 0)
	newcomer := w.Credential(w.Enrol(0, "oslo", 1)[0]).Target()
	w.offer(holder)
	for _, n := range []*feedtest.Node{full, holder} {
		if err := n.Feed.Deny(trust.NewDenial(w.ID, 1, w.Signers[1].Signing, newcomer, 1)); err != nil {
			t.Fatal(err)
		}
	}
	for _, d := range full.Feed.Denials().Open()[:8] {
		if err := holder.Feed.Deny(d); err != nil {
			t.Fatal(err)
		}
	}
	w.offer(full)
	w.Commit(w.Revoke(0, w.machines[0]))
	w.offer(full)
	if full.Feed.Denials().Blocks(newcomer) {
		t.Fatal("the denial was not crowded out")
	}
	holder.Link(full, feed.Upstream)
	w.Run(500 * time.Millisecond)
	if !full.Feed.Denials().Blocks(newcomer) {
		t.Fatal("the node has room, and has not asked for the denial")
	}
}
