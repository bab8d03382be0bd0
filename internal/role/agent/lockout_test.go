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
	"meshlock/internal/sim"
)

func TestFirstContactTakesOneRoundTripAfterTheDial(t *testing.T) {
	f := newFleet(t, 1, 2)
	const delay = 20 * time.Millisecond
	f.world.Network = sim.Network{Delay: delay}
	began := f.world.Elapsed()
	must(f.reach(f.machines[0], f.machines[1].Status().Address))
	if took := f.world.Elapsed() - began; took > 5*delay || !f.send(f.machines[0], f.machines[1]) {
		t.Fatalf("took %v of simulated time", took)
	}
}

func TestFirstContactAcrossAWANAsksNoKeeper(t *testing.T) {
	f := newFleet(t, 1, 8)
	f.replica.PowerOff()
	seeker, sought := f.machines[0], f.machines[1]
	asked := 0
	for _, keeper := range f.machines[2:] {
		own := keeper.Status().Credential
		keeper.node.PowerOff()
		keeper.node.Move(f.spareAddress())
		f.world.Add("keeper", own.Address, own.Identity, func(env node.Env) error {
			env.Accept(questionCounter{&asked})
			return nil
		})
	}
	f.world.Network = sim.Network{Delay: 250 * time.Millisecond}
	must(f.reach(seeker, sought.Status().Address))
	if f.world.Run(3 * time.Second); asked > 0 {
		t.Fatalf("%d keepers were asked about a machine that answered", asked)
	}
}

type questionCounter struct{ asked *int }

func (questionCounter) Opened(node.Link)        {}
func (questionCounter) Closed(node.Link, error) {}

func (q questionCounter) Received(_ node.Link, message wire.Message) {
	if _, is := message.(*wire.WhereIs); is {
		*q.asked++
	}
}

func TestC8MachinesFarBehindReachTheHead(t *testing.T) {
	for _, behind := range []int{1, 40, 2001} {
		f := newFleet(t, 2, 2)
		m := f.machines[1]
		m.node.PowerOff()
		f.churn(behind)
		f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
		f.commit(f.net.Remove(0, 4, f.net.State.Height(), false))
		m.powerCycle()
		f.awaitHead(f.machines...)
		f.talk(m, f.machines[0])
	}
}

func TestC9GarbledCredentialsFromTheCoordinatorCostNothing(t *testing.T) {
	f := newFleet(t, 3, 2)
	f.tamper = func(k *trust.Credential) *trust.Credential {
		k.Vouch[0] ^= 1
		return k
	}
	joiner := f.newcomer(f.token(1), "joiner")
	joiner.node.Restart()
	f.rotate(f.machines[0])
	f.machines[1].powerCycle()
	f.talk(f.machines[0], f.machines[1])
	f.mute(joiner, f.machines[0])

	f.tamper = nil
	f.awaitHead(joiner)
	f.talk(joiner, f.machines[0])
}

func TestC10CutOffDepotRestartsWeeksLater(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.replica.PowerOff()
	for _, m := range f.machines {
		m.node.PowerOff()
	}
	f.world.Run(3 * 7 * 24 * time.Hour)
	for _, m := range f.machines {
		m.powerCycle()
	}
	f.world.Run(time.Hour) // long enough for rotations that cannot be sealed
	for i, m := range f.machines {
		f.talk(m, f.machines[(i+1)%len(f.machines)])
		if !m.Status().Stale {
			t.Errorf("%s does not say that it is stale", m.node.Name)
		}
	}
}

func TestC11WrongClocksAreOnlyReported(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, skew := range []time.Duration{-time.Duration(sim.Epoch.UnixNano()), 10 * year} {
		f := newFleet(t, 5, 1)
		m := f.newcomer(f.token(1), "skewed")
		m.node.Skew = skew
		m.node.Restart()
		f.awaitHead(m)
		f.talk(m, f.machines[0])
		f.rotate(m)
		f.talk(m, f.machines[0])
		f.churn(1)
		f.awaitHead(f.machines...)
		if got := m.Status().ClockSkew - f.machines[0].Status().ClockSkew; (got - skew).Abs() > time.Second {
			t.Errorf("a skew of %v is reported as %v", skew, got)
		}
	}
}

func TestC12SilentCoordinatorIsNoticedAndBypassed(t *testing.T) {
	f := newFleet(t, 6, 6)
	f.withholding = true
	f.await(time.Minute, "staleness", func() bool { return f.machines[0].Status().Stale })
	f.talk(f.machines[0], f.machines[1])
	f.rotate(f.machines[5]) // whose receipt is the only copy that leaves the coordinator
	f.awaitHead(f.machines...)
}

func TestContactBringsTheOneBehindThroughItsOwnRotation(t *testing.T) {
	for _, behindDials := range []bool{false, true} {
		f := newFleet(t, 7, 1)
		ahead, behind := f.machines[0], f.enrol(0, "south", 1)[0]
		f.holding = true
		behind.Rotate(func(agent.Rotation, error) {})
		f.await(time.Second, "the submission", func() bool { return len(f.held) == 1 })
		f.world.Isolate(behind.node)
		must(f.seal(f.held[0]))
		f.awaitHead(ahead)
		f.replica.PowerOff()
		f.world.Heal()
		from, to := ahead, behind
		if behindDials {
			from, to = behind, ahead
		}
		began := f.world.Elapsed()
		must(f.reach(from, to.Status().Address))
		f.talk(from, to)
		if took := f.world.Elapsed() - began; took > 250*time.Millisecond || behind.Status().Credential.Generation != 1 {
			t.Errorf("took %v, so gossip did it and not the contact", took)
		}
	}
}

