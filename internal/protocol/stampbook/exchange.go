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

// A fetch follows the answers to the request with which a link began.
type fetch struct {
	link node.Link
	// next is where the awaited page begins.
	next uint64
	// level says that the last page has come, so new stamps on the link leave no hole.
	level bool
}

// Opened asks another server for the stamps that were made while the two had no link.
func (b *Book) Opened(link node.Link) {
	b.fetches[link.Peer()] = &fetch{link: link, next: b.reached}
	node.Send(link, &wire.GetStamps{From: b.reached})
}

// Answer serves another server's request.
func (b *Book) Answer(link node.Link, m *wire.GetStamps) {
	stamps, next := b.Page(m.From, pageRows)
	node.Send(link, &wire.Stamps{List: stamps, Page: &wire.StampPage{From: m.From, Next: next}})
}

// Receive takes stamps from another server. It returns those that have just been made and are new to the book, for a replica to pass on.
func (b *Book) Receive(link node.Link, m *wire.Stamps) []stamp.Stamp {
	news := b.Add(m.List)
	early := slices.ContainsFunc(m.List, b.tooEarly)
	if f := b.fetches[link.Peer()]; f != nil && f.link == link {
		b.follow(f, m, early)
	}
	switch {
	case m.Page == nil:
		return news
	case early:
		b.postponed[link.Peer()] = request{link, m.Page.From}
	case m.Page.Next > m.Page.From:
		node.Send(link, &wire.GetStamps{From: m.Page.Next})
	}
	return nil
}

// follow raises reached by stamps that leave no hole. Early says that the book could not take them all.
func (b *Book) follow(f *fetch, m *wire.Stamps, early bool) {
	awaited := !f.level && m.Page != nil && m.Page.From == f.next
	switch live := f.level && m.Page == nil; {
	case early && live:
		f.level, b.postponed[f.link.Peer()] = false, request{f.link, f.next}
		return
	case early, !awaited && !live:
		return
	case awaited && m.Page.Next > 0:
		f.next = m.Page.Next
	default:
		f.level = true
		for _, s := range m.List {
			f.next = max(f.next, s.Head.Height)
		}
	}
	b.reached = max(b.reached, min(f.next, b.ledger.State().Height()))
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
