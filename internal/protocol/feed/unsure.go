package feed

import (
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A depot whose machines all start at once is full of answers that are as old as the asker's own.
// So a machine says whether it has heard from anyone since its start, and only then vouches to its depot.

// SetUnsure says whether this machine has yet to hear what it missed.
func (st *station) SetUnsure(unsure bool) {
	if unsure != st.unsure {
		st.unsure = unsure
		for _, p := range st.peers {
			if p.Introduced {
				st.tellUnsure(p)
			}
		}
	}
}

func (st *station) tellUnsure(p *peer) {
	if p.toldUnsure != st.unsure && !p.Chosen { // only a dialler counts answers
		p.toldUnsure = st.unsure
		st.send(p, wire.Encode(&wire.Unsure{Still: st.unsure}))
	}
}

// Sure reports whether a link's other end is no machine of this depot that has just started or woken too.
func (st *station) Sure(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && (!p.isUnsure || st.crosses(p))
}

// Echo has the other end of a link send an empty wire.Front, which waits for no turn. It reports false if the link owes another.
func (st *station) Echo(link node.Link) bool {
	p := st.byLink[link]
	if p == nil || !p.Marked || st.owesFront(p) {
		return false
	}
	st.send(p, wire.Encode(&wire.AskFront{After: st.Sight().Height()}))
	return true
}
