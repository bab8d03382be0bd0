package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// HeightOf returns the height that the other end of a link has claimed, or 0.
func (f *Feed) HeightOf(link node.Link) uint64 {
	if p := f.byLink[link]; p != nil {
		return p.Height
	}
	return 0
}

// FurthestKnown is the highest head that a server knows to be sealed, with or without its roster.
func (f *Feed) FurthestKnown() *trust.Trail {
	furthest := &f.Furthest().Trail
	if shown := f.Shown(); shown != nil && shown.Height() > furthest.Height() {
		return &shown.Trail
	}
	return furthest
}
