package feed

import (
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
)

// A mobile machine follows one relay and keeps others as spares. While it is idle its links rest: they carry
// denials and urgent waves at once, and anything else only when it asks. So its radio can sleep in between.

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
	f.pacer.Roams(&p.Peer, rests)
	f.pushAmong([]*peer{p}, func(*neighbour.Peer) bool { return true })
}

// Roams reports whether a link is one that a mobile machine keeps to this node.
func (st *station) Roams(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && p.Roams
}

// SetMobile says whether this machine is mobile, and whether its links rest.
func (f *Feed) SetMobile(mobile, rests bool) {
	f.mobile = mobile
	f.SetResting(rests)
}
