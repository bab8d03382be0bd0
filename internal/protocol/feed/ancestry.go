package feed

import (
	"slices"

	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// A server can look a lower head up in its log. A higher head of the same run may be the log's own future, or that of a branch
// which signers sealed before they were restored with their memory. The headers below that head tell which.

// A headLog is a Store that knows its earlier heads.
type headLog interface {
	HeadAt(height uint64) (trust.Head, error)
}

// ownHead returns this node's head at a height, if it has that block. A machine has only the last few.
func (st *station) ownHead(height uint64) (_ trust.Head, known bool) {
	own := st.State()
	if log, ok := st.store.(headLog); ok {
		head, err := log.HeadAt(height)
		return head, err == nil
	} else if height >= own.Height() {
		return own.Head(), height == own.Height()
	} else if blocks := st.blocks(height); len(blocks) > 0 {
		return trust.Head{Height: height, Hash: blocks[0].Header.Parent}, true
	}
	return trust.Head{}, false
}

// Standing says what this node's own blocks and checkpoints show of a head.
func (r *rivals) Standing(trail *trust.Trail) supersede.Standing {
	head := trail.Head()
	switch own, known := r.ownHead(head.Height); {
	case known && own != head, !known && (r.ancestryOf(head) != nil || !r.State().Precedes(trail) && !trail.Precedes(&r.State().Trail)):
		return supersede.Disowned
	case known && r.State().Summary.Recovered() <= head.Height: // nothing joins the blocks before a gap to those after it
		return supersede.Ancestor
	}
	return supersede.Unknown
}

// ancestryOf returns the headers that lead to a head from a block which this server's log lacks, or nil.
func (r *rivals) ancestryOf(head trust.Head) []trust.Header {
	for _, headers := range r.disowned {
		if at := head.Height - headers[0].Height; at < uint64(len(headers)) && headers[at].Hash() == head.Hash {
			return headers[:at+1]
		}
	}
	return nil
}

// disowns asks a peer, unless that is nil, about a head that is not yet known to be on another branch.
func (r *rivals) disowns(from *neighbour.Peer, trail *trust.Trail) bool {
	disowned := r.Standing(trail) == supersede.Disowned && !r.State().SupersededBy(trail)
	if !disowned && from != nil {
		r.askAncestry(r.byLink[from.Link], trail)
	}
	return disowned
}

// askAncestry follows a verified head above a server's own, whose runs do not show it to be a rival.
func (r *rivals) askAncestry(p *peer, trail *trust.Trail) {
	if own := r.State(); own.Authority().HasTickets() && trail.Height() > own.Height() && own.Precedes(trail) {
		p.questioned = trail
		r.send(p, wire.Encode(&wire.AskAncestry{Head: trail.Head(), After: own.Height()}))
	}
}

func (r *rivals) onAskAncestry(p *peer, m *wire.AskAncestry) {
	if !r.inAuthority(p) || p.Link.Backlog() > maxUnread || m.After >= m.Head.Height || m.Head.Height-m.After > wire.MaxAncestry {
		return
	}
	headers := r.ancestryOf(m.Head)
	if headers == nil && !r.isServer() {
		headers = r.ownHeaders(m.After, m.Head.Height)
	}
	if headers != nil {
		r.send(p, wire.Encode(&wire.Ancestry{Headers: headers}))
	}
}

// ownHeaders returns those of the blocks above one height and up to another, or nil if the node lacks any.
func (st *station) ownHeaders(after, last uint64) (headers []trust.Header) {
	for next := after; next < last; next = after + uint64(len(headers)) {
		blocks := st.blocks(next)
		if len(blocks) == 0 {
			return nil
		}
		for i := range blocks {
			headers = append(headers, blocks[i].Header)
		}
	}
	return headers[:last-after]
}

func (r *rivals) onAncestry(p *peer, m *wire.Ancestry) {
	trail := p.questioned
	if p.questioned = nil; trail == nil || !leadTo(m.Headers, trail.Head()) {
		return
	}
	headers := m.Headers[min(uint64(len(m.Headers)-1), r.State().Height()-min(r.State().Height(), m.Headers[0].Height-1)):]
	if own, known := r.ownHead(headers[0].Height - 1); !known || own.Hash == headers[0].Parent {
		return
	}
	if r.ancestryOf(trail.Head()) == nil {
		r.disowned = append(r.disowned[max(0, len(r.disowned)+1-maxRivals):], slices.Clone(headers))
	}
	r.forget()
	r.fetch(p, *trail)
}

// leadTo reports whether headers are a hash chain that ends in a head.
func leadTo(headers []trust.Header, head trust.Head) bool {
	for _, header := range slices.Backward(headers) {
		if header.Height == 0 || header.Head() != head {
			return false
		}
		head = trust.Head{Height: header.Height - 1, Hash: header.Parent}
	}
	return len(headers) > 0
}
