package fetch

import (
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/wire"
)

// maxShelved bounds the bytes that a source keeps for those who may ask for them.
const maxShelved = 32 << 20

// A Shelf holds the objects that a node has lately offered. It keeps nothing for each asker, so a crowd costs no more memory than one.
type Shelf struct {
	// items are in the order of their last use.
	items  []shelved
	weight int
}

type shelved struct {
	*Object
	name   wire.ObjectName
	usedAt time.Duration
}

// Put keeps an object until nobody has asked for it for keepFor, or the shelf overflows.
func (s *Shelf) Put(now time.Duration, o *Object) {
	name := o.Manifest.Name()
	if s.use(now, name) == nil {
		s.items, s.weight = append(s.items, shelved{o, name, now}), s.weight+o.weight
		s.Expire(now)
	}
}

// Expire drops what is no longer to be kept, and reports whether anything is left.
func (s *Shelf) Expire(now time.Duration) bool {
	for len(s.items) > 0 && (now-s.items[0].usedAt >= keepFor || s.weight > maxShelved) {
		s.weight -= s.items[0].weight
		s.items = slices.Delete(s.items, 0, 1)
	}
	return len(s.items) > 0
}

func (s *Shelf) use(now time.Duration, name wire.ObjectName) *Object {
	for i, item := range slices.Backward(s.items) {
		if item.name == name {
			item.usedAt = now
			s.items = append(slices.Delete(s.items, i, i+1), item)
			return item.Object
		}
	}
	return nil
}

// Answer returns the answer to any request.
func (s *Shelf) Answer(now time.Duration, get *wire.Get) wire.Message {
	piece, o := wire.Piece{Tag: get.Tag}, s.use(now, get.Object)
	if o == nil || uint64(get.Chunk) >= uint64(len(o.Manifest.Chunks)) {
		return &piece
	}
	chunk := o.chunk(get.Chunk)
	if o.Manifest.Class == wire.ClassPages && len(get.Sums) == roster.PageSumsBytes {
		piece.Bytes = roster.PatchFor(chunk, (*[roster.PageSumsBytes]byte)(get.Sums))
		return &piece
	}
	rest := chunk[min(get.Offset, uint32(len(chunk))):]
	piece.Bytes = rest[:min(get.Length, uint32(len(rest)), wire.MaxPiece)]
	if o.Manifest.Class == wire.ClassDenial {
		return &wire.DenialPiece{Piece: piece}
	}
	return &piece
}
