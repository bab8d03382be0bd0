package agent_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// A caller shows a credential of the test's choosing, on links that it opens or
// accepts, and keeps the answer.
type caller struct {
	hello      wire.Hello
	turnedAway *wire.TurnedAway
	welcomed   bool
}

func (c *caller) Opened(link node.Link) { node.Send(link, &c.hello) }
func (*caller) Closed(node.Link, error) {}

func (c *caller) Received(_ node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.TurnedAway:
		c.turnedAway = m
	case *wire.Hello:
		c.welcomed = true
	}
}

func (f *fleet) call(m *machine, key trust.PublicKey, credential *trust.Credential, height uint64) *caller {
	c := &caller{hello: wire.Hello{Credential: *credential, Height: height, TunnelPort: 1}}
	n := f.world.Add("caller", f.spareAddress(), key, func(env node.Env) error {
		env.Dial(m.node.Address().String(), trust.PublicKey{}, c)
		return nil
	})
	f.await(6*time.Second, "an answer to a Hello", func() bool { return c.welcomed || c.turnedAway != nil })
	n.Crash()
	return c
}

func TestC1C2AlteredCredentialsAreRefusedOnEveryRoute(t *testing.T) {
	t.Parallel()
	edits := map[string]func(k, other *trust.Credential){
		"unsigned":        func(k, _ *trust.Credential) { k.Vouch = trust.Signature{} },
		"badly signed":    func(k, _ *trust.Credential) { k.Signature[0] ^= 1 },
		"swapped key":     func(k, other *trust.Credential) { k.NodeKey = other.NodeKey },
		"swapped name":    func(k, other *trust.Credential) { k.Name = other.Name },
		"swapped slot":    func(k, other *trust.Credential) { k.Slot = other.Slot },
		"swapped address": func(k, other *trust.Credential) { k.Address = other.Address },
		"swapped whole":   func(k, other *trust.Credential) { *k = *other },
		"depot":           func(k, _ *trust.Credential) { k.Depot = "south" },
		"generation":      func(k, _ *trust.Credential) { k.Generation++ },
		"admitted":        func(k, _ *trust.Credential) { k.Admitted++ },
		"voucher":         func(k, _ *trust.Credential) { k.Voucher = 999 },
		"unused slot":     func(k, _ *trust.Credential) { k.Slot = 1 << 30 },
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, 3)
			m, real := f.machines[0], f.machines[1]
			altered := *real.Status().Credential
			edit(&altered, f.machines[2].Status().Credential)
			for _, height := range []uint64{0, f.net.State.Height(), 1 << 40} {
				if c := f.call(m, real.node.Key, &altered, height); c.welcomed || c.turnedAway.Reason == "" {
					t.Fatalf("inbound at height %d: %+v", height, c)
				}
			}

			address := real.Status().Address
			real.node.Crash()
			real.node.Move(netip.AddrPort{})
			f.world.Add("squatter", real.keys.Application.Address, real.node.Key, func(env node.Env) error {
				env.Accept(&caller{hello: wire.Hello{Credential: altered, Height: f.net.State.Height(), TunnelPort: 1}})
				return nil
			})
			if err := f.reach(m, address); err == nil {
				t.Fatal("the answer to a dial was accepted")
			}

			f.tamper = func(*trust.Credential) *trust.Credential { return &altered }
			var found error
			m.Find(real.keys.Application.Name, func(_ *trust.Credential, err error) { found = err })
			f.await(6*time.Second, "Find to refuse it", func() bool { return found != nil })
			if len(m.tunnel.peers) > 0 {
				t.Fatalf("the tunnel has %v", m.tunnel.peers)
			}
		})
	}
}

func TestRefusalsNameTheirReason(t *testing.T) {
	f := newFleet(t, 2, 3)
	m, rotated, revoked := f.machines[0], f.machines[1], f.machines[2]
	old, gone := rotated.Status().Credential, revoked.Status().Credential
	f.rotate(rotated)
	f.commit(f.net.Revoke(0, revoked.keys))
	f.awaitHead(m)
	for want, credential := range map[trust.Refusal]*trust.Credential{trust.ErrNotCurrent: old, trust.ErrNoSuchMachine: gone} {
		if c := f.call(m, credential.Identity, credential, 1); c.welcomed || c.turnedAway.Refusal != want {
			t.Errorf("got %+v, want %v", c.turnedAway, want)
		}
	}
	if c := f.call(m, gone.Identity, rotated.Status().Credential, 1); c.welcomed || !errors.Is(m.refusals[2].Cause, agent.ErrNotOwner) {
		t.Errorf("a borrowed credential: %+v", m.refusals)
	}
	if s := m.Status(); s.Refused != 3 || len(s.Peers) != 0 {
		t.Errorf("status: %+v", s)
	}
	if err := f.reach(m, gone.MeshAddress()); !errors.Is(err, trust.ErrNoSuchMachine) {
		t.Errorf("reaching a revoked machine: %v", err)
	}
}

func TestC4RevokedMachineStaysOut(t *testing.T) {
	f := newFleet(t, 3, 3)
	m, thief := f.machines[0], f.machines[2]
	f.talk(m, thief)
	credential, backup := thief.Status().Credential, m.disk.Clone()
	thief.node.Pause() // so that only m can end the traffic
	f.commit(f.net.Revoke(0, thief.keys))
	f.await(time.Second, "the peer's removal", func() bool { return len(m.tunnel.peers) == 0 })

	for _, upset := range []func(){m.powerCycle, func() { f.churn(200); f.world.Run(5 * time.Second); m.powerCycle() }, func() { m.restore(backup) }} {
		upset()
		f.awaitHead(m)
		if c := f.call(m, credential.Identity, credential, 1); c.welcomed {
			t.Fatal("the revoked machine is back")
		}
	}
	thief.node.Resume()
	f.await(30*time.Second, "the machine to learn of it", func() bool { return thief.is(agent.StandingDeparted) })
	f.mute(m, thief)
}

