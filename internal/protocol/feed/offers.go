package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// This file is the source's side of a download in chunks.

// packetBytes is about what one packet holds.
const packetBytes = 1200

// A lastOffer spares a crowd that asks for the same blocks or roster from hashing them again.
type lastOffer struct {
	// after is 0 for a roster.
	after  uint64
	head   trust.Hash
	object *fetch.Object
}

// offer shelves an object, and returns its manifest.
func (sv *server) offer(o *fetch.Object) wire.Frame {
	sv.shelf.Put(sv.env.Uptime(), o)
	if sv.shelfTimer == nil {
		sv.tidyShelf()
	}
	return wire.Encode(o.Manifest)
}

func (sv *server) tidyShelf() {
	sv.shelfTimer = nil
	if sv.shelf.Expire(sv.env.Uptime()) {
		sv.shelfTimer = sv.env.After(fetch.Limit, sv.tidyShelf)
	} else {
		sv.lastBlocks, sv.lastRoster = lastOffer{}, lastOffer{}
	}
}

// needsChunks reports whether some blocks are too large to cross an uplink whole.
func needsChunks(blocks []trust.SealedBlock) bool { return sizeOfBlocks(blocks) > wholeBytes }

func sizeOfBlocks(blocks []trust.SealedBlock) (size int) {
	const headerBytes = 110
	for i := range blocks {
		size += headerBytes + len(blocks[i].Body)
	}
	return size
}

func (sv *server) offerBlocks(blocks []trust.SealedBlock) wire.Frame {
	after, head := blocks[0].Header.Height-1, blocks[len(blocks)-1].Header.Hash()
	if last := &sv.lastBlocks; last.after != after || last.head != head {
		*last = lastOffer{after, head, fetch.OfBlocks(blocks)}
	}
	return sv.offer(sv.lastBlocks.object)
}

func (sv *server) offerRoster(state *trust.State) wire.Frame {
	if last := &sv.lastRoster; last.head != state.Head().Hash {
		*last = lastOffer{head: state.Head().Hash, object: fetch.OfRoster(state.Roster)}
	}
	return sv.offer(sv.lastRoster.object)
}

// onGet gathers the answers to a burst of requests, so that small pieces share packets. The pieces of a denial do not wait.
func (sv *server) onGet(p *peer, get *wire.Get) {
	if p.Link.Backlog() > maxUnread {
		sv.sendPieces(p)
		sv.send(p, wire.Encode(&wire.Piece{Tag: get.Tag}))
		return
	}
	now := sv.env.Uptime()
	p.servedUntil = now + fetch.Patience + p.Link.RoundTrip()
	answer := sv.shelf.Answer(now, get)
	if _, urgent := answer.(*wire.DenialPiece); urgent {
		sv.sendPieces(p)
		sv.send(p, wire.Encode(answer))
		return
	}
	first := p.pieces == nil
	p.pieces = append(p.pieces, wire.Encode(answer)...)
	if len(p.pieces) >= packetBytes {
		sv.sendPieces(p)
	} else if first {
		sv.env.Post(func() { sv.sendPieces(p) })
	}
}

func (sv *server) sendPieces(p *peer) {
	if p.pieces != nil && p.Attached() {
		sv.send(p, p.pieces)
	}
	p.pieces = nil
}
