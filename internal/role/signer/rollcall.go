package signer

import (
	"slices"
	"time"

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

func (se *sealer) callRoll() {
	if se.catchUp(); !se.voter.Ready() {
		se.broadcast(&wire.RollCall{Nonce: se.voting.rollCall.Nonce})
		se.borrowBlock()
		se.env.After(rollCallInterval, se.callRoll)
	}
}

// borrowBlock gets a locked block that reports have only named. A lock proves itself, so the nonce need not be fresh.
func (se *sealer) borrowBlock() {
	l, holders, links := &se.voting.lender, se.voting.rollCall.Holders(se.state()), se.client.Links()
	if len(holders) == 0 || len(links) == 0 {
		return
	}
	if now, random := se.env.Uptime(), se.env.Rand(); now >= l.until || !slices.Contains(links, l.via) {
		*l = lender{holders[random.IntN(len(holders))], links[random.IntN(len(links))], now + lenderTurn}
	}
	se.mail(l.via, l.key, &wire.RollCall{})
}

func (se *sealer) report(call *wire.RollCall) *wire.RollReport {
	return &wire.RollReport{Report: se.voter.Report(call.Nonce)}
}

func (se *sealer) receiveReport(m *wire.RollReport) {
	se.roll.Heard(&m.Report)
	if !se.voter.Ready() {
		se.voting.rollCall.Add(se.state(), &m.Report)
		se.catchUp()
	}
}
