package feed_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
)

// The holder stands for a machine that had another key under that number, and still offers its denial.
func TestADenialWithAnotherBranchsKeyStopsNoOtherDenialOnItsLink(t *testing.T) {
	w := newWorld(t, 3)
	target := func(i int) trust.Target { return w.Credential(w.machines[i]).Target() }
	holder, child := w.source(), w.source()
	foreign := w.Hold(3, 0, w.machines[0])
	foreign.Signature = trust.GenerateKey(w.Entropy).Sign(foreign.Statement(w.ID))
	holder.Feed.RestoreDenials([]trust.Denial{
		foreign,
		w.Deny(1, target(1)),
	})
	child.Link(holder, feed.Upstream)
	w.await("another signer's denial", time.Second, func() bool { return child.Feed.Blocklist().Blocks(target(1)) })
	w.Run(time.Minute)
	if err := holder.Feed.Deny(w.Deny(3, target(2))); err != nil {
		t.Fatal(err)
	}
	w.await("a later denial under that number", time.Second, func() bool { return child.Feed.Blocklist().Blocks(target(2)) })
}
