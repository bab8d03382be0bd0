package signer

import (
	"slices"

	"meshlock/internal/core/trust"
)

// advanced follows a new verified head. The order matters where a comment says so.
func (s *Signer) advanced(next *trust.State, applied []trust.Applied) {
	if len(applied) > 0 {
		s.clock.NoteBlock(next.Header.Time, len(applied) == 1 && s.sealer.Ready())
	}
	// The signer may become ready in this turn and number its updates. Those that these blocks hold must be out by then.
	sealed := s.outbox.TakeSealed(applied)
	// Both read the proposals that these blocks have settled, so they come before anything that takes those off the shelf.
	s.reasons.Advanced(applied)
	s.revoker.Advanced(applied)
	s.sealer.Advanced(next, applied)
	s.followReplicas()
	if slices.ContainsFunc(applied, func(b trust.Applied) bool { return b.Recovery != nil }) {
		// A recovery ends every token and permit. Those who wait for one ask again.
		s.outbox.Drop(trust.SequenceVouch, func(*trust.Update) bool { return true }, ErrBusy)
	}
	s.outbox.Settle(sealed)
	s.approver.Settle()
	s.returns.Review()
	s.sweeper.Advanced()
	s.watch.Advanced(applied)
	s.book.Advanced(applied)
	s.bulletins.Advanced()
	s.desk.FlushSoon()
	s.sealer.AnswerConfirmed() // last, since its callers go on to read the other parts
	s.env.Post(s.followRecovery)
	s.env.Post(s.shares.makeRoom)
}

// denied follows a new denial, or with nil some that were put back. Nothing here comes before its way onto the links.
func (s *Signer) denied(d trust.Denial) {
	if _, isRemoval := d.(*trust.Removal); isRemoval {
		s.env.Post(func() {
			s.revoker.Advanced(nil)
			s.returns.Review()
		})
	}
}

// outrunBy follows the proof of a higher head, which may name other replicas or relays.
func (s *Signer) outrunBy() {
	s.sealer.Outrun(s.feed.Shown().Height())
	s.env.Post(func() {
		s.revoker.Advanced(nil)
		s.followReplicas()
	})
}

// caughtUp starts the work that must not be done from an old head.
func (s *Signer) caughtUp() {
	s.env.Log().Info("caught up and voting", "height", s.state().Height())
	s.health.Tell()
	if !s.clock.Known() {
		s.clock.Ask(s.client.Links()...)
	}
	s.followReplicas()
	s.outbox.Renumber()
	s.book.CaughtUp()
	s.desk.FlushSoon()
	s.env.Post(func() { // the last blocks that it replayed are yet to be followed
		s.reasons.Review()
		s.shares.makeRoom()
		s.revoker.Advanced(nil)
		s.approver.Settle()
		s.returns.Review()
		s.mail.Broadcast(s.holdings())
	})
}

// followRecovery comes after each new head and each new order.
func (s *Signer) followRecovery() {
	s.courier.Follow(s.bridge.Order())
	if order := s.approver.Backed(); order != nil {
		s.sealer.Obey(order)
	}
}

// reviewRivals is called every second while machines are on another branch of the log.
func (s *Signer) reviewRivals() {
	if !s.sealer.Sound() {
		return
	}
	for _, rival := range s.feed.Rivals() {
		s.doubts.NoteLostVouches(rival)
	}
	s.healer.Vote()
}
