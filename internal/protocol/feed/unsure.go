package feed

import (
	"math"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Machines that start or wake together are full of answers that are as old as the asker's own.
// So a machine says whether it has heard from anyone since, and only then vouches. It says so
// with a summary or an echo, so that a stall costs nothing for the links that are idle.

// SetUnsure says whether this machine has yet to hear what it missed.
func (st *station) SetUnsure(unsure bool) {
	was := st.unsure
	if st.unsure = unsure; was && !unsure {
		for _, p := range st.peers {
			st.tellUnsure(p)
		}
	}
}

func (st *station) tellUnsure(p *peer) {
	if p.toldUnsure != st.unsure && !p.Chosen { // only a dialler counts answers
		p.toldUnsure = st.unsure
		st.send(p, wire.Encode(&wire.Unsure{Still: st.unsure}))
	}
}

// Sure reports whether a link's other end is no machine that has just started or woken too.
// Only a source sends its blocks unasked, so any other must also have nothing that this machine lacks.
func (st *station) Sure(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && !p.isUnsure && (p.Follow != 0 || st.Level(link))
}

// onlyEcho is the height after which an echo asks. A question that wants no page is otherwise for proof of a later head.
const onlyEcho = math.MaxUint64

// Echo has the other end of a link send an empty wire.Front, which waits for no turn. It reports false if the link owes another.
func (st *station) Echo(link node.Link) bool {
	p := st.byLink[link]
	if p == nil || !p.Marked || st.owesFront(p) {
		return false
	}
	st.send(p, wire.Encode(&wire.AskFront{After: onlyEcho}))
	return true
}
