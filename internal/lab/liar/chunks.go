package liar

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/wire"
)

// An offer is the object that a victim was last told of.
type offer struct {
	shelf fetch.Shelf
	// spoiled says that the object is a true one, whose pieces must be changed on their way out.
	spoiled bool
}

func (p *impostor) offer(c *client, object *fetch.Object, spoiled bool) {
	c.offered = offer{spoiled: spoiled}
	c.offered.shelf.Put(p.env.Uptime(), object)
	p.tell(c, object.Manifest)
}

// offerTrueBlocks answers a pull with a true manifest whose chunks will be false, if there are blocks that the victim lacks.
func (p *impostor) offerTrueBlocks(c *client, after uint64) {
	if blocks, _ := p.store.Blocks(after, 0); len(blocks) > 0 { // this store never fails
		p.offer(c, fetch.OfBlocks(blocks), true)
	} else {
		p.offerForgedBlock(c, p.store.at(after), 0)
	}
}

func (p *impostor) offerForgedBlock(c *client, parent *trust.State, turn int) {
	block, _ := p.forgeBlock(parent, turn)
	p.offer(c, fetch.OfBlocks([]trust.SealedBlock{block}), false)
}

// offerPages offers false pages for the true head that the victim was shown: under the true manifest, or under their own.
func (p *impostor) offerPages(c *client) {
	if c.shown == nil {
		return
	}
	table := c.shown.Roster
	object := fetch.OfRoster(p.forgeRoster(table, 0, table.Pages()))
	p.rosters++
	if p.rosters%2 == 1 {
		object.Manifest = fetch.OfRoster(table).Manifest
	}
	p.offer(c, object, false)
}

func (p *impostor) forgePiece(c *client, get *wire.Get) {
	answer := c.offered.shelf.Answer(p.env.Uptime(), get)
	if piece, is := answer.(*wire.Piece); is && c.offered.spoiled && len(piece.Bytes) > 0 {
		piece.Bytes = slices.Clone(piece.Bytes)
		piece.Bytes[len(piece.Bytes)-1] ^= 1
	}
	p.tell(c, answer)
}
