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
	holder.Feed.RestoreDenials([]*trust.OldDenial{
		trust.NewDenial(w.ID, 3, trust.GenerateKey(w.Entropy), target(0), 1),
		trust.NewDenial(w.ID, 1, w.Signers[1].Signing, target(1), 1),
	})
	child.Link(holder, feed.Upstream)
	w.await("another signer's denial", time.Second, func() bool { return child.Feed.Denials().Blocks(target(1)) })
	w.Run(time.Minute)
	if err := holder.Feed.Deny(trust.NewDenial(w.ID, 3, w.Signers[3].Signing, target(2), 1)); err != nil {
		t.Fatal(err)
	}
	w.await("a later denial under that number", time.Second, func() bool { return child.Feed.Denials().Blocks(target(2)) })
}

