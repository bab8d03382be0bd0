package vote

import (
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	rollCallInterval = 250 * time.Millisecond
	// lenderTurn is how long one signer is asked for a locked block, through one replica, before the next.
	lenderTurn = 4 * time.Second
)

// A lender is asked for the block that it is locked on.
type lender struct {
	key   trust.PublicKey
	via   node.Link
	until time.Duration
}

func (se *Sealer) callRoll() {
	if se.catchUp(); !se.voter.Ready() {
		se.mail.Broadcast(&wire.RollCall{Nonce: se.voting.rollCall.Nonce})
		se.borrowBlock()
		se.env.After(rollCallInterval, se.callRoll)
	}
}

// borrowBlock gets a locked block that reports have only named. A lock proves itself, so the nonce need not be fresh.
func (se *Sealer) borrowBlock() {
	l, holders, links := &se.voting.lender, se.voting.rollCall.Holders(se.view.Head()), se.view.Replicas()
	if len(holders) == 0 || len(links) == 0 {
		return
	}
	if now, random := se.env.Uptime(), se.env.Rand(); now >= l.until || !slices.Contains(links, l.via) {
		*l = lender{holders[random.IntN(len(holders))], links[random.IntN(len(links))], now + lenderTurn}
	}
	se.mail.Send(l.via, l.key, &wire.RollCall{})
}

// GreetReplica gives a new link what sealing may be waiting for.
func (se *Sealer) GreetReplica(link node.Link) {
	if !se.voter.Ready() {
		se.mail.Send(link, trust.PublicKey{}, &wire.RollCall{Nonce: se.voting.rollCall.Nonce})
	}
}

// RollNonce returns the nonce of the signer's own roll call.
func (se *Sealer) RollNonce() sealing.Nonce { return se.voting.rollCall.Nonce }

// AnswerRoll answers another signer's roll call.
func (se *Sealer) AnswerRoll(via node.Link, sender trust.SignerID, call *wire.RollCall) {
	to := se.view.Head().Authority().Signers[sender].SealingKey
	se.tellHeld(via, to, call)
	se.urge(via, sender, call)
	se.mail.Send(via, to, se.Report(call)) // last, since it may let the other vote
}

// Report says where the signer stands.
func (se *Sealer) Report(call *wire.RollCall) *wire.RollReport {
	return &wire.RollReport{Report: se.voter.Report(call.Nonce)}
}

// ReceiveReport takes another signer's answer to a roll call.
func (se *Sealer) ReceiveReport(m *wire.RollReport) {
	se.roll.Heard(&m.Report)
	if !se.voter.Ready() {
		se.voting.rollCall.Add(se.view.Head(), &m.Report)
		se.catchUp()
	}
}
