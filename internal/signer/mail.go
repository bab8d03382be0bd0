package signer

import (
	"bytes"

	"meshlock/internal/node"
	"meshlock/internal/trust"
	"meshlock/internal/wire"
)

// mailBacklog is the queue, in bytes, above which a link gets no more mail.
// All mail is repeated, and votes must not wait behind it.
const mailBacklog = 2 << 20

// mail writes through one replica to a sealing key, or to all if that is zero.
func (s *Signer) mail(via node.Link, to trust.PublicKey, message wire.Message) {
	if via.Backlog() < mailBacklog {
		node.Send(via, &wire.Mail{From: s.cfg.Sealing.Public(), To: to, Body: wire.Encode(message)})
	}
}

// broadcast writes to every signer through every replica, since any may drop it.
func (s *Signer) broadcast(message wire.Message) {
	for _, link := range s.client.Links() {
		s.mail(link, trust.PublicKey{}, message)
	}
}

func (s *Signer) receiveMail(via node.Link, mail *wire.Mail) {
	message, err := wire.Read(bytes.NewReader(mail.Body))
	if err != nil {
		s.env.Log().Debug("unreadable mail", "error", err)
		return
	}
	switch m := message.(type) {
	case *wire.RollCall:
		s.mail(via, mail.From, s.report(m))
	case *wire.RollReport:
		s.receiveReport(m)
	case *wire.Proposed:
		s.receiveProposal(&m.Proposal)
	case *wire.Holdings:
		s.sendMissing(via, mail.From, m)
	case *wire.Drained:
		s.receiveDrained(mail.From, m)
	}
}
