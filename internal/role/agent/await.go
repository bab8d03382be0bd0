package agent

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/overlay"
	"meshlock/internal/protocol/wire"
)

// An await fetches the block that holds the machine's own update, which the relay tree would bring
// only with its next wave. It only finds links: the feed decides which of them to ask, and when.
type await struct {
	env    node.Env
	client *client.Client
	feed   *feed.Feed
	// seek has the search look for other sources while the machine waits.
	seek func(need overlay.Need, waits func() bool)

	wanted uint64
	// blocks are a receipt's, which apply once the head has come up to them.
	blocks []trust.SealedBlock
	// hold keeps the link to the replica open.
	hold *client.Call
	// seeking is unset until the machine has a roster, which is left to its depot.
	seeking bool
	// pagesFrom is the link to a replica from which a newcomer takes pages, and no roster.
	pagesFrom node.Link
}

// receipt also puts a receipt's block into the feed, so that a coordinator
// cannot keep an update that it has acknowledged from the fleet.
func (w *await) receipt(receipt client.Receipt) {
	_ = w.feed.Offer(receipt.Blocks) // fails if the machine is behind
	w.height(receipt.Head.Height, receipt.Blocks)
}

func (w *await) height(wanted uint64, blocks []trust.SealedBlock) {
	w.wanted, w.blocks = wanted, blocks
	if w.hold == nil {
		w.hold = w.client.Hold()
	}
	w.review()
}

// admission is height for a newcomer. Its depot serves it only once that has the same block, and may be behind or mostly off.
// So after a while it also asks the replica that admitted it, for the few pages that its traffic needs.
func (w *await) admission(wanted uint64, slot uint32) {
	w.height(wanted, nil)
	w.env.After(contactLinger, func() {
		link := w.client.Answerer()
		if link != nil && link != w.pagesFrom && w.feed.State().Height() == 0 && w.feed.Sight().Height() < wanted && !w.client.Crowded() {
			w.pagesFrom = link
			w.feed.Attach(link, feed.Visit)
			w.feed.AskProof(link, slot) // a replica offers no pages of a small roster unasked
		}
	})
}

// ignores reports whether a message would make that replica a source of the roster.
func (w *await) ignores(link node.Link, message wire.Message) bool {
	_, offersHead := message.(*wire.Have)
	return offersHead && link == w.pagesFrom && w.feed.State().Height() == 0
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
		need := overlay.OwnBlock
		if w.client.Crowded() {
			need = overlay.OwnBlockInCrowd
		}
		w.seek(need, func() bool { return w.seeking })
		if link := w.client.Answerer(); link != nil && need == overlay.OwnBlock {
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
	if sources, named := message.(*wire.Sources); named && a.overlay != nil {
		a.overlay.Direct(sources)
		if len(sources.Addresses) > 0 && a.client.Crowded() {
			a.feed.LeaveToDepot()
		}
	} else if ended, is := message.(*wire.Ended); is {
		a.joining.ended(ended)
	} else if a.feed != nil && !a.await.ignores(link, message) {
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
