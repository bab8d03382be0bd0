package feed

import "meshlock/internal/protocol/node"

// HeightOf returns the height that the other end of a link has claimed, or 0.
func (f *Feed) HeightOf(link node.Link) uint64 {
	if p := f.byLink[link]; p != nil {
		return p.Height
	}
	return 0
}
