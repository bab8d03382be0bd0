package signer

import (
	"bytes"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// replicaLinks is the Signer as the handler of its links to replicas.
type replicaLinks Signer

func (h *replicaLinks) Opened(link node.Link) {
	s := (*Signer)(h)
	s.relinkedAt = s.env.Uptime()
	s.sealer.RepeatAnnex(link)
	link.Send(s.ownHealth())
	s.greetReplica(link)
	s.feed.Attach(link, feed.Upstream)
	s.approver.NameGuests(link)
	s.clock.Ask(link)
	s.stamps.Opened(link)
	if s.sealer.Ready() {
		s.mail.Send(link, trust.PublicKey{}, s.approver.Holdings(s.presence.nonce))
	} else {
		s.mail.Send(link, trust.PublicKey{}, &wire.RollCall{Nonce: s.sealer.Nonce()})
	}
}

func (h *replicaLinks) Closed(link node.Link, _ error) {
	if h.replicasSay[link] != nil {
		h.relinkedAt = h.env.Uptime()
	}
	delete(h.replicasSay, link)
	h.feed.Detach(link)
}

func (h *replicaLinks) Received(link node.Link, message wire.Message) {
	s := (*Signer)(h)
	s.sealer.CheckAwake()
	if s.recovering.bridge.Handle(link, message) {
		return
	}
	switch m := message.(type) {
	case *wire.SealRequest:
		s.sealer.ReceiveRequest(link, m)
	case *wire.RollCall:
		s.mail.Repeat(link, wire.Encode(s.sealer.Report(m)))
	case *wire.Running:
		s.rollout.Note(link.Peer(), *m)
		s.approveSwitch()
	case *wire.Health:
		s.replicasSay[link] = m
	case *wire.MachineAnswers, *wire.Awaiting, *wire.Kept, *wire.Settled:
		s.startup.FromReplica(link, m)
	case *wire.SavedHead:
		s.outbox.ReceiveSavedHead(m.Head)
	case *wire.BeaconRequest:
		s.clock.NoteBeacon(m.Time)
		if m.Head == s.state().Head() {
			s.ledAt = s.env.Uptime()
		}
		s.sealer.SignBeacon(link, m)
	case *wire.ToldTime:
		s.clock.NoteLeader(m)
	case *wire.Stamps:
		s.stamps.Receive(link, m)
	case *wire.GetStamps:
		s.stamps.Answer(link, m)
	case *wire.Join:
		s.receiveJoin(link, m)
	case *wire.AskEnd:
		s.sealer.VoteOnEnd(link, m)
	case *wire.Mail:
		s.receiveMail(link, m)
	case *wire.Blocks:
		s.sealer.AdoptChecked(m.Blocks)
		s.feed.Handle(link, m)
	default:
		s.feed.Handle(link, message)
	}
}

func (s *Signer) receiveMail(via node.Link, mail *wire.Mail) {
	sender, ok := s.mail.Accept(via, mail)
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
		s.sealer.AnswerRollCall(via, mail.From, sender, m, s.approver.BackedOrder())
	case *wire.Starting:
		s.startup.NoteStarting(sender, m)
	case *wire.HasHeld:
		s.startup.ReceiveHeld(sender, m)
	case *wire.GoAhead:
		s.sealer.ReceiveGoAhead(sender, m)
	case *wire.RollReport:
		s.sealer.ReceiveReport(m)
	case *wire.Proposed:
		s.approver.ReceiveProposal(&m.Proposal)
	case *wire.Holdings:
		s.answerPresent(via, sender, m.Nonce)
		s.approver.SendMissing(via, mail.From, m)
	case *wire.Running:
		s.receiveRunning(sender, m)
	case *wire.Present:
		s.receivePresent(sender, m)
	case *wire.Drained:
		s.approver.ReceiveDrained(mail.From, m)
	case *wire.AskExpiry:
		s.expirer.Asked(sender, m)
	case *wire.ExpiryApproval:
		s.expirer.Approved(sender, m)
	case *wire.AskTime:
		s.mail.Send(via, mail.From, s.clock.Tell(m.Nonce))
	case *wire.ToldTime:
		s.clock.NoteSigner(sender, m)
	}
}
