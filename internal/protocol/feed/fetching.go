package feed

import "slices"

// Fetching reports whether blocks above the head are still arriving, however slowly.
func (pl *puller) Fetching() bool {
	return slices.ContainsFunc(pl.peers, func(p *peer) bool { return p.asked && p.Height > pl.State().Height() && pl.lives(p) })
}
