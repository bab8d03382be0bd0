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
	env         node.Env
	client      *client.Client
	feed        *feed.Feed
	visitOthers func(n int)

	wanted uint64
	// blocks are a receipt's, which apply once the head has come up to them.
	blocks []trust.SealedBlock

	// The rest is unset until the machine has a roster, which is left to its depot.
	began   time.Duration
	links   *client.Call
	first   node.Link // the replica that is asked alone
	widened bool      // the others are asked too
	timer   node.Timer
}

// receipt also puts a receipt's block into the feed, so that a coordinator
// cannot keep an update that it has acknowledged from the fleet.
func (w *await) receipt(receipt client.Receipt) {
	_ = w.feed.Offer(receipt.Blocks) // fails if the machine is behind
	w.height(receipt.Head.Height, receipt.Blocks)
}

func (w *await) height(wanted uint64, blocks []trust.SealedBlock) {
	w.wanted, w.blocks = wanted, blocks
	w.review()
}

// review follows each verified head, and each new height to wait for.
func (w *await) review() {
	switch height := w.feed.State().Height(); {
	case height >= w.wanted:
		w.stop()
	case height == 0:
	case w.timer == nil:
		w.began, w.links, w.timer = w.env.Uptime(), w.client.KeepLinks().Patient(answerPatience), w.env.After(awaitStep, w.widen)
		if link := w.client.Answerer(); link != nil {
			w.ask(link)
		}
	case len(w.blocks) > 0 && height+1 == w.blocks[0].Header.Height:
		w.env.Post(func() { _ = w.feed.Offer(w.blocks) }) // if it fails, the other sources remain
	}
}

func (w *await) stop() {
	w.links.Cancel()
	stop(&w.timer)
	w.wanted, w.blocks, w.links, w.first, w.widened = 0, nil, nil, nil, false
}

func (w *await) ask(link node.Link) {
	if w.links != nil && (w.first == nil || w.widened) {
		w.first = cmp.Or(w.first, link)
		w.feed.Attach(link, feed.Visit)
	}
}

func (w *await) widen() {
	waited := w.env.Uptime() - w.began
	w.timer = w.env.After(min(max(waited/2, awaitStep), lastAwaitStep), w.widen)
	if _, _, answering := w.feed.Activity(w.first); answering && waited < answerPatience {
		return
	}
	if !w.widened {
		w.widened = true
		w.links.Everywhere()
	}
	for _, link := range w.client.Links() {
		w.feed.Attach(link, feed.Visit)
	}
	w.visitOthers(awaitVisits)
}

// replicaLinks hears of the short links on which the client makes requests.
type replicaLinks struct{ *Agent }

func (a replicaLinks) Opened(link node.Link) {
	a.moving.seenAs = link.Local().Addr().Unmap().WithZone("")
	a.await.ask(link)
}

func (a replicaLinks) Received(link node.Link, message wire.Message) {
	if a.feed != nil {
		a.feed.Handle(link, message)
	}
}

func (a replicaLinks) Closed(link node.Link, cause error) { inbound(a).Closed(link, cause) }
