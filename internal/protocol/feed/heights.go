package feed

import (
	"slices"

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

// Sound asks a server's links for what follows its head. The function that it returns reports whether
// a node has been heard since, and shows no later head than Furthest.
func (f *Feed) Sound() (level func() bool) {
	asked := f.env.Uptime()
	for _, p := range f.peers {
		if p.Marked && !p.pinged {
			f.Ping(p.Link)
		}
	}
	return func() bool {
		return slices.ContainsFunc(f.peers, func(p *peer) bool {
			return p.Marked && p.Link.Silence() < f.env.Uptime()-asked && p.Height <= f.Furthest().Height()
		})
	}
}