func TestPeersFindEachOtherAgainAfterARestart(t *testing.T) {
	f := newFleet(t, 8, 2)
	a, b := f.machines[0], f.machines[1]
	f.talk(a, b)
	b.powerCycle()
	f.talk(a, b) // b has nothing to send, so a must notice the silence
	a.tunnel.events.Idle(b.Status().Address)
	f.await(time.Second, "the idle peer's removal", func() bool { return len(a.Status().Peers) == 0 })
	f.talk(b, a)
}

func TestMovedMachineIsFoundBehindAStrangerAtItsOldAddress(t *testing.T) {
	f := newFleet(t, 10, 10)
	mover, seeker := f.machines[1], f.machines[8]
	f.replica.PowerOff()
	mover.node.Move(f.spareAddress())
	mover.powerCycle()
	stranger := *mover.Status().Credential
	stranger.Identity[0] ^= 1
	f.world.Add("stranger", stranger.Address, stranger.Identity, func(env node.Env) error {
		env.Accept(&caller{hello: wire.Hello{Credential: stranger, TunnelPort: 1}})
		return nil
	})
	f.talk(seeker, mover)
}

func TestMovedMachineHearsOfNewHeadsWithTheCoordinatorDown(t *testing.T) {
	// In all but the first, three draws from the whole roster would each be the mover itself.
	for _, seed := range []uint64{11, 16, 1347} {
		f := newFleet(t, seed, 1)
		other, mover := f.machines[0], f.enrol(0, "south", 1)[0]
		mover.node.PowerOff()
		f.churn(1)
		f.awaitHead(other)
		f.replica.PowerOff()
		mover.node.Move(f.spareAddress())
		mover.powerCycle()
		f.await(5*time.Second, "the head", mover.atHead)
	}
}

func TestMovedMachineIsFoundWithTheCoordinatorDown(t *testing.T) {
	for _, configured := range []bool{true, false} {
		f := newFleet(t, 9, 12)
		mover, stranger := f.machines[2], f.machines[10]
		if !configured {
			mover.config.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), 7400)
			mover.config.Usable = func(ip netip.Addr, _ []trust.Coordinator) netip.Addr {
				if ip != mover.node.Address().Addr() {
					return netip.Addr{}
				}
				return ip
			}
			mover.powerCycle()
		}
		f.replica.PowerOff()
		f.machines[3].node.PowerOff() // one of its keepers
		moved := f.spareAddress()
		if mover.node.Move(moved); configured {
			mover.powerCycle()
		}
		f.world.Run(4 * time.Second)
		f.talk(stranger, mover)

		f.world.Run(2 * time.Second)
		f.machines[4].node.PowerOff()
		f.machines[5].node.PowerOff()
		stranger.powerCycle()
		f.talk(stranger, mover) // from its own disk

		f.replica.Restart()
		f.await(30*time.Second, "the new address in the log", func() bool { return f.net.Credential(mover.keys).Address == moved })
		f.talk(f.machines[0], mover)
	}
}

func TestAPeerThatTheRosterHasComeToHoldIsNotCalledGone(t *testing.T) {
	f := newFleet(t, 1, 1)
	m := f.machines[0]
	m.node.PowerOff()
	peer := f.enrol(0, "south", 1)[0]
	f.awaitHead(peer)
	address := peer.Status().Address
	f.world.Partition([]*sim.Node{m.node}, []*sim.Node{peer.node}) // so that the dial hangs
	f.replica.Pause()
	f.world.After(3*time.Second, f.replica.Resume) // and outlasts the attempt
	m.powerCycle()
	if err := f.reach(m, address); !errors.Is(err, agent.ErrUnreachable) {
		t.Errorf("got %v", err)
	}
}

func TestARootWhoseDiskFailsHoldsNobodyBehind(t *testing.T) {
	for seed := range uint64(10) {
		f := newFleet(t, seed, 3)
		f.awaitHead(f.machines...)
		f.machines[1].node.PowerOff()
		f.machines[0].disk.SetReadOnly(true)
		f.churn(1)
		f.await(time.Minute, "the head", f.machines[2].atHead)
	}
}

func TestTrafficForManyMachinesThatAreOffKeepsNoOtherFromBeingDialled(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, peer, verifier := f.machines[0], f.machines[1], f.net.Verifier
	f.net.Verifier = nil
	off := f.net.Enrol(0, "elsewhere", 1100)
	f.net.Verifier = verifier
	f.publish()
	f.awaitHead(m, peer)
	poll := func() {
		for _, k := range off {
			m.tunnel.events.Need(f.net.Credential(k).MeshAddress())
		}
	}
	poll()
	node.Every(m.node.Env(), time.Second, time.Second+time.Millisecond, poll)
	f.world.Run(12 * time.Second)
	f.talk(m, peer)
}
