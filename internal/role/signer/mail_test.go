package signer

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/role/signer/mail"
)

func (c *cluster) mailFrom(signer int, message wire.Message) *wire.Mail {
	return &wire.Mail{From: c.net.Signers[signer].Sealing.Public(), Body: wire.Encode(message)}
}

func TestASignerHearsOnlyThoseThatSignItsNonce(t *testing.T) {
	c := newCluster(t, 4)
	s := c.signers[0]
	hears := func(after time.Duration, want ...trust.SignerID) {
		t.Helper()
		if c.world.Run(after); !slices.Equal(s.Status().Heard, want) {
			t.Fatalf("it hears %v, not %v", s.Status().Heard, want)
		}
	}
	hears(time.Second, 0, 1, 2, 3)
	old := c.mailFrom(2, c.signers[2].health.Present(s.health.Nonce()))
	c.signers[2].node.Crash()
	hears(health.Round*5/2, 0, 1, 3)
	s.ask(old)
	hears(0, 0, 1, 3)
	c.signers[2].node.Restart()
	hears(time.Second, 0, 1, 2, 3)
}

func TestAFloodOfMailIsDroppedAndSilencesNobodyElse(t *testing.T) {
	c := newCluster(t, 4)
	s, answered := c.signers[0], 0
	for range 2 * mail.ReadBurst {
		if s.ask(c.mailFrom(3, new(wire.RollCall))) != nil {
			answered++
		}
	}
	if answered != mail.ReadBurst || s.ask(c.mailFrom(2, new(wire.RollCall))) == nil {
		t.Fatalf("it answered %d of the flood, or not the other signer", answered)
	}
	if s.ask(&wire.Mail{From: trust.PublicKey{1}, Body: wire.Encode(new(wire.RollCall))}) != nil {
		t.Fatal("it answered a stranger")
	}
}
