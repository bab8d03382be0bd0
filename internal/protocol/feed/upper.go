package feed

import "meshlock/internal/protocol/node"

// Upper reports whether a link is a standing one, and its other end is neither mobile nor a leaf.
func (f *Feed) Upper(link node.Link) bool {
	p := f.byLink[link]
	return p != nil && p.Standing() && !p.Roams && !f.pacer.IsLeaf(&p.Peer)
}
