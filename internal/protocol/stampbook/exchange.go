package stampbook

import (
	"bytes"
	"maps"
	"slices"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// pageRows keeps the signatures of one page to a few milliseconds of the event loop.
const pageRows = 32

// Opened asks another server for the stamps that were made while the two had no link.
func (b *Book) Opened(link node.Link) { node.Send(link, &wire.GetStamps{From: b.reached}) }

// Answer serves another server's request.
func (b *Book) Answer(link node.Link, m *wire.GetStamps) {
	if stamps, next := b.Page(m.From, pageRows); len(stamps) > 0 {
		node.Send(link, &wire.Stamps{List: stamps, Page: &wire.StampPage{From: m.From, Next: next}})
	}
}

// Receive takes stamps from another server. It returns those that have just been made and are new to the book, for a replica to pass on.
func (b *Book) Receive(link node.Link, m *wire.Stamps) []stamp.Stamp {
	news := b.Add(m.List)
	switch {
	case m.Page == nil:
		return news
	case slices.ContainsFunc(m.List, b.tooEarly):
		b.postponed[link.Peer()] = request{link, m.Page.From}
	case m.Page.Next > m.Page.From:
		node.Send(link, &wire.GetStamps{From: m.Page.Next})
	}
	return nil
}

// A request is for a page that came before the blocks that it is about.
type request struct {
	link node.Link
	from uint64
}

// askAgain repeats the postponed requests, now that the head has moved.
func (b *Book) askAgain() {
	for _, peer := range slices.SortedFunc(maps.Keys(b.postponed), func(x, y trust.PublicKey) int { return bytes.Compare(x[:], y[:]) }) {
		node.Send(b.postponed[peer].link, &wire.GetStamps{From: b.postponed[peer].from})
	}
	clear(b.postponed)
}
