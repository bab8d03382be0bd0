// Package neighbour lists a node's links, with the few facts about each that every part of the sync protocol needs.
//
// Package feed owns the Table. It adds and removes peers, and records what each link is for and what its other
// end has said. The packages that forward denials, push blocks and watch for forks read those facts, and keep
// whatever else they know about a link in a PerLink of their own.
//
// A link is one of three kinds. A standing link is part of the overlay: it is in the tree, or is a spare that
// stands by for the tree. A contact joins two machines that want to exchange traffic. Any other link is a visit.
package neighbour

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A Peer is the other end of one link.
type Peer struct {
	Link node.Link

	// Follow is not 0 if this node has asked the peer to push blocks, and Follower if the peer has asked this node.
	// Each is the number of seconds between two signs of life.
	Follow, Follower uint8
	// Spare marks both ends of a link that stands by for the tree. Lazy marks a spare whose other end has this node as its parent's twin.
	Spare, Lazy bool
	// Contact marks a link that was opened for traffic.
	Contact bool
	// Patient marks a link that leaves new denials and blocks to the standing links.
	Patient bool
	// Roams marks a link that a mobile machine keeps. While it is Resting, it gets routine blocks and beacons only when it asks.
	Roams, Resting bool
	// Chosen marks a link that this node attached, as opposed to one on which somebody called it.
	Chosen bool

	// Introduced and Marked say that a sync summary has been sent, and received.
	Introduced, Marked bool
	// Height is the highest whole head that the peer has claimed or has been sent.
	Height uint64
	// Ahead is the height of its newest checkpoint, if it has told of one.
	Ahead uint64
	// Sent is the uptime of the last Table.Send.
	Sent time.Duration

	index    int
	attached bool
}

// InTree reports whether blocks are pushed on the link, in either direction.
func (p *Peer) InTree() bool { return p.Follow != 0 || p.Follower != 0 }

// Standing reports whether the link is part of the overlay.
func (p *Peer) Standing() bool { return p.Spare || p.InTree() }

// Claim is the highest head of which the peer says that it has any page.
func (p *Peer) Claim() uint64 { return max(p.Height, p.Ahead) }

// Attached reports whether the peer is still in its Table.
func (p *Peer) Attached() bool { return p.attached }

// Heads gives what the node itself has verified.
type Heads interface {
	// State is the newest head whose roster is whole.
	State() *trust.State
	// Sight is the State together with the evidence of any newer head.
	Sight() *trust.Sight
}

// A Table is a node's view of itself and its peers.
type Table struct {
	Heads
	Env      node.Env
	Verifier *trust.Verifier
	// Server says that the node is a replica or a signer.
	Server bool
	// CrowdedUntil is an uptime. Until then, a parent counts as short of processor time. Package wave sets it.
	CrowdedUntil time.Duration

	peers []*Peer
	twins [2]node.Link
}

// Add lists a peer last.
func (t *Table) Add(p *Peer) {
	p.index, p.attached = len(t.peers), true
	t.peers = append(t.peers, p)
}

// Remove puts the last peer in the place of p, and returns that place.
func (t *Table) Remove(p *Peer) int {
	last := len(t.peers) - 1
	t.peers[p.index] = t.peers[last]
	t.peers[p.index].index = p.index
	t.peers = slices.Delete(t.peers, last, last+1)
	p.attached = false
	return p.index
}

// Peers returns every peer. The caller must not change the slice.
func (t *Table) Peers() []*Peer { return t.peers }

// Send queues a frame, which also counts as a sign of life.
func (t *Table) Send(p *Peer, frame wire.Frame) {
	p.Sent = t.Env.Uptime()
	p.Link.Send(frame)
}

// InAuthority reports whether a peer is a current signer or replica.
func (t *Table) InAuthority(p *Peer) bool { return t.Sight().Authority().Lists(p.Link.Peer()) }

// SetTwins names two links that lead up to nodes with different sources. What comes down one is not sent up the other.
func (t *Table) SetTwins(links [2]node.Link) { t.twins = links }

// IsTwin reports whether a peer is on one of those links.
func (t *Table) IsTwin(p *Peer) bool { return slices.Contains(t.twins[:], p.Link) }

// TwinOf returns the peer on the other of those links, or nil. It takes nil too.
func (t *Table) TwinOf(p *Peer) *Peer {
	if p == nil || !t.IsTwin(p) {
		return nil
	}
	other := t.twins[1-slices.Index(t.twins[:], p.Link)]
	for _, twin := range t.peers {
		if twin.Link == other {
			return twin
		}
	}
	return nil
}

// PerLink holds one package's own state for each peer. Its zero value is ready to use.
type PerLink[T any] struct{ states map[*Peer]*T }

// Of returns a peer's state, which starts as the zero value. Nothing is kept for a peer that has been removed.
func (l *PerLink[T]) Of(p *Peer) *T {
	if state := l.states[p]; state != nil {
		return state
	}
	state := new(T)
	if p.attached {
		if l.states == nil {
			l.states = map[*Peer]*T{}
		}
		l.states[p] = state
	}
	return state
}

// Forget drops a peer's state.
func (l *PerLink[T]) Forget(p *Peer) { delete(l.states, p) }
