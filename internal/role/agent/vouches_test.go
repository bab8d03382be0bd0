package agent_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// crowd admits machines that never run, on the word of signer 3.
func (f *fleet) crowd(depot string, count int) (keys []*trusttest.Machine) {
	for len(keys) < count {
		keys = append(keys, f.net.Enrol(3, depot, min(trust.MaxItems, count-len(keys)))...)
	}
	return keys
}

// sleeperAmong admits a machine in the middle of its depot, and switches it off. So none of its keepers runs.
func (f *fleet) sleeperAmong(count int) (sleeper *machine, all []*trusttest.Machine) {
	before := f.crowd("south", count-11)
	sleeper = f.enrol(3, "south", 1)[0]
	sleeper.node.PowerOff()
	return sleeper, slices.Concat(before, []*trusttest.Machine{sleeper.keys}, f.crowd("south", 5), f.crowd("west", 5))
}

func (f *fleet) vouchesOf(signer trust.SignerID, machines []*trusttest.Machine) (items []trust.Revouch) {
	for _, m := range machines {
		items = append(items, f.net.Revouch(signer, m))
	}
	return items
}

func (f *fleet) signAgain(machines []*trusttest.Machine) {
	for items := range slices.Chunk(f.vouchesOf(2, machines), trust.MaxItems) {
		f.commit(f.net.Sign(2, trust.Update{Kind: trust.KindRevouch, Revouches: items}))
		f.world.Run(time.Second)
	}
}

// leaveAlone has a machine return, far behind, to one peer that has restarted and no server.
func (f *fleet) leaveAlone(sleeper, peer *machine) {
	f.world.Run(time.Second)
	f.churn(300)
	peer.powerCycle()
	f.awaitHead(peer)
	peer.flush()
	f.replica.PowerOff()
	peer.powerCycle()
	sleeper.powerCycle()
}

func TestAMachineThatMissedItsRevouchGetsItFromAPeerHoweverManyThereWere(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		machines, kept int
		peerWasAway    bool
		edits          []func(*trust.Authority)
	}{
		"kept":                      {machines: 15_000, kept: trust.MaxItems},
		"signed again":              {machines: 15_000},
		"kept, and the peer jumped": {machines: 400, kept: 400, peerWasAway: true},
		"without bindings":          {machines: 400, edits: []func(*trust.Authority){trusttest.FirstRules}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleetOf(t, 1, 4, 1, c.edits...)
			peer, cutOff := f.machines[0], f.net.State.Height()
			if testing.Short() {
				c.machines = min(c.machines, 1100)
			}
			sleeper, all := f.sleeperAmong(c.machines)
			f.publish()
			f.awaitHead(peer)
			if c.peerWasAway {
				peer.node.PowerOff()
			}
			rest := len(all) - c.kept
			f.commit(f.net.Remove(3, 1, cutOff, true, f.vouchesOf(2, all[rest:])...))
			f.signAgain(all[:rest])
			f.leaveAlone(sleeper, peer)
			f.talk(sleeper, peer)
		})
	}
}

func TestAMachineThatMissedItsSignersRetirementTalksAtOnce(t *testing.T) {
	f, machines := newFleet(t, 1, 1), 15_000
	if testing.Short() {
		machines = 1100
	}
	sleeper, _ := f.sleeperAmong(machines)
	f.commit(f.net.Remove(3, 1, f.net.State.Height(), false))
	f.leaveAlone(sleeper, f.machines[0])
	f.talk(sleeper, f.machines[0])
}

func TestAMachineGetsItsRevouchHoweverManyRemovalsAndEpochsFollowed(t *testing.T) {
	const removals = 8
	f := newFleetOf(t, 1, 5+removals, 1)
	peer, cutOff := f.machines[0], f.net.State.Height()
	sleeper, all := f.sleeperAmong(400)
	f.commit(f.net.Remove(3, 1, cutOff, true, f.vouchesOf(2, all)...))
	for signer := trust.SignerID(5); signer < 5+removals; signer++ {
		kept := f.vouchesOf(2, f.net.Enrol(signer, "east", 1))
		f.commit(f.net.Remove(signer, 1, cutOff, true, kept...))
	}
	f.awaitHead(peer)
	for range wire.MaxCheckpoints + 1 {
		f.net.Commit(f.net.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	}
	f.leaveAlone(sleeper, peer)
	f.talk(sleeper, peer)
}

// unknownToItsPeer leaves a machine off whose re-vouch the only other machine has jumped over, and was not given.
func (f *fleet) unknownToItsPeer() (sleeper, peer *machine) {
	f.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() != new(wire.Vouches).Kind() }
	return f.signedAgainBehindItsPeer()
}

