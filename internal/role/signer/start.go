package signer

import (
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/startup"
)

// newStartupCheck comes after the recovery's bridge, and before the voter.
func (s *Signer) newStartupCheck() error {
	s.startup = startup.New(s.env, startup.Config{
		Verifier: s.verifier, Ledger: s.ledger.Ledger, Feed: s.feed, Bridge: s.recovering.bridge, Key: s.cfg.Sealing.Public(),
		Replicas: s.client.Links, Broadcast: s.broadcast,
		RollCall: func() *sealing.RollCall { return s.voting.rollCall },
		CatchUp:  s.catchUp,
		Voting:   func() bool { return s.voter.Ready() },
		Lock:     func() *sealing.Lock { return s.voter.Standing().Lock },
		Restored: s.cfg.Past.Restored, Dials: s.cfg.Dials,
	})
	s.startup.SetHeld(s.cfg.Past.Height, s.cfg.Past.seals())
	return nil
}

// EndWait lets the signer go on without the machines' answers, until it next starts.
// It still needs a quorum of signers, and still yields to a sealed head above its own.
func (se *sealer) EndWait() {
	se.startup.Waive()
	se.catchUp()
}

// Survey asks machines in every depot for their heads. It changes nothing.
func (s *Signer) Survey(done func(startup.Survey)) { s.startup.Survey(s.lacksBlocks, s.sound, done) }

// tellHeld answers another signer's roll call, if this one has held more than it has.
func (se *sealer) tellHeld(via node.Link, to trust.PublicKey, call *wire.RollCall) {
	if m := se.startup.HasHeld(); m != nil {
		m.Signature = se.cfg.Sealing.Sign(m.Statement(se.state().Network, call.Nonce))
		se.mail(via, to, m)
	}
}

// waitingFor says why the signer does not vote, if it does not.
func (se *sealer) waitingFor() string {
	switch {
	case se.abreast():
		return ""
	case se.dismissed:
		return "it was removed while it was away, and may no longer read the log"
	}
	return se.startup.WaitingFor(se.overrideHint())
}
