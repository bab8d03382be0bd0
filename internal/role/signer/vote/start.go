package vote

import (
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/startup"
)

func (se *Sealer) newStartupCheck() {
	se.startup = startup.New(se.env, startup.Config{
		Verifier: se.view.Verifier, Ledger: se.view.Ledger.Ledger, Feed: se.view.Feed, Bridge: se.cfg.Bridge, Key: se.view.SealingKey,
		Replicas: se.view.Replicas, Broadcast: se.mail.Broadcast,
		RollCall: func() *sealing.RollCall { return se.voting.rollCall },
		CatchUp:  se.catchUp,
		Voting:   func() bool { return se.voter.Ready() },
		Lock:     func() *sealing.Lock { return se.voter.Standing().Lock },
		Restored: se.cfg.Past.Restored, Dials: se.cfg.Dials,
	})
	se.startup.SetHeld(se.cfg.Past.Height, se.cfg.Past.seals())
}

// EndWait lets the signer go on without the machines' answers, until it next starts.
// It still needs a quorum of signers, and still yields to a sealed head above its own.
func (se *Sealer) EndWait() {
	se.startup.Waive()
	se.catchUp()
}

// Survey asks machines in every depot for their heads. It changes nothing.
func (se *Sealer) Survey(done func(startup.Survey)) {
	se.startup.Survey(se.LacksBlocks, se.Sound, done)
}

// tellHeld answers another signer's roll call, if this one has held more than it has.
func (se *Sealer) tellHeld(via node.Link, to trust.PublicKey, call *wire.RollCall) {
	if m := se.startup.HasHeld(); m != nil {
		m.Signature = se.key.Sign(m.Statement(se.view.Head().Network, call.Nonce))
		se.mail.Send(via, to, m)
	}
}

// WaitingFor says why the signer does not vote, if it does not.
func (se *Sealer) WaitingFor() string {
	switch {
	case se.Abreast():
		return ""
	case se.view.Dismissed():
		return "it was removed while it was away, and may no longer read the log"
	}
	return se.startup.WaitingFor(se.overrideHint())
}
