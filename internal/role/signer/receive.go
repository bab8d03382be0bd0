package signer

import (
	"bytes"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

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
		s.sealer.AnswerRoll(via, sender, m)
	case *wire.Starting:
		s.startup.NoteStarting(sender, m)
	case *wire.HasHeld:
		s.startup.ReceiveHeld(sender, m)
	case *wire.GoAhead:
		s.sealer.ReceiveGoAhead(sender, m)
	case *wire.RollReport:
		s.sealer.ReceiveReport(m)
	case *wire.Proposed:
		s.approver.Receive(&m.Proposal, s.view.Trails(via))
	case *wire.Holdings:
		s.answerPresent(via, sender, m.Nonce)
		s.approver.SendMissing(via, sender, m)
	case *wire.Running:
		s.rollout.NoteSigner(sender, m, s.health.Nonce())
	case *wire.Present:
		s.health.ReceivePresent(sender, m)
	case *wire.Drained:
		s.approver.ReceiveDrained(sender, m)
	case *wire.ReturnVote:
		s.returns.Receive(sender, m)
	case *wire.AskBallot:
		s.watch.Answer(via, mail.From, m)
	case *wire.CastBallot:
		s.watch.Count(m)
	case *wire.AskTime:
		s.mail.Send(via, mail.From, s.clock.Tell(m.Nonce))
	case *wire.ToldTime:
		s.clock.Receive(sender, m)
	}
}

// answerPresent also asks back if the sender has only just appeared.
func (s *Signer) answerPresent(via node.Link, sender trust.SignerID, nonce trust.Hash) {
	to := s.state().Authority().Signers[sender].SealingKey
	if s.ledger.Hung() != nil {
		return // it cannot vote
	}
	s.mail.Send(via, to, s.rollout.Answer(nonce))
	s.mail.Send(via, to, s.health.Present(nonce))
	if !s.health.Hears(sender) {
		s.mail.Send(via, to, s.holdings())
	}
}

// replicaLinks is the Signer as the handler of its links to replicas.
type replicaLinks Signer

func (h *replicaLinks) Opened(link node.Link) {
	s := (*Signer)(h)
	s.sealer.RepeatAnnex(link)
	s.health.Opened(link)
	s.rollout.Greet(link)
	s.feed.Attach(link, feed.Upstream)
	s.approver.NameGuests(link)
	s.clock.Ask(link)
	s.stamps.Opened(link)
	if s.sealer.Ready() {
		s.mail.Send(link, trust.PublicKey{}, s.holdings())
	}
	s.sealer.GreetReplica(link)
}

func (h *replicaLinks) Closed(link node.Link, _ error) {
	h.health.Closed(link)
	h.bulletins.Forget(link)
	h.feed.Detach(link)
}

func (h *replicaLinks) Received(link node.Link, message wire.Message) {
	s := (*Signer)(h)
	if s.sealer.CheckAwake(); s.bridge.Handle(link, message) {
		return
	}
	switch m := message.(type) {
	case *wire.SealRequest:
		s.sealer.ReceiveRequest(link, m)
	case *wire.RollCall:
		s.mail.Repeat(link, wire.Encode(s.sealer.Report(m)))
	case *wire.Running:
		s.rollout.NoteReplica(link, m)
		s.sealer.NoteReplica(link, m)
	case *wire.Health:
		s.health.NoteHealth(link, m)
		s.approver.Resubmit()
	case *wire.Standby:
		s.health.NoteStandby(link, m)
		s.approver.Resubmit()
	case *wire.MachineAnswers, *wire.Awaiting, *wire.Kept, *wire.Settled:
		s.startup.FromReplica(link, m)
	case *wire.SavedHead:
		s.outbox.ReceiveSavedHead(m.Head)
	case *wire.BeaconRequest:
		s.clock.NoteLeader(m.Time)
		s.health.NoteBeaconRequest(m.Head)
		s.sealer.SignBeacon(link, m)
	case *wire.ToldTime:
		s.clock.ReceiveLeader(m)
	case *wire.Stamps:
		s.stamps.Receive(link, m)
	case *wire.GetStamps:
		s.stamps.Answer(link, m)
	case *wire.BulletinSums, *wire.Bulletins:
		s.bulletins.Handle(link, m)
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