func (f *fleet) signedAgainBehindItsPeer() (sleeper, peer *machine) {
	peer, cutOff := f.machines[0], f.net.State.Height()
	sleeper, all := f.sleeperAmong(400)
	peer.node.PowerOff()
	f.commit(f.net.Remove(3, 1, cutOff, true))
	f.signAgain(all)
	f.churn(300)
	peer.powerCycle()
	f.awaitHead(peer)
	return sleeper, peer
}

func TestAMachineThatNoPeerKnowsLearnsOfNewReplicasFromThem(t *testing.T) {
	f := newFleet(t, 1, 1)
	sleeper, peer := f.unknownToItsPeer()
	address, key := f.spareAddress(), trust.GenerateKey(f.net.Entropy).Public()
	f.commit(f.net.Change(func(c *trust.Change) {
		c.Authority.Coordinators = []trust.Coordinator{{Address: address.String(), Key: key}}
	}))
	f.awaitHead(peer)
	f.replica.PowerOff()
	f.replica = f.world.Add("new replica", address, key, f.boot)
	sleeper.powerCycle()
	f.talk(sleeper, peer)
}

func TestAMachineThatWasSignedAgainGetsItsRevouchFromAPeerThatJumped(t *testing.T) {
	f := newFleet(t, 1, 1)
	sleeper, peer := f.signedAgainBehindItsPeer()
	f.world.Run(time.Second)
	f.replica.PowerOff()
	sleeper.powerCycle()
	f.talk(sleeper, peer)
}

// The vouches follow the head, so that they delay no revocation. If the source stops between the two, no running node has them.
func TestAMachineThatWasSignedAgainReachesAPeerWhoseSourceStoppedAtTheJump(t *testing.T) {
	f := newFleet(t, 1, 1)
	sleeper, peer := f.signedAgainBehindItsPeer()
	f.replica.PowerOff()
	sleeper.powerCycle()
	talked := false
	for i := 0; i < 100 && !talked; i++ {
		f.world.Run(50 * time.Millisecond)
		talked = f.send(sleeper, peer)
	}
	simtest.ExpectFault(t, !talked, "the machine waits for a server")
	f.replica.Restart()
	f.awaitHead(sleeper)
	f.talk(sleeper, peer)
}

func TestMachinesThatJumpBehindTheirRootGetTheVouchesThatItFetchesLater(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	depot, cutOff := slices.Clone(f.machines), f.net.State.Height()
	sleeper, all := f.sleeperAmong(1100)
	for _, m := range depot {
		m.node.PowerOff()
	}
	f.commit(f.net.Remove(3, 1, cutOff, true))
	f.signAgain(all)
	f.churn(300)
	f.world.Network = sim.Network{Delay: oneWay}
	f.world.Partition([]*sim.Node{depot[2].node, depot[3].node}, []*sim.Node{f.replica})
	// The replica stalls between the roots' jump and their vouches.
	asked := false
	f.world.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if _, asks := m.(*wire.AskVouches); asks && to == f.replica {
			asked = true
		}
		return true
	}
	for _, m := range depot {
		m.powerCycle()
	}
	f.await(time.Minute, "a request for vouches", func() bool { return asked })
	f.replica.Pause()
	f.world.Run(2 * time.Second)
	f.replica.Resume()
	f.world.Run(10 * time.Second)
	for _, n := range []*sim.Node{f.replica, depot[0].node, depot[1].node} {
		n.PowerOff()
	}
	sleeper.powerCycle()
	f.talk(sleeper, depot[3])
}
