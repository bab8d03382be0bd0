package replica

import (
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
)

// Stamps returns the replica's store of the signers' stamps, to read.
func (r *Replica) Stamps() *stampbook.Book { return r.stamps }

// beginStamps starts the exchange once a link is known to be a server's. A server that is being added has asked before then.
func (r *Replica) beginStamps(c *conn) {
	r.stamps.Opened(c.link)
	if c.wantsStamps != nil {
		r.stamps.Answer(c.link, c.wantsStamps)
	}
}

// handleStamps keeps another server's stamps or answers its request for some. Signers have no open ports, so it passes new stamps on to them.
func (r *Replica) handleStamps(from *conn, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.GetStamps:
		r.stamps.Answer(from.link, m)
	case *wire.Stamps:
		if news := r.stamps.Receive(from.link, m); len(news) > 0 {
			r.links.sendToSigners(&wire.Stamps{List: news}, func(to *conn) bool { return to.key != from.key })
		}
	default:
		return false
	}
	return true
}
