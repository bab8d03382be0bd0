package broadcast

import (
	"time"

	"meshlock/internal/protocol/neighbour"
)

// A relay has thousands of mobile machines. Sent at once, their copies of a denial would stand in its network's queue for a fifth of a second,
// ahead of calls and of the next denial. So they take turns, and each gets all that it is owed in one packet. A mobile machine follows
// one of its relays, and needs the others' copies only if that one is down. Those go last, and more slowly.
const (
	turnEvery = 5 * time.Millisecond
	// One turn serves followersInTurn links. It serves sparesInTurn more, or one link in spareTurns, so that a spare waits about half a second.
	followersInTurn, sparesInTurn, spareTurns = 128, 32, 150
)

// roamers are the links that wait for a turn. One is due while any do.
type roamers struct {
	followers, spares []*neighbour.Peer
	due               bool
}

func (b *Board) passInTurn(p *neighbour.Peer, frames denialFrames) {
	l, r := b.links.Of(p), &b.roamers
	switch l.inTurn = append(l.inTurn, frames); {
	case len(l.inTurn) > 1:
	case p.Follower != 0:
		r.followers = append(r.followers, p)
	default:
		r.spares = append(r.spares, p)
	}
	if !r.due {
		r.due = true
		b.table.Env.PostFirst(b.serveRoamers)
	}
}

func (b *Board) serveRoamers() {
	r := &b.roamers
	if r.due = len(r.followers)+len(r.spares) > 0; r.due {
		b.table.Env.After(turnEvery, b.serveRoamers)
		r.followers, r.spares = b.serve(r.followers, followersInTurn), b.serve(r.spares, max(sparesInTurn, len(b.table.Peers())/spareTurns))
	}
}

// serve returns the links that are left.
func (b *Board) serve(line []*neighbour.Peer, most int) []*neighbour.Peer {
	most = min(most, len(line))
	for _, p := range line[:most] {
		l := b.links.Of(p)
		send := p.Link.SendFirst
		if len(l.inTurn) > 1 && p.Link.Backlog() == 0 { // ordinary frames share one write
			send = p.Link.Send
		}
		for _, frames := range l.inTurn {
			b.passBy(send, p, frames)
		}
		l.inTurn = nil
	}
	clear(line[:most])
	return line[most:]
}
