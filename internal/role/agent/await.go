package agent

import (
	"cmp"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// awaitStep is how long one replica has to start serving before the others,
	// and machines, are asked too.
	awaitStep = time.Second
	// answerPatience is how long it then has to finish. A slow answer usually
	// means a full uplink, which more sources would only fill further.
	answerPatience = 5 * time.Second
	// lastAwaitStep is the longest pause between visits.
	lastAwaitStep = 30 * time.Second
	awaitVisits   = 2
)

// An await fetches the block that holds the machine's own update, which the
// relay tree would bring only with its next wave. It lasts until the head is there.
type await struct {
	height uint64
	// blocks are a receipt's, which apply once the head has come up to them.
	blocks []trust.SealedBlock

	// The rest is unset until the machine has a roster, which is left to its depot.
	began   time.Duration
	links   *client.Call
	first   node.Link // the replica that is asked alone
	widened bool      // the others are asked too
	timer   node.Timer
}

// awaitReceipt also puts a receipt's block into the feed, so that a coordinator
// cannot keep an update that it has acknowledged from the fleet.
func (a *Agent) awaitReceipt(receipt client.Receipt) {
	_ = a.feed.Offer(receipt.Blocks) // fails if the machine is behind
	a.awaitHeight(receipt.Head.Height, receipt.Blocks)
}

func (a *Agent) awaitHeight(height uint64, blocks []trust.SealedBlock) {
	if a.await == nil {
		a.await = new(await)
	}
	a.await.height, a.await.blocks = height, blocks
	a.reviewAwait()
}

// reviewAwait follows each verified head, and each new height to wait for.
func (a *Agent) reviewAwait() {
	w := a.await
	switch {
	case w == nil:
	case a.head.Height() >= w.height || a.self.gone:
		w.links.Cancel()
		stop(&w.timer)
		a.await = nil
	case a.head.Height() == 0:
	case w.timer == nil:
		a.askReplica()
	case len(w.blocks) > 0 && a.head.Height()+1 == w.blocks[0].Header.Height:
		a.env.Post(func() { _ = a.feed.Offer(w.blocks) }) // if it fails, the other sources remain
	}
}

func (a *Agent) askReplica() {
	w := a.await
	w.began, w.links, w.timer = a.env.Uptime(), a.client.KeepLinks().Patient(answerPatience), a.env.After(awaitStep, a.widenAwait)
	if link := a.client.Answerer(); link != nil {
		a.askFirst(link)
	}
}

func (a *Agent) askFirst(link node.Link) {
	if w := a.await; w != nil && w.links != nil && (w.first == nil || w.widened) {
		w.first = cmp.Or(w.first, link)
		a.feed.Attach(link, feed.Visit)
	}
}

func (a *Agent) widenAwait() {
	w := a.await
	waited := a.env.Uptime() - w.began
	w.timer = a.env.After(min(max(waited/2, awaitStep), lastAwaitStep), a.widenAwait)
	if _, _, answering := a.feed.Activity(w.first); answering && waited < answerPatience {
		return
	}
	if !w.widened {
		w.widened = true
		w.links.Everywhere()
	}
	for _, link := range a.client.Links() {
		a.feed.Attach(link, feed.Visit)
	}
	a.visitOthers(awaitVisits)
}

// replicaLinks hears of the short links on which the client makes requests.
type replicaLinks struct{ *Agent }

func (a replicaLinks) Opened(link node.Link) {
	a.places.seenAs = link.Local().Addr().Unmap().WithZone("")
	a.askFirst(link)
}

func (a replicaLinks) Received(link node.Link, message wire.Message) {
	if a.feed != nil {
		a.feed.Handle(link, message)
	}
}

func (a replicaLinks) Closed(link node.Link, cause error) { inbound(a).Closed(link, cause) }
