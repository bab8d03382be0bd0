package agent

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
)

var errUnsure = fmt.Errorf("%w: its disk may have lost a revocation, so it needs a new head, or word from a replica or a third machine", ErrNotReady)

// A machine that may have forgotten whom it shut out takes no peer's word for that peer. It lets one in once
// it has all that another knows. So the first machine to vouch lets in all others, and the second ends the doubt.
// So does the log's own word: a replica, or a head that was sealed after all that the machine has had.

// heard follows anything that may have made a link vouch.
func (a *Agent) heard(link node.Link) {
	if !a.kept.journal.Unsure() || !a.feed.Vouches(link) || link.Peer() == a.voucher {
		return
	}
	peer := link.Peer()
	_, member := access.Member(link)
	switch replica := a.head.Authority().Lists(peer) || slices.ContainsFunc(a.extraCoordinators(), func(c trust.Coordinator) bool { return c.Key == peer }); {
	case !replica && (!member || a.isDenied(peer)):
		return
	case replica || a.head.Height() > a.had || a.voucher != trust.PublicKey{}:
		a.kept.journal.Assure()
	default:
		a.voucher = peer
	}
	a.env.Post(a.reconsider)
}

func (a *Agent) isDenied(identity trust.PublicKey) bool {
	return slices.ContainsFunc(a.denials.All(), func(d *trust.Denial) bool {
		return slices.ContainsFunc(d.Targets, func(t trust.Target) bool { return t.Identity == identity }) && a.denials.Enforces(d.ID())
	})
}

// vouchedFor reports whether the other end of a link need wait no longer. If it must, more machines are asked.
func (a *Agent) vouchedFor(link node.Link) bool {
	if a.heard(link); !a.kept.journal.Unsure() || a.voucher != (trust.PublicKey{}) && a.voucher != link.Peer() {
		return true
	}
	a.lookAround()
	return false
}
