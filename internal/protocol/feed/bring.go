package feed

import "meshlock/internal/protocol/node"

// Bring pushes the few blocks that the other end of a link lacks, which saves it
// the round trip of a pull. It is for a peer that cannot go on without them.
func (f *Feed) Bring(link node.Link) {
	p, height := f.byLink[link], f.State().Height()
	if p == nil || p.height >= height || p.height+smallGap < height {
		return
	}
	if frame := f.pushFrame(p.height); frame != nil {
		p.height = height
		f.send(p, frame)
	}
}
