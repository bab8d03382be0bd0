package wave

import "meshlock/internal/protocol/neighbour"

// Roams takes a mobile machine's word on whether its link is to rest.
func (w *Pacer) Roams(p *neighbour.Peer, rests bool) {
	p.Roams, p.Resting, *w.rested.Of(p) = true, rests, w.entryOf(p)
}

// SetMobile says whether this machine is mobile, and whether its links rest. While they do not, it is a leaf of its relay.
func (w *Pacer) SetMobile(mobile, rests bool) {
	w.mobile, w.resting = mobile, rests
	w.Review()
}

// rests reports whether a routine wave passes a peer by. It gets one that changes its own entry, since nobody serves
// a machine after the block that ends it. Nor may it fall so far behind that it would have to skip blocks.
// A mobile machine's spare rests even while the machine is awake, since a relay has thousands.
func (w *Pacer) rests(p *neighbour.Peer) bool {
	if p.Roams && p.Follower == 0 {
		return true
	}
	return p.Resting && p.Height+4*blocksPerWave > w.released.Height && *w.rested.Of(p) == w.entryOf(p)
}

// isOwnSpare reports whether a peer is a mobile machine's spare relay. That hears of its head with each pulse, and with no wave.
func (w *Pacer) isOwnSpare(p *neighbour.Peer) bool {
	return w.mobile && p.Spare && p.Chosen && p.Follow == 0
}
