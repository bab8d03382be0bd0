package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Board returns the part that spreads denials.
func (st *station) Board() *broadcast.Board { return st.board }

// registry is nil on a machine, and while a server's directory is loading.
func (st *station) registry() *trust.Registry {
	if directory := st.directory(); directory != nil {
		return &directory.Registry
	}
	return nil
}

// ReviewDenials follows news of cancellations that came with no head, as when a server's directory is loaded.
func (f *Feed) ReviewDenials() {
	f.board.Advance(f.denialsSight())
	f.board.Settle()
}

// Deny takes a denial from this node's own role. One that is already known or settled is no error.
func (st *station) Deny(d trust.Denial) error { return st.board.Deny(d) }

// Disable presents a disablement secret. A server that has been shown a later head than its own refuses a secret which that head has replaced.
func (f *Feed) Disable(secret trust.Secret) error {
	d := &trust.Disablement{Secret: secret}
	if err := f.FurthestKnown().VerifyDenials(f.verifier, d); err != nil {
		return err
	}
	return f.Deny(d)
}

// WatchDenials calls news with each new denial, once it is on the links.
func (st *station) WatchDenials(news func(trust.Denial)) { st.board.WatchDenials(news) }

// RestoreDenials puts back denials that this node verified and stored earlier.
func (st *station) RestoreDenials(denials []trust.Denial) { st.board.RestoreDenials(denials) }

// Shared reports whether another node is known to hold each denial in force that this node's role has made, or started with.
func (st *station) Shared() bool { return st.board.Shared() }

// Even reports whether neither end of a contact has any more to get from the other. A contact that shows no
// summary is given up once it falls silent, since it may not take this machine for a member.
func (st *station) Even(link node.Link) bool {
	p := st.byLink[link]
	if p == nil || !p.Marked {
		return link.Silence() >= 2*fetch.Patience
	}
	return st.board.Even(&p.Peer)
}

// Greeted marks a link as a contact, which is Patient at both ends.
func (st *station) Greeted(link node.Link) {
	p := st.peer(link)
	p.Contact, p.Patient = true, true
	st.board.EvenOut(&p.Peer)
}

// Admitted notes that a contact has let the other end in. That holds until Hurry.
func (st *station) Admitted(link node.Link) {
	p := st.peer(link)
	p.admitted, p.Patient, p.hurried = true, p.Contact, false
	st.noteMet(p)
}

// forBoard implements broadcast.Feed.
type forBoard struct{ feed *Feed }

func (b forBoard) ShowSummary(p *neighbour.Peer) { b.feed.Compare(p.Link) }
func (b forBoard) Review()                       { b.feed.ReviewDenials() }
func (b forBoard) Hurry(link node.Link)          { b.feed.Hurry(link) }
func (b forBoard) Arrived(d trust.Denial)        { b.feed.denialArrived(d) }
func (b forBoard) Queued(link node.Link) bool    { return b.feed.Queued(link) }

func (b forBoard) Yields(p *neighbour.Peer) bool {
	return p.Attached() && b.feed.yields(b.feed.byLink[p.Link])
}

func (b forBoard) Announce(d trust.Denial, whole wire.Frame) wire.Frame {
	return b.feed.announce(d, whole)
}
