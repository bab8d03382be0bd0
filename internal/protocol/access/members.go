package access

import "meshlock/internal/protocol/node"

// Members yields each open link whose other end has proved to be a machine of the roster, with its slot.
func (g *Guard) Members(yield func(node.Link, uint32) bool) {
	for i := 0; i < len(g.links); i++ { // a link may close meanwhile
		if l := g.links[i]; l.isMember() && !yield(l, l.standing.slot) {
			return
		}
	}
}

// isMember is false of a link that is only being dialled, though that may name a member's key.
func (l *link) isMember() bool { return l.opened && l.standing.machine }
