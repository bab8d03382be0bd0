package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

const (
	// awaitStep is how long the replicas have to serve a block before machines
	// are asked too, and how long a depot has to begin serving a first roster.
	awaitStep = time.Second
	// rosterPatience is how long a depot then has to finish.
	rosterPatience = 5 * time.Second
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
	began  time.Duration
	// links keeps links to replicas open. It is nil while a first roster is left to the depot.
	links *client.Call
	timer node.Timer
}

// awaitReceipt also puts a receipt's block into the feed, so that a coordinator
// cannot keep an update that it has acknowledged from the fleet.
func (a *Agent) awaitReceipt(receipt client.Receipt) {
	_ = a.feed.Offer(receipt.Blocks) // fails if the machine is behind
	a.awaitHeight(receipt.Head.Height, receipt.Blocks)
}

func (a *Agent) awaitHeight(height uint64, blocks []trust.SealedBlock) {
	if a.await == nil {
		a.await = &await{began: a.env.Uptime()}
		a.await.timer = a.env.After(awaitStep, a.widenAwait)
	}
	a.await.height, a.await.blocks = height, blocks
	a.reviewAwait()
}

// askReplicas starts the feed on each link to a replica, and opens more of them in turn.
func (a *Agent) askReplicas() {
	if a.await.links != nil {
		return
	}
	a.await.links = a.client.KeepLinks()
	for _, link := range a.client.Links() {
		a.feed.Attach(link, feed.Visit)
	}
}

// widenAwait tries the sources that cost others more.
func (a *Agent) widenAwait() {
	waited := a.env.Uptime() - a.await.began
	a.await.timer = a.env.After(min(max(waited/2, awaitStep), lastAwaitStep), a.widenAwait)
	if !a.feed.Jumping() || waited >= rosterPatience {
		a.askReplicas()
		relay.Visit(a.env, a.feed, awaitVisits)
	}
}

// reviewAwait follows each verified head, and each new height to wait for.
func (a *Agent) reviewAwait() {
	w := a.await
	switch {
	case w == nil:
	case a.head.Height() >= w.height || a.self.gone:
		w.links.Cancel()
		w.timer.Stop()
		a.await = nil
	case len(w.blocks) > 0 && a.head.Height()+1 == w.blocks[0].Header.Height:
		a.env.Post(func() { _ = a.feed.Offer(w.blocks) }) // if it fails, the other sources remain
	case a.head.Height() > 0:
		a.askReplicas()
	}
}

// replicaLinks hears of the short links on which the client makes requests.
type replicaLinks struct{ *Agent }

func (a replicaLinks) Opened(link node.Link) {
	a.places.seenAs = link.Local().Addr().Unmap().WithZone("")
	if a.await != nil && a.await.links != nil {
		a.feed.Attach(link, feed.Visit)
	}
}

func (a replicaLinks) Received(link node.Link, message wire.Message) {
	if a.feed != nil {
		a.feed.Handle(link, message)
	}
}

func (a replicaLinks) Closed(link node.Link, cause error) { inbound(a).Closed(link, cause) }
