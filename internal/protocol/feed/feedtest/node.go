// Package feedtest runs bare feeds in a simulated world.
package feedtest

import (
	"net/netip"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A Store keeps a head and the blocks since its last jump, across restarts.
type Store struct {
	Head *trust.State
	// Err, if set, fails every write.
	Err error
	// Pin is the lowest head that it takes.
	Pin     uint64
	Jumps   int
	blocks  []trust.SealedBlock
	denials []trust.Denial
}

// State implements feed.Store.
func (s *Store) State() *trust.State { return s.Head }

// Blocks implements feed.Store.
func (s *Store) Blocks(after uint64, maxBytes int) ([]trust.SealedBlock, error) {
	behind := s.Head.Height() - after
	if behind > uint64(len(s.blocks)) {
		return nil, nil
	}
	return Batch(s.blocks[len(s.blocks)-int(behind):], maxBytes), nil
}

// Batch cuts blocks off at the first seal beyond maxBytes, as a real store does.
func Batch(blocks []trust.SealedBlock, maxBytes int) []trust.SealedBlock {
	for i := range blocks {
		if maxBytes -= len(codec.Encode(&blocks[i])); maxBytes <= 0 && !blocks[i].Seal.Empty() {
			return blocks[:i+1]
		}
	}
	return blocks
}

// Append implements feed.Store.
func (s *Store) Append(next *trust.State, applied []trust.Applied) error {
	if next.Height() < s.Pin {
		return feed.ErrOffPin
	}
	if s.Err == nil {
		s.Head, s.blocks = next, append(s.blocks, trust.SealedBlocks(applied)...)
	}
	return s.Err
}

// Jump implements feed.Jumper.
func (s *Store) Jump(next *trust.State) error {
	if s.Err == nil {
		s.Head, s.blocks, s.Jumps = next, nil, s.Jumps+1
	}
	return s.Err
}

// Denials implements feed.Store.
func (s *Store) Denials() []trust.Denial { return s.denials }

// KeepDenials implements feed.Store.
func (s *Store) KeepDenials(news trust.Denial, forgotten []trust.Hash) error {
	if s.Err != nil {
		return s.Err
	}
	for _, id := range forgotten {
		s.denials = slices.DeleteFunc(s.denials, func(d trust.Denial) bool { return d.ID() == id })
	}
	if news != nil {
		s.denials = append(s.denials, news)
	}
	return nil
}

// A Node serves the feed to whoever dials it.
type Node struct {
	*sim.Node
	Store Store
	Feed  *feed.Feed
	// Verified is the highest head that it would enforce.
	Verified uint64
	// WholeLog hides the store's Jump from the next start on.
	WholeLog bool
}

// Add starts a node at a head. Started, if set, runs at each of its starts.
func Add(w *sim.World, address netip.AddrPort, key trust.PublicKey, head *trust.State, started func(*Node, node.Env)) *Node {
	n := &Node{Store: Store{Head: head}}
	n.Node = w.Add(address.String(), address, key, func(env node.Env) error {
		var store feed.Store = &n.Store
		if n.WholeLog {
			store = struct{ feed.Store }{store}
		}
		n.Feed = feed.New(env, new(trust.Verifier), store, feed.Config{
			Verified: func(next *trust.State, _ []trust.Applied) { n.Verified = next.Height() },
		})
		env.Accept(n)
		if started != nil {
			started(n, env)
		}
		return nil
	})
	return n
}

// Height returns the head's height.
func (n *Node) Height() uint64 { return n.Store.Head.Height() }

// Link dials another node and starts the feed.
func (n *Node) Link(to *Node, role feed.Role) {
	n.Feed.Attach(n.Env().Dial(to.Address().String(), trust.PublicKey{}, n), role)
}

// Opened implements node.Handler.
func (*Node) Opened(node.Link) {}

// Received implements node.Handler.
func (n *Node) Received(link node.Link, message wire.Message) { n.Feed.Handle(link, message) }

// Closed implements node.Handler.
func (n *Node) Closed(link node.Link, _ error) { n.Feed.Detach(link) }
