package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// The replica that answered has awaitStep to bring the block. Then others are tried, less and less often.
const awaitStep, lastAwaitStep = time.Second, 30 * time.Second

// An await fetches the block that holds the machine's own update, which the relay tree would bring
// only with its next wave. It only finds links: the feed decides which of them to ask, and when.
type await struct {
	env       node.Env
	client    *client.Client
	feed      *feed.Feed
	tryOthers func()

	wanted uint64
	// blocks are a receipt's, which apply once the head has come up to them.
	blocks []trust.SealedBlock
	// hold keeps the link to the replica open.
	hold *client.Call
	// timer is unset until the machine has a roster, which is left to its depot.
	timer node.Timer
}

// receipt also puts a receipt's block into the feed, so that a coordinator
// cannot keep an update that it has acknowledged from the fleet.
func (w *await) receipt(receipt client.Receipt) {
	_ = w.feed.Offer(receipt.Blocks) // fails if the machine is behind
	w.height(receipt.Head.Height, receipt.Blocks)
}

func (w *await) height(wanted uint64, blocks []trust.SealedBlock) {
	if w.wanted, w.blocks = wanted, blocks; w.hold == nil {
		w.hold = w.client.Hold()
	}
	w.review()
}

// review follows each verified head, and each new height to wait for.
func (w *await) review() {
	switch height := w.feed.State().Height(); {
	case height >= w.wanted:
		w.stop()
	case height == 0:
	case w.timer == nil && w.client.Crowded():
		w.widenAfter(crowdedDelay) // the next wave costs the uplink nothing more
	case w.timer == nil:
		w.widenAfter(awaitStep)
		if link := w.client.Answerer(); link != nil {
			w.feed.Attach(link, feed.Visit)
		}
	case len(w.blocks) > 0 && height+1 == w.blocks[0].Header.Height:
		w.env.Post(func() { _ = w.feed.Offer(w.blocks) }) // if it fails, the other sources remain
	}
}

func (w *await) stop() {
	w.hold.Cancel()
	stop(&w.timer)
	w.wanted, w.blocks, w.hold = 0, nil, nil
}

func (w *await) widenAfter(step time.Duration) {
	w.timer = w.env.After(step, func() {
		if w.widenAfter(min(step*3/2, lastAwaitStep)); !w.feed.Supplied() {
			w.tryOthers()
		}
	})
}

// replicaLinks hears of the short links on which the client makes requests.
type replicaLinks struct{ *Agent }

func (a replicaLinks) Opened(link node.Link) {
	a.moving.seenAs = link.Local().Addr().Unmap().WithZone("")
}

func (a replicaLinks) Received(link node.Link, message wire.Message) {
	if sources, named := message.(*wire.Sources); named && a.relay != nil {
		if a.relay.Direct(sources); len(sources.Addresses) > 0 && a.client.Crowded() {
			a.feed.LeaveToDepot()
		}
	} else if ended, is := message.(*wire.Ended); is {
		a.joining.ended(ended)
	} else if a.feed != nil {
		a.feed.Handle(link, message)
	}
}

func (a replicaLinks) Closed(link node.Link, cause error) { inbound(a).Closed(link, cause) }
