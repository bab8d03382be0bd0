package feed

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A mobile machine follows one relay and keeps others as spares. While it is idle its links rest: they carry
// denials and urgent waves at once, and anything else only when it asks. So its radio can sleep in between. Its spares always rest.

const (
	// An urgent wave finds resting machines at one height for each head since their pulses. A relay reads blocks for restingHeights of those.
	restingHeights = 64
	// heldBackBytes covers the routine blocks of one rest in a busy log.
	heldBackBytes = 128 << 10
)

// takesWhole reports whether a peer is mobile, and gets some blocks in one frame. It has no depot to share chunks with, and each would cost a request.
func (p *peer) takesWhole(blocks []trust.SealedBlock) bool {
	return p.Roams && sizeOfBlocks(blocks) <= heldBackBytes
}

// sendHeldBack answers a mobile machine's pull without a turn, if a pulse could have brought as much.
// When a relay fails, thousands ask their spares at once, and a turn lasts for a round trip.
func (sv *server) sendHeldBack(p *peer, m *wire.Pull) bool {
	if !p.Roams || m.Mode != wire.PullEither || !replays(m.After, sv.State().Height()) || p.Link.Backlog() >= maxFarBacklog {
		return false
	}
	blocks := sv.blocks(m.After)
	if len(blocks) == 0 || !p.takesWhole(blocks) {
		return false
	}
	sv.sendPulled(p, blocks)
	return true
}

// ServeMobile gives a mobile machine what has been held back from it, and says whether its link is to rest from now on.
func (f *Feed) ServeMobile(link node.Link, rests bool) {
	p := f.byLink[link]
	if p == nil {
		return
	}
	now := f.env.Uptime()
	if p.Resting && p.Follower != 0 && p.Height >= f.State().Height() && f.Age() <= now-p.pulsedAt {
		f.SendBeacon(&p.Peer)
	}
	p.pulsedAt = now
	f.unsettle(p)
	f.pacer.Roams(&p.Peer, rests)
	f.pushOne(&p.Peer)
}

// unsettle comes before a peer first counts as mobile, and when its link ends.
func (st *station) unsettle(p *peer) {
	if last := len(st.settled) - 1; !p.Roams {
		st.settled[slices.Index(st.settled, p)] = st.settled[last]
		st.settled = slices.Delete(st.settled, last, last+1)
	}
}

// Roams reports whether a link is one that a mobile machine keeps to this node.
func (st *station) Roams(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && p.Roams
}

// SetMobile says whether this machine is mobile, and whether its links rest.
func (f *Feed) SetMobile(mobile, rests bool) {
	f.mobile = mobile
	f.pacer.SetMobile(mobile, rests)
	f.SetResting(rests)
}
