package fleet

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

// A thief has a signer's key and the coordinator, and shows each machine other denials.
func TestDenialsWithAStolenSignerAndALyingCoordinator(t *testing.T) {
	t.Parallel()
	for seed := uint64(firstTheftSeed); seed < firstTheftSeed+60; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := play(seed, nil, (*fleet).denyAmidTheft).Err; err != nil {
				t.Error(err)
			}
		})
	}
}

func (f *fleet) denyAmidTheft() {
	f.await("progress", f.recovered)
	f.run(5 * time.Second)
	issuer, successor, stolen := f.signers[0], f.signers[1], f.signers[2]
	head, victim := issuer.ledger.State(), f.machines[len(f.machines)-1]
	target, budget := victim.tunnel.own.Target(), head.Budget(stolen.id)
	stolen.Crash()
	hijack := func(hijacked bool) {
		for _, r := range f.replicas {
			r.hijacked = hijacked
			r.Restart()
		}
	}
	hijack(true)

	victim.doomed = true
	issuer.signer.Revoke([]trust.Target{target}, f.receipts(issuer))
	f.run(time.Second)
	issuer.PowerOff()
	for range 1 + f.random.IntN(6*budget) {
		aim := trust.Ref{Slot: f.random.Uint32N(1000), Seen: 1 << 40}
		if m := pick(f, f.machines); f.oneIn(4) && m.Up() && m.tunnel.own != nil {
			aim, m.doomed = m.tunnel.own.Target().Ref(), true // the leader seals it
		}
		if m := pick(f, f.machines); f.oneIn(20) {
			m.cutPower()
			m.Restart()
		} else if running(m.Node) {
			_ = m.agent.Deny(f.holdOn(f.anyTicket(stolen.id), stolen.id, aim))
		}
		f.run(f.upTo(100 * time.Millisecond))
	}
	others := f.machines[:len(f.machines)-1]
	f.await("VR2", func() error {
		for _, m := range others {
			switch held := m.agent.Blocklist().Len(); {
			case held > budget+1:
				f.fail("VR2: %s holds %d denials", m.Name, held)
			case !m.blocks(target) && !m.agent.State().Gone(target):
				return fmt.Errorf("%s does not block %s", describe(m), victim.Name)
			}
		}
		return nil
	})

	hijack(false)
	if f.oneIn(2) && f.mayForget(issuer) {
		f.restore(issuer)
	}
	issuer.Restart()
	stolen.removed = true
	f.await("D5", func() error {
		if !successor.ledger.State().Gone(target) {
			return errors.New("the revocation is not sealed")
		}
		return nil
	})
	f.awaitEndOfTheft(stolen, successor, others)
	stolen.Restart()
}

// awaitEndOfTheft requires sealing alone to end all that a thief blocks, and then removes the thief.
func (f *fleet) awaitEndOfTheft(stolen, successor *server, others []*machine) {
	f.await("VR2, once sealing is up", func() error {
		for _, m := range others {
			if _, in := f.newest().find(m.Key); in && m.agent.Blocklist().InForce() > 0 {
				return fmt.Errorf("%s still blocks for the thief", describe(m))
			}
		}
		return nil
	})
	f.removeAsStolen(stolen, successor)
	f.await("D7", func() error {
		for _, m := range others {
			if _, in := f.newest().find(m.Key); !in {
				continue // a revoked machine follows the log no further
			}
			if set := m.agent.Blocklist(); m.agent.State().Authority().Active(stolen.id) != nil || set.InForce() > 0 {
				return fmt.Errorf("%s still obeys the thief", describe(m))
			}
		}
		return nil
	})
}
