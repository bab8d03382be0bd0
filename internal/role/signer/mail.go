package signer

import (
	"bytes"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Mail may be dropped, since all that matters is repeated.
const (
	// mailBacklog is the queue, in bytes, above which a link gets no more mail.
	mailBacklog = 2 << 20
	// mailRate and mailBurst are the KiB read from one route, a second and at
	// once. Checking a KiB takes a few signatures, so a stolen signer cannot
	// keep the others too busy to seal its removal.
	mailRate  = 256
	mailBurst = 4096
)

// A route is one sender through one replica. A replica can claim any sender,
// so each has allowances of its own.
type route struct {
	replica trust.PublicKey
	sender  trust.SignerID
}

// mail writes through one replica to a sealing key, or to all if that is zero.
func (b *base) mail(via node.Link, to trust.PublicKey, message wire.Message) {
	if via.Backlog() < mailBacklog {
		body := wire.Encode(message)
		b.repeater.SendWrapped(via, wire.Encode(&wire.Mail{From: b.cfg.Sealing.Public(), To: to, Body: body}), body)
	}
}

// broadcast writes to every signer through every replica, since any may drop it.
func (b *base) broadcast(message wire.Message) {
	for _, link := range b.client.Links() {
		b.mail(link, trust.PublicKey{}, message)
	}
}

// accept returns the sender of mail that is within its rate, and a current signer's at the head or at the furthest one.
func (b *base) accept(via node.Link, mail *wire.Mail) (sender trust.SignerID, ok bool) {
	current := func(authority *trust.Authority) bool {
		sender, ok = authority.Find(mail.From)
		return ok && authority.Active(sender) != nil
	}
	if !current(b.state().Authority()) && !current(b.feed.Furthest().Authority()) {
		return 0, false
	}
	from := route{via.Peer(), sender}
	if b.postage[from] == nil {
		b.postage[from] = rate.NewLimiter(mailRate, mailBurst)
	}
	return sender, b.postage[from].AllowN(time.Unix(0, 0).Add(b.env.Uptime()), 1+len(mail.Body)>>10)
}

func (s *Signer) receiveMail(via node.Link, mail *wire.Mail) {
	sender, ok := s.accept(via, mail)
	if !ok {
		return
	}
	message, err := wire.Read(bytes.NewReader(mail.Body))
	if err != nil {
		s.env.Log().Debug("unreadable mail", "error", err)
		return
	}
	if _, proposes := message.(*wire.Proposed); !proposes && s.state().Authority().Active(sender) == nil {
		return // one that lost blocks have added can only help to recover
	}
	switch m := message.(type) {
	case *wire.RollCall:
		s.tellHeld(via, mail.From, m)
		s.urge(via, sender, m)
		s.mail(via, mail.From, s.report(m)) // last, since it may let the other vote
	case *wire.Starting:
		s.startup.NoteStarting(sender, m)
	case *wire.HasHeld:
		s.startup.ReceiveHeld(sender, m)
	case *wire.GoAhead:
		s.receiveGoAhead(sender, m)
	case *wire.RollReport:
		s.receiveReport(m)
	case *wire.Proposed:
		s.completeProof(&m.Proposal)
		s.receiveCopy(&m.Proposal, s.trails(via))
	case *wire.Holdings:
		s.answerPresent(via, sender, m.Nonce)
		s.sendMissing(via, mail.From, m)
	case *wire.Running:
		s.receiveRunning(sender, m)
	case *wire.Present:
		s.receivePresent(sender, m)
	case *wire.Drained:
		s.receiveDrained(mail.From, m)
	case *wire.AskTime:
		s.mail(via, mail.From, s.tellTime(m.Nonce))
	case *wire.ToldTime:
		s.noteClock(sender, m)
	}
}
