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
	se.catchUp()
	if !se.voter.Ready() {
		se.mail.Broadcast(&wire.RollCall{Nonce: se.voting.rollCall.Nonce})
		se.borrowBlock()
		se.env.After(rollCallInterval, se.callRoll)
	}
}

// borrowBlock gets a locked block that reports have only named. A lock proves itself, so the nonce need not be fresh.
func (se *Sealer) borrowBlock() {
	l, holders, links := &se.voting.lender, se.voting.rollCall.Holders(se.view.Head()), se.mail.Links()
	if len(holders) == 0 || len(links) == 0 {
		return
	}
	if now, random := se.env.Uptime(), se.env.Rand(); now >= l.until || !slices.Contains(links, l.via) {
		*l = lender{holders[random.IntN(len(holders))], links[random.IntN(len(links))], now + lenderTurn}
	}
	se.mail.Send(l.via, l.key, &wire.RollCall{})
}

// Nonce returns that of the roll call which the signer has made since it started or woke.
func (se *Sealer) Nonce() sealing.Nonce { return se.voting.rollCall.Nonce }

// AnswerRollCall answers another signer. Backed is the order that this signer's operator stands behind, or nil.
func (se *Sealer) AnswerRollCall(via node.Link, from trust.PublicKey, sender trust.SignerID, call *wire.RollCall, backed *trust.Update) {
	se.tellHeld(via, from, call)
	se.urge(via, sender, call, backed)
	se.mail.Send(via, from, se.Report(call)) // last, since it may let the other vote
}

// Report says where sealing stands for this signer.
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
