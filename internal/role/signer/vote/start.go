package vote

import (
	"fmt"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/startup"
)

// newStartupCheck comes after the recovery's bridge, and before the voter.
func (se *Sealer) newStartupCheck() {
	se.startup = startup.New(se.env, startup.Config{
		Verifier: se.view.Verifier, Ledger: se.view.Ledger.Ledger, Feed: se.view.Feed, Bridge: se.bridge, Key: se.view.SealingKey,
		Replicas: se.mail.Links, Broadcast: se.mail.Broadcast,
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
		m.Signature = se.cfg.Key.HasHeld(m, call.Nonce)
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

// MayLack says why the signer may lack blocks, if it has cause to think so.
func (se *Sealer) MayLack() string {
	if why := se.WaitingFor(); why != "" || !se.startup.Outranked() {
		return why
	}
	return fmt.Sprintf("height %d is sealed", se.startup.HighestSealed())
}

// AmongMissing reports whether a height lies above the signer's head, and is known to be sealed or the signer's store is a backup's.
func (se *Sealer) AmongMissing(height uint64) bool {
	restored := se.past.Restored && !se.Abreast()
	return se.view.Head().Height() < height && (restored || height <= max(se.startup.HighestSealed(), se.startup.MostHeld()))
}

// Starters lists the other signers that wait for machines before they vote.
func (se *Sealer) Starters() []trust.SignerID { return se.startup.Starters() }
