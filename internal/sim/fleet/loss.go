package fleet

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

// G6: a machine whose host starts on a read-only disk passes no traffic until an honest signer of every quorum has answered it.

// noteBoot follows a start of the machine's host, which leaves it only its disk.
func (m *machine) noteBoot() {
	m.answered = nil
	if m.disk.ReadOnly() {
		m.answered, m.doubted = map[trust.PublicKey]bool{}, true
	}
}

func (f *fleet) hearAttestation(to *sim.Node, answer *wire.Attestation) {
	for _, m := range f.machines {
		if m.Node == to && m.answered != nil {
			m.answered[answer.Key] = true
		}
	}
}

// checkAnswered follows the adding of a peer.
func (t *fakeTunnel) checkAnswered() {
	m := t.m
	if m.answered == nil || t.agent == nil {
		return
	}
	if a := t.agent.Head().Authority(); len(m.answered)+a.Quorum()-a.TotalVotes() <= a.Tolerance() {
		t.f.fail("G6: %s started on a read-only disk, and passes traffic on the word of %d signers", m.Name, len(m.answered))
	}
	m.answered = nil
	t.f.note("traffic after the signers' word", "%s", m.Name)
}

// needsSigners reports whether a machine waits as G6 requires. No other cause of that wait is excused.
func (m *machine) needsSigners() bool {
	return m.doubted && errors.Is(m.agent.Status().NoTraffic, agent.ErrLostState)
}
