package agent

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

// An await fetches the block that holds the machine's own update, which the relay tree would bring
// only with its next wave. It only finds links: the feed decides which of them to ask, and when.
type await struct {
	env    node.Env
	client *client.Client
	feed   *feed.Feed
	// seek has the search look for other sources while the machine waits.
	seek func(need relay.Need, waits func() bool)

	wanted uint64
	// blocks are a receipt's, which apply once the head has come up to them.
	blocks []trust.SealedBlock
	// hold keeps the link to the replica open.
	hold *client.Call
	// seeking is unset until the machine has a roster, which is left to its depot.
	seeking bool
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
	case !w.seeking:
		w.seeking = true
		w.feed.Waves().CatchUp()
		need := relay.OwnBlock
		if w.client.Crowded() {
			need = relay.OwnBlockInCrowd
		}
		w.seek(need, func() bool { return w.seeking })
		if link := w.client.Answerer(); link != nil && need == relay.OwnBlock {
			w.feed.Attach(link, feed.Visit)
		}
	case len(w.blocks) > 0 && height+1 == w.blocks[0].Header.Height:
		w.env.Post(func() { _ = w.feed.Offer(w.blocks) }) // if it fails, the other sources remain
	}
}

func (w *await) stop() {
	w.hold.Cancel()
	w.wanted, w.blocks, w.hold, w.seeking = 0, nil, nil, false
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

// CatchUp has the machine take each wave of blocks at once for a few seconds, without waiting for its turn.
func (a *Agent) CatchUp() {
	if a.feed != nil {
		a.feed.Waves().CatchUp()
	}
}
