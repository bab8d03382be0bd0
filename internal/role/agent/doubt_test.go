package agent_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
)

const stolen trust.SignerID = 3

func (f *fleet) denialOf(signer trust.SignerID, victim *machine) trust.Denial {
	return f.net.Deny(signer, victim.Status().Credential.Target())
}

// apartFleet has each machine in a depot of its own, no spares and no gossip. With the replica
// off, one hears of a head only on a link that the agent opens for a reason.
func apartFleet(t *testing.T, machines int) *fleet {
	f := newFleet(t, 1, 0)
	for i := range machines {
		m := f.enrol(0, fmt.Sprint("depot-", i), 1)[0]
		m.config.Direct = true
		m.node.Restart()
	}
	f.awaitHead(f.machines...)
	f.world.Run(3 * time.Second)
	f.replica.PowerOff()
	f.world.Network = sim.Network{Loss: 1}
	return f
}

// sealRelease ends all the holds of the stolen signer.
func (f *fleet) sealRelease() { f.commit(f.net.Burn(stolen)) }

// releaseStolen seals the release, and gives it only to some machines.
func (f *fleet) releaseStolen(told ...*machine) {
	f.sealRelease()
	for _, m := range told {
		f.tell(m, &wire.Blocks{Blocks: f.net.Blocks[len(f.net.Blocks)-1:]})
	}
	f.awaitHead(told...)
}

func (f *fleet) tell(m *machine, message wire.Message) {
	f.world.Add("teller", f.spareAddress(), trust.PublicKey{1}, func(env node.Env) error {
		node.Send(env.Dial(m.node.Address().String(), trust.PublicKey{}, &quiet{}), message)
		return nil
	})
	f.world.Run(time.Second)
}

func TestAVoidDenialRefusesNobody(t *testing.T) {
	t.Parallel()
	cases := map[string]func(f *fleet, misled, victim *machine){
		"the victim has the release": func(f *fleet, _, victim *machine) { f.releaseStolen(victim) },
		"only others have it":        func(f *fleet, _, _ *machine) { f.releaseStolen(f.machines[2:]...) },
		"it cannot be stored": func(f *fleet, misled, victim *machine) {
			f.releaseStolen(victim)
			misled.disk.SetReadOnly(true)
		},
	}
	for name, void := range cases {
		for _, victimDials := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", the victim dials: ", victimDials), func(t *testing.T) {
				f := apartFleet(t, 5)
				misled, victim := f.machines[0], f.machines[1]
				hold := f.denialOf(stolen, victim)
				f.world.Isolate(misled.node) // or one of its routine looks might find the release first
				void(f, misled, victim)
				f.world.Heal()
				must(misled.Deny(hold))
				from, to := misled, victim
				if victimDials {
					from, to = to, from
				}
				if err := f.reach(from, to.Status().Address); err != nil || len(misled.refusals) > 0 {
					t.Fatalf("%v, after the refusals %v", err, misled.refusals)
				}
				f.talk(from, to)
			})
		}
	}
}

func TestAVoidDenialInterruptsALivePeerOnlyBriefly(t *testing.T) {
	t.Parallel()
	// A denial sets off no dial without traffic, so the time counts from the first packet, whenever and whoever's that is.
	for _, quiet := range []time.Duration{0, time.Second, 2 * time.Second, time.Minute} {
		for sender, limit := range []time.Duration{3 * time.Second, 2 * time.Second} { // one that holds the denial first dials after 2 s
			t.Run(fmt.Sprint("after ", quiet, " from ", sender), func(t *testing.T) {
				f := apartFleet(t, 2)
				misled, victim := f.machines[0], f.machines[1]
				f.talk(misled, victim)
				f.world.Run(5 * time.Second)
				hold := f.denialOf(stolen, victim)
				f.world.Isolate(misled.node) // or one of its routine looks might find the release first
				f.releaseStolen(victim)
				f.world.Heal()
				must(misled.Deny(hold))
				if len(misled.tunnel.peers) > 0 {
					t.Fatal("the denial did not cut the peer off at once")
				}
				f.world.Run(quiet)
				f.await(limit, "finding each other again", func() bool { return f.send(f.machines[sender], f.machines[1-sender]) })
			})
		}
	}
}

func TestARealDenialPassesNothingWhileItIsDoubted(t *testing.T) {
	f := apartFleet(t, 4)
	m, thief := f.machines[0], f.machines[1]
	must(m.Deny(f.denialOf(2, thief)))
	f.releaseStolen(thief) // another signer
	contacts := 0          // a want dials again if it has time left
	f.world.Intercept = func(_, to *sim.Node, message wire.Message) bool {
		if _, is := message.(*wire.Hello); is && to == m.node {
			contacts++
		}
		return true
	}
	for _, pair := range [][2]*machine{{thief, m}, {m, thief}} {
		var outcome error
		pair[0].Reach(pair[1].Status().Address, func(_ agent.Peer, err error) { outcome = err })
		f.world.RunUntil(5*time.Second, func() bool { return outcome != nil || len(m.tunnel.peers) > 0 })
		if !errors.Is(outcome, trust.ErrDenied) {
			t.Fatalf("%s got %v, and the tunnel has %v", pair[0].node.Name, outcome, m.tunnel.peers)
		}
	}
	if f.world.Run(10 * time.Second); contacts < 2 || contacts > 3 || len(m.refusals) != contacts {
		t.Fatalf("after %d contacts, status lists the refusals %v", contacts, m.refusals)
	}
}

// A peer may refuse at once, and greet if the head that it then pulls voids the denial.
func TestARefusalByDenialFromBehindIsNotFinal(t *testing.T) {
	f := apartFleet(t, 2)
	m, old := f.machines[0], f.machines[1]
	own, height, address := *old.Status().Credential, f.net.State.Height(), old.Status().Address
	f.releaseStolen(m)
	old.node.Crash()
	old.node.Move(f.spareAddress())
	f.world.Add("old", own.Address, own.Identity, func(env node.Env) error {
		env.Accept(&relenting{env: env, height: height, hello: wire.Hello{Credential: own, Height: height + 1, TunnelPort: 1}})
		return nil
	})
	if err := f.reach(m, address); err != nil {
		t.Fatal(err)
	}
}

type relenting struct {
	quiet
	env    node.Env
	height uint64
	hello  wire.Hello
}

func (r *relenting) Received(link node.Link, message wire.Message) {
	if m, ok := message.(*wire.Hello); ok {
		node.Send(link, &wire.TurnedAway{Fingerprint: m.Credential.Fingerprint(), Height: r.height, Refusal: trust.ErrDenied})
		r.env.After(100*time.Millisecond, func() { node.Send(link, &r.hello) })
	}
}
