package signer

import (
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/wire"
)

// attest answers a machine that has lost state. A signer that has not caught up may have lost as much, so it says nothing.
func (s *Signer) attest(q wire.Question) *wire.Attestation {
	if s.checkAwake(); !s.voter.Ready() {
		return nil
	}
	return attest.Sign(s.cfg.Sealing, q, s.state(), s.Denials().Open())
}