func TestDenialCutsOffAPeerWithoutTheCoordinator(t *testing.T) {
	f := newFleet(t, 4, 5)
	m, thief := f.machines[0], f.machines[4]
	f.talk(m, thief)
	f.replica.Crash()
	must(f.machines[2].Deny(f.net.Deny(3, thief.Status().Credential.Target())))
	f.await(10*time.Second, "the peer's removal", func() bool { return len(m.tunnel.peers) == 0 })
	m.powerCycle()
	if m.Status().Denials != 1 {
		t.Fatal("the denial did not survive")
	}
	f.mute(m, thief)
	if err := f.reach(thief, m.Status().Address); !errors.Is(err, trust.ErrDenied) {
		t.Fatalf("the reason: %v", err)
	}
	f.talk(m, f.machines[1])
}

func TestSignerRemovalKeepsTheHandedOverAndTheRevouched(t *testing.T) {
	f := newFleet(t, 5, 2)
	cutOff := f.net.State.Height()
	late := f.enrol(0, "north", 3)
	m, early, intruder, good, offline := f.machines[0], f.machines[1], late[0], late[1], late[2]
	for _, peer := range f.machines[1:] {
		f.talk(m, peer)
	}
	offline.node.PowerOff()
	f.commit(f.net.Remove(0, 1, cutOff, true, f.net.Revouch(2, good.keys), f.net.Revouch(2, offline.keys)))
	f.awaitHead(m)
	if !f.send(m, early) {
		t.Fatal("the hand-over interrupted a good peer")
	}
	f.mute(m, intruder)
	f.talk(m, good)
	if err := intruder.Status().Problem; !errors.Is(err, trust.ErrVouchCutOff) {
		t.Errorf("the intruder's status says %v", err)
	}
	f.churn(300) // so that it jumps over its own re-vouch
	offline.powerCycle()
	f.awaitHead(offline)
	f.talk(m, offline)
}

func TestRevouchedMachineGetsItsCredentialWithTheCoordinatorDown(t *testing.T) {
	for _, depot := range []string{"north", "alone"} {
		f := newFleet(t, 8, 3)
		cutOff := f.net.State.Height()
		offline := f.enrol(3, depot, 1)[0]
		offline.node.PowerOff()
		f.commit(f.net.Remove(3, 1, cutOff, true, f.net.Revouch(2, offline.keys)))
		f.awaitHead(f.machines[:3]...)
		f.churn(300)
		f.awaitHead(f.machines[:3]...)
		f.world.Run(2 * time.Second)
		f.replica.PowerOff()
		for _, m := range f.machines {
			m.powerCycle()
		}
		f.awaitHead(offline)
		f.talk(offline, f.machines[0])
	}
}

func TestC21LockGoesOffAndOnWhileADepotIsOffline(t *testing.T) {
	f := newFleet(t, 6, 2)
	cutOff := f.net.State.Height()
	unsigned, away := f.enrol(3, "north", 1)[0], f.enrol(1, "south", 2)
	f.commit(f.net.Remove(3, 1, cutOff, true))
	m := f.machines[0]
	f.awaitHead(m, unsigned, away[0], away[1])
	f.world.Isolate(away[0].node, away[1].node)
	if err := m.Disable(trust.Secret{1}); !errors.Is(err, trust.ErrWrongSecret) {
		t.Fatalf("a wrong secret: %v", err)
	}
	f.mute(m, unsigned)

	must(f.machines[1].Disable(f.net.Secret))
	f.await(10*time.Second, "the lock off", func() bool { return m.Status().LockOff })
	m.powerCycle()
	f.talk(m, unsigned)
	forged := *unsigned.Status().Credential
	forged.NodeKey[0] ^= 1
	if f.call(m, forged.Identity, &forged, f.net.State.Height()).welcomed {
		t.Fatal("a peer that the coordinator does not list got in")
	}

	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{trust.Secret{2}.Hash()} }))
	f.awaitHead(m)
	f.mute(m, unsigned)
	f.world.Heal()
	f.awaitHead(away...)
	for _, back := range append(away, m) {
		if err := back.Disable(f.net.Secret); !errors.Is(err, trust.ErrWrongSecret) || back.Status().LockOff {
			t.Errorf("%s with the spent secret: %v", back.node.Name, err)
		}
	}
}

func TestForkEvidenceSurvivesARestart(t *testing.T) {
	f := newFleet(t, 7, 2)
	m := f.machines[0]
	rival, err := f.net.Propose(f.net.Admit(1, f.net.NewMachine("south")))
	must(err)
	f.churn(1)
	f.awaitHead(f.machines...)
	f.world.Add("liar", f.spareAddress(), trust.PublicKey{1}, func(env node.Env) error {
		link := env.Dial(m.node.Address().String(), trust.PublicKey{}, &quiet{})
		node.Send(link, &wire.Witness{SealedHeader: trust.SealedHeader{Header: rival.Header, Seal: f.net.Seal(&rival.Block)}})
		return nil
	})
	f.await(time.Second, "the alarm", func() bool { return len(m.alarms) == 1 })
	f.world.Isolate(m.node)
	m.powerCycle()
	if s := m.Status(); s.Fork == nil || s.Alarms[0] != agent.AlarmFork {
		t.Fatalf("status: %+v", s)
	}
	f.world.Heal()
	f.talk(m, f.machines[1])
}

type quiet struct{ caller }

func (*quiet) Opened(node.Link) {}
